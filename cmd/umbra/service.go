package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/kardianos/service"
	"github.com/spf13/cobra"

	"umbra/internal/app/daemon"
	"umbra/internal/app/datadir"
	"umbra/internal/app/httpapi"
	"umbra/internal/app/viewer"
	"umbra/internal/base/disk"
	"umbra/internal/net/invite"
)

const (
	serviceName = "umbra-keeper"
	// servicePage is fixed, because a service has no window in which to print a free port.
	servicePage = "127.0.0.1:7481"
)

// serviceFlags are the flags of "umbra keep" that make sense with nobody at the keyboard.
// relayFlags are those that "umbra relay" has besides.
var (
	serviceFlags = []string{"data", "keep", "max-upload", "monthly-cap", "listen", "http", "no-portmap"}
	relayFlags   = []string{"upload", "gateway", "name", "pass"}
)

// relayArgument stands before the link in the arguments of a service that runs a relay.
const relayArgument = "--relay"

func newServiceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "service",
		Short: "Run a keeper or a relay in the background, also after a restart",
		// Without these, cobra answers a mistyped subcommand with the help and success.
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(
		keeperServiceCommand("install", "Install a keeper or a relay as a service, and start it", installService),
		keeperServiceCommand("print", "Print the systemd unit that install would write", func(cmd *cobra.Command, c *service.Config) error {
			// The unit may be meant for another computer, so this is no failure unless the pass would be lost.
			switch _, err := makeDataFolder(cmd); {
			case cmd.Flags().Changed("pass") && err != nil:
				return fmt.Errorf("the pass cannot be saved in the data folder: %w", err)
			case cmd.Flags().Changed("pass"):
				fmt.Fprintf(cmd.ErrOrStderr(), "umbra: the pass is in %s in the data folder, and the unit needs that file.\n", datadir.ServiceFile)
			case err != nil:
				fmt.Fprintf(cmd.ErrOrStderr(), "umbra: %v\nThe service will wait until 'umbra keep' has been run on that folder once.\n", err)
			}
			setup := setupFor("linux", c, os.Getenv, cmd.Flag("data").Value.String())
			if c.UserName = setup.account; c.UserName != "" {
				fmt.Fprintf(cmd.ErrOrStderr(), "umbra: the unit runs as the user %s, which must exist and own the data folder.\n", c.UserName)
			}
			_, err := fmt.Fprint(cmd.OutOrStdout(), systemdUnit(c))
			return err
		}),
		&cobra.Command{
			Use:   "uninstall",
			Short: "Stop and remove the service. Its data stays",
			Args:  cobra.NoArgs,
			RunE:  uninstallService,
		},
		&cobra.Command{
			Use:                "run",
			Short:              "What the system's service manager starts",
			Hidden:             true,
			DisableFlagParsing: true,
			RunE: func(_ *cobra.Command, args []string) error {
				s, err := service.New(&keeperService{args: args}, serviceConfig())
				if err != nil {
					return err
				}
				return s.Run()
			},
		},
	)
	return cmd
}

