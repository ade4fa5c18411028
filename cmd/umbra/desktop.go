package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/pkg/browser"
	"github.com/spf13/cobra"

	"umbra/internal/net/invite"
)

func init() {
	// On Windows cobra would otherwise turn a double click away.
	cobra.MousetrapHelpText = ""
	// Standard output is kept for --json.
	browser.Stdout = os.Stderr
}

// runDesktop is umbra with no arguments, as after a double click: it asks for
// a link, watches it and opens the player. The window closes when the program
// exits, so an error leads back to the question instead.
func runDesktop(cmd *cobra.Command) error {
	ctx, out := cmd.Context(), cmd.OutOrStdout()
	answers := readLines(ctx, cmd.InOrStdin())
	fmt.Fprint(out, "umbra plays a live broadcast, and passes it on to other viewers.\n"+
		"To broadcast, or to keep the archive, see 'umbra --help'.\n")
	for {
		fmt.Fprint(out, "\nPaste the link (umbra://...) and press Enter, or type demo: ")
		var answer string
		var more bool
		select {
		case answer, more = <-answers:
		case <-ctx.Done():
		}
		if !more {
			fmt.Fprintln(out)
			return nil
		}
		if answer = strings.TrimSpace(answer); answer == "" {
			continue
		}
		args, err := desktopArgs(answer)
		if err == nil {
			fmt.Fprintln(out, "Keep this window open while you watch. Ctrl+C ends it.")
			err = runCommand(ctx, args)
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		fmt.Fprintln(out, "That did not work:", err)
	}
}

// desktopArgs gives the command line that an answer stands for.
func desktopArgs(answer string) ([]string, error) {
	if strings.EqualFold(answer, "demo") {
		return []string{"demo", "--open"}, nil
	}
	link, err := invite.Parse(answer)
	if err != nil {
		return nil, err
	}
	return []string{"watch", link.String(), "--open"}, nil
}

// readLines lets a wait for input be interrupted. The channel closes when the
// input ends.
func readLines(ctx context.Context, r io.Reader) <-chan string {
	lines := make(chan string)
	go func() {
		defer close(lines)
		for scanner := bufio.NewScanner(r); scanner.Scan(); {
			select {
			case lines <- scanner.Text():
			case <-ctx.Done():
				return
			}
		}
	}()
	return lines
}
