// Command umbra broadcasts a live stream through its viewers, and keeps the
// archive on them. Each subcommand has a file of its own.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"umbra/internal/net/invite"
)

func main() { os.Exit(run()) }

func run() int {
	limitCores()
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, nil)))
	// quic-go would ask every viewer to retune the kernel, for speeds that no home link has.
	os.Setenv("QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING", "true")

	// The first signal asks for a clean exit, which hands children over. The
	// second one ends the process at once.
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // the window was closed, and not under nohup
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	defer stop()
	context.AfterFunc(ctx, stop)

	cobra.EnableCaseInsensitive = true
	args := os.Args[1:]
	if len(args) > 0 && isLink(args[0]) {
		args = append([]string{"watch"}, args...)
	}
	if err := runCommand(ctx, args); err != nil {
		last := newQueuedWriter(os.Stderr, "")
		fmt.Fprintln(last, "umbra:", err)
		last.drain()
		return 1
	}
	return 0
}

func isLink(text string) bool {
	_, err := invite.Parse(text)
	return err == nil
}

// runCommand runs one of umbra's commands in this process.
func runCommand(ctx context.Context, args []string) error {
	root := newRootCommand()
	root.SetArgs(args)
	defer func() { drain(root.OutOrStdout(), root.ErrOrStderr()) }()
	return root.ExecuteContext(ctx)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "umbra",
		Short:         "A live broadcast that its viewers relay and keep",
		Version:       programVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
		RunE:          func(cmd *cobra.Command, _ []string) error { return runDesktop(cmd) },
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w\nSee '%s --help'", err, cmd.CommandPath())
	})
	root.AddCommand(
		newDemoCommand(),
		newPlanCommand(),
		newOriginCommand(),
		newSendCommand(),
		newWatchCommand(),
		newKeepCommand(),
		newRelayCommand(),
		newArchiveCommand(),
		newSiteCommand(),
		newServiceCommand(),
	)
	explainArgs(root)
	return root
}

// explainArgs adds the command's form to each complaint about its arguments,
// which cobra words as "accepts 1 arg(s)".
func explainArgs(cmd *cobra.Command) {
	if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if err := check(cmd, args); err != nil {
				return fmt.Errorf("%w\nUsage: %s\nSee '%s --help'", err, cmd.UseLine(), cmd.CommandPath())
			}
			return nil
		}
	}
	for _, sub := range cmd.Commands() {
		explainArgs(sub)
	}
}