// keeperServiceCommand makes a command that takes a keeper's settings, checked
// as "umbra keep" checks them, so that a mistake shows now and not in a log.
func keeperServiceCommand(name, short string, act func(*cobra.Command, *service.Config) error) *cobra.Command {
	cmd := &cobra.Command{Use: name + " LINK --data DIR --keep SIZE", Short: short, Args: cobra.ExactArgs(1)}
	cmd.Example = fmt.Sprintf("  umbra service %s LINK --data eclipse --keep 200GB\n  umbra service %[1]s LINK --data eclipse --relay --upload 900Mbps", name)
	keep, relay := newKeepCommand(), newRelayCommand()
	for _, flag := range serviceFlags {
		cmd.Flags().AddFlag(keep.Flag(flag))
	}
	for _, flag := range relayFlags {
		cmd.Flags().AddFlag(relay.Flag(flag))
	}
	isRelay := cmd.Flags().Bool("relay", false, "run 'umbra relay', which needs no --keep")
	cmd.Flag("listen").Usage = "UDP `ADDR` for peers (default every address, and a free port for a keeper or port 7400 for a relay)"
	cmd.Flag("http").Usage = "`ADDR` for the page (default " + servicePage + ")"
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		link, err := invite.Parse(args[0])
		if err != nil {
			return err
		}
		flags := cmd.Flags()
		if cmd.Flag("data").Value.String() == "" || !flags.Changed("keep") && !*isRelay {
			return errors.New("a keeper needs --data DIR and --keep SIZE, and a relay needs --data DIR and --relay")
		}
		if i := slices.IndexFunc(relayFlags, flags.Changed); i >= 0 && !*isRelay {
			return fmt.Errorf("--%s goes with --relay", relayFlags[i])
		}
		if err := checkServiceSettings(cmd, *isRelay); err != nil {
			return err
		}
		// The service starts in another folder.
		data, err := filepath.Abs(cmd.Flag("data").Value.String())
		if err != nil {
			return err
		}
		flags.Set("data", data)
		if !flags.Changed("http") {
			flags.Set("http", servicePage)
		}

		c := serviceConfig()
		c.Arguments = []string{"service", "run", link.String()}
		if *isRelay {
			c.Arguments, c.Description = slices.Insert(c.Arguments, 2, relayArgument), "Carries viewers of an umbra broadcast"
		}
		for _, flag := range slices.Concat(serviceFlags, relayFlags) {
			switch {
			case !flags.Changed(flag):
			case flag == "pass": // every user of the computer can read a unit, and a command line
				c.Arguments = append(c.Arguments, "--"+configFlagName+"="+filepath.Join(data, datadir.ServiceFile))
			default:
				c.Arguments = append(c.Arguments, "--"+flag+"="+cmd.Flag(flag).Value.String())
			}
		}
		if c.Executable, err = os.Executable(); err != nil {
			return err
		}
		if strings.Contains(c.Executable, string(filepath.Separator)+"go-build") {
			return errors.New("'go run' deletes this program when it exits: build or install umbra first")
		}
		return act(cmd, c)
	}
	return cmd
}

// checkServiceSettings refuses what the keeper itself would refuse only once it runs.
func checkServiceSettings(cmd *cobra.Command, isRelay bool) error {
	value := func(flag string) string { return cmd.Flag(flag).Value.String() }
	for _, flag := range []string{"listen", "http", "gateway"} {
		if err := (daemon.Port{Flag: flag}).Check(value(flag)); err != nil {
			return err
		}
	}
	if pledge, _ := viewer.ParseKeep(value("keep")); pledge == 0 && !isRelay {
		return errors.New("a keeper needs a pledge above 0, such as --keep 200GB")
	}
	if _, err := os.Stat(filepath.Join(value("data"), string(datadir.OriginKey))); err == nil {
		return fmt.Errorf("data folder %s belongs to an origin: give the service a folder of its own", value("data"))
	}
	return nil
}

// serviceConfig is a service of the user's own, but the system's for root and on Windows.
func serviceConfig() *service.Config {
	return &service.Config{
		Name:        serviceName,
		DisplayName: "umbra keeper",
		Description: "Keeps and serves part of an umbra archive",
		Option: service.KeyValue{
			"UserService":            os.Geteuid() > 0,
			"RunAtLoad":              true,
			"OnFailure":              "restart",
			"OnFailureDelayDuration": "30s",
		},
	}
}

// makeDataFolder makes the folder now, while somebody is there to see that its
// drive is mounted. The service itself only ever waits for it. It returns the token
// for the keeper's page, which a service has no window to print. A relay's pass is saved there too.
func makeDataFolder(cmd *cobra.Command) (token string, err error) {
	path := cmd.Flag("data").Value.String()
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return "", fmt.Errorf("mount the drive for the data folder, or make the folder above it: %w", err)
	}
	token, err = makeToken(path)
	if pass := cmd.Flag("pass"); err == nil && pass.Changed {
		err = disk.WriteFile(disk.Dir(path), datadir.ServiceFile, []byte("pass = "+strings.TrimSpace(pass.Value.String())+"\n"))
	}
	return token, err
}

