package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"umbra/internal/base/quantity"
	"umbra/lab/fabric"
	"umbra/lab/part"
	"umbra/lab/run"
	"umbra/lab/scenario"
)

// largePerCore is the number of viewers a core from which a run needs the
// machine to itself.
const largePerCore = 12

type runFlags struct {
	*playFlags
	partFlags
	noArchive         bool
	maxUpload         string
	machines, siteRTT []string
}

func init() {
	var r runFlags
	cmd := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Play a scenario on real processes with shaped links",
		Long: "Plays a scenario on real umbra processes, each host in a network namespace of its own.\n" +
			"It needs root, unless --machines puts the processes elsewhere.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return r.run(cmd.Context(), args[0]) },
	}
	r.playFlags = addPlayFlags(cmd)
	r.partFlags.add(cmd)
	f := cmd.Flags()
	f.BoolVar(&r.noArchive, "no-archive", false, "let keep_mb have no effect")
	f.StringVar(&r.maxUpload, "max-upload", "", "give every viewer this `rate` as its limit, and check it at the uplink")
	f.StringSliceVar(&r.machines, "machines", nil, "play on the parts at these `[SITE=]HOST:PORT`; the origin is on the first")
	f.StringSliceVar(&r.siteRTT, "site-rtt", nil, siteRTTHelp)
	cmd.MarkFlagsMutuallyExclusive("machines", "umbra")
	root.AddCommand(cmd)
}

func (r *runFlags) run(ctx context.Context, path string) error {
	s, err := r.load(path)
	if err != nil {
		return err
	}
	config := run.Config{NoArchive: r.noArchive, Progress: r.cmd.ErrOrStderr(), Trace: io.Discard}
	if r.maxUpload != "" {
		rate, err := quantity.Rate(r.maxUpload)
		if err != nil {
			return fmt.Errorf("--max-upload: %w", err)
		}
		config.MaxUploadMbps = rate.InMbps()
	}
	addresses, err := r.parseMachines(s, &config)
	if err != nil {
		return err
	}
	switch {
	case len(addresses) > 0:
		if err := dialMachines(ctx, addresses, config.Machines); err != nil {
			return err
		}
	case !fabric.Isolated():
		unlock, err := r.lockIfLarge(ctx, s)
		if err != nil {
			return err
		}
		defer unlock()
		return r.isolate(ctx, false, s.Uses(run.SwitchedActions...))
	default:
		partConfig, err := r.settle()
		if err != nil {
			return err
		}
		near, far := net.Pipe()
		config.Machines = []run.Machine{{Conn: near}}
		served := make(chan error)
		go func() { served <- part.Serve(ctx, far, partConfig) }()
		defer func() { near.Close(); <-served }() // the conductor reports whatever ended the part
	}
	return r.conduct(ctx, s, config)
}

func (r *runFlags) conduct(ctx context.Context, s *scenario.Scenario, config run.Config) (err error) {
	if r.logs != "" {
		if err := os.MkdirAll(r.logs, 0o755); err != nil {
			return err
		}
		f, openErr := os.Create(filepath.Join(r.logs, "trace.log"))
		if openErr != nil {
			return openErr
		}
		trace := bufio.NewWriter(f)
		config.Trace = trace
		defer func() { err = errors.Join(err, trace.Flush(), f.Close()) }()
	}
	report, err := run.Run(ctx, s, config)
	if err != nil {
		return err
	}
	return r.finish(report)
}

// lockIfLarge waits for any other large run on this machine to end.
func (r *runFlags) lockIfLarge(ctx context.Context, s *scenario.Scenario) (unlock func() error, err error) {
	lock := flock.New("/run/lock/umbra-lab.lock")
	if s.Viewers() <= largePerCore*runtime.NumCPU() || fabric.Usable() != nil {
		return lock.Unlock, nil
	}
	locked, err := lock.TryLock()
	if err == nil && !locked {
		fmt.Fprintln(r.cmd.ErrOrStderr(), "waiting for another large run to end")
		_, err = lock.TryLockContext(ctx, 200*time.Millisecond)
	}
	return lock.Unlock, err
}
