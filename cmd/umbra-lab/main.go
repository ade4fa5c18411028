// Command umbra-lab plays scenarios against umbra, on real processes or in the
// simulator, and checks the promises from outside.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"umbra/lab/report"
	"umbra/lab/scenario"
)

const (
	exitViolation  = 1
	exitUnplayable = 2
)

// These end a command whose run failed. Any other error means that the
// scenario could not be played.
var (
	errViolation = errors.New("a promise was broken")
	errMissed    = errors.New("a limit in the scenario's expect was missed")
	errWorse     = errors.New("the new build loses more than the old one")
)

// root gets its commands from the init functions of the files beside this one,
// as some exist on Linux only.
var root = &cobra.Command{
	Use:           "umbra-lab",
	Short:         "Play scenarios against umbra and check its promises from outside",
	Long:          "Plays scenarios against umbra and checks its promises from outside.\nExits 1 on any violation or missed limit, and 2 on a scenario that it cannot play.",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "umbra-lab:", err)
	if errors.Is(err, errViolation) || errors.Is(err, errMissed) || errors.Is(err, errWorse) {
		os.Exit(exitViolation)
	}
	os.Exit(exitUnplayable)
}

// playFlags are the flags of every command that plays one scenario.
type playFlags struct {
	cmd             *cobra.Command
	report, html    string
	seed            uint64
	scale           float64
	timeline, worst bool
}

func addPlayFlags(cmd *cobra.Command) *playFlags {
	p := &playFlags{cmd: cmd}
	f := cmd.Flags()
	f.StringVar(&p.report, "report", "", "write the report as JSON to this `file`")
	f.StringVar(&p.html, "html", "", "write the report as one web page to this `file`")
	f.Uint64Var(&p.seed, "seed", 0, "use this seed in place of the scenario's")
	f.Float64Var(&p.scale, "scale", 1, "multiply every crowd's count")
	f.BoolVar(&p.timeline, "timeline", false, "print a row for each 10 s")
	f.BoolVar(&p.worst, "worst", false, "print the faults as played, the worst losses and lags, and where the time went")
	return p
}

// load reads and prepares a scenario.
func (p *playFlags) load(path string) (*scenario.Scenario, error) {
	s, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	return s, p.prepare(s)
}

// prepare applies the flags to a scenario. It also tries the reports' paths, so that a long
// run is not lost to a typing error.
func (p *playFlags) prepare(s *scenario.Scenario) error {
	if p.cmd.Flags().Changed("seed") {
		s.Seed = p.seed
	}
	if p.scale != 1 {
		if err := s.Scale(p.scale); err != nil {
			return err
		}
	}
	for _, path := range []string{p.report, p.html} {
		if path == "" {
			continue
		}
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		f.Close()
	}
	return nil
}

// finish prints and writes a report, and returns an error if it has a violation or a miss.
func (p *playFlags) finish(r *report.Report) error {
	out := p.cmd.OutOrStdout()
	if p.timeline {
		r.WriteTimeline(out)
	}
	if p.worst {
		r.WriteWorst(out)
		r.WritePhases(out)
	}
	r.WriteUpload(out)
	r.WriteSummary(out)
	if err := errors.Join(writeFile(p.report, r.WriteJSON), writeFile(p.html, r.WriteHTML)); err != nil {
		return err
	}
	if r.ViolationCount > 0 {
		return errViolation
	}
	if len(r.Missed) > 0 {
		return errMissed
	}
	return nil
}

// writeFile does nothing for the empty path of a flag that was not given.
func writeFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(f), f.Close())
}