// makeToken returns the token of a data folder, and makes both if need be.
func makeToken(path string) (string, error) {
	dir, err := datadir.Open(path)
	if errors.Is(err, datadir.ErrInUse) { // by a keeper that was started by hand, and has saved its token
		secrets, _, err := (&datadir.Dir{Path: path}).PeerSecrets()
		return secrets.Token, err
	} else if err != nil {
		return "", err
	}
	defer dir.Close()
	secrets, fresh, err := dir.PeerSecrets()
	if fresh {
		err = dir.Save(datadir.SecretsFile, secrets)
	}
	return secrets.Token, err
}

func installService(cmd *cobra.Command, c *service.Config) error {
	if runtime.GOOS == "linux" && service.Platform() != "linux-systemd" {
		return errors.New("this system does not run systemd: have its service manager start 'umbra keep'")
	}
	token, err := makeDataFolder(cmd)
	if err != nil {
		return err
	}
	running, setup := c.Executable, localSetup(c, cmd.Flag("data").Value.String())
	c.Executable, c.UserName = cmp.Or(setup.program, running), setup.account
	c.Option["SystemdScript"] = systemdUnit(c)
	s, err := service.New(nil, c)
	if err != nil {
		return err
	}
	if err := s.Install(); err != nil {
		return fmt.Errorf("cannot install %s (run 'umbra service uninstall' first if it exists): %w", serviceName, err)
	}
	if err := setup.apply(running, runSystemCommand); err != nil {
		return fmt.Errorf("cannot install %s: %w", serviceName, errors.Join(err, s.Uninstall(), setup.undo(runSystemCommand)))
	}
	if err := s.Start(); err != nil {
		return fmt.Errorf("%s is installed, but did not start: %w", serviceName, err)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%s is installed and started. Its page, with its settings (secret), is at %s\n",
		serviceName, httpapi.OwnerURL("http://"+cmd.Flag("http").Value.String(), token))
	if runtime.GOOS == "linux" && isUserService(c) {
		fmt.Fprintln(cmd.OutOrStdout(), "To keep it running while you are logged out: loginctl enable-linger")
	}
	return nil
}

func uninstallService(cmd *cobra.Command, _ []string) error {
	s, err := service.New(nil, serviceConfig())
	if err != nil {
		return err
	}
	stopErr := s.Stop() // fails if it is stopped already, which is no reason to leave it installed
	if err := s.Uninstall(); err != nil {
		return fmt.Errorf("cannot remove %s: %w", serviceName, errors.Join(stopErr, err))
	}
	if err := localSetup(serviceConfig(), "").undo(runSystemCommand); err != nil {
		return fmt.Errorf("%s is removed, but its firewall rule or its copy of the program is left: %w", serviceName, err)
	}
	fmt.Fprintln(cmd.OutOrStdout(), serviceName, "is removed. Its data folder is untouched.")
	return nil
}

// keeperService runs "umbra keep" or "umbra relay" under the service manager.
type keeperService struct {
	args []string
	stop func() // returns once the keeper has finished
}

// Start must not block. A keeper that has retired leaves the process idle,
// because some managers would start it again if it exited.
func (k *keeperService) Start(service.Service) error {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	k.stop = func() { cancel(); <-done }
	command, args := "keep", k.args
	if len(args) > 0 && args[0] == relayArgument {
		command, args = "relay", args[1:]
	}
	go func() {
		defer close(done)
		for _, arg := range args { // that file is read before the command itself waits
			config, found := strings.CutPrefix(arg, "--"+configFlagName+"=")
			if found && !viewer.WaitForFolder(ctx, filepath.Dir(config), slog.Default()) {
				return
			}
		}
		if err := runCommand(ctx, slices.Concat([]string{command, "--" + waitForDataFlag}, args)); err != nil {
			slog.Error("the service failed", "err", err)
			os.Exit(1) // so that the manager tries again
		}
	}()
	return nil
}

func (k *keeperService) Stop(service.Service) error {
	k.stop()
	return nil
}
