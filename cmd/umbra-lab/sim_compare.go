package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"umbra/lab/paired"
	"umbra/lab/report"
)

func init() { root.AddCommand(newCompareCommand()) }

func newCompareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "compare OLD NEW",
		Short: "Play the same seeds on two builds of umbra-lab, and compare their losses",
		Long: "Plays the same random schedules, or one scenario with several seeds, on two umbra-lab programs.\n" +
			"Gives the ratios of their losses with 95% intervals, and exits 1 if NEW loses more beyond chance.",
		Args: cobra.ExactArgs(2),
	}
	schedules, f := addScheduleFlag(cmd), cmd.Flags()
	runs := f.Int("runs", 1000, "how many seeds to play")
	first := f.Uint64("first", 1, "the first `seed`")
	listed := f.Uint("list", 8, "how many seeds to list for each kind of violation")
	workers := f.Uint("workers", 0, "how many runs to play at once, each on one core (default one for each core)")
	file := f.String("scenario", "", "play this `file` with each seed, in place of the random schedules")
	scale := f.Float64("scale", 1, "multiply every crowd's count")
	tune := f.String("tune", "", "override the tree's tuning in NEW, as in Silence=300ms")
	for _, family := range []string{"lines", "backup", "small", "servers", "hidden"} {
		cmd.MarkFlagsMutuallyExclusive("scenario", family)
	}
	cmd.RunE = func(cmd *cobra.Command, programs []string) error {
		if *runs < 1 {
			return errors.New("--runs must be 1 or more")
		}
		play := schedules.replayArgs()
		if *file != "" {
			play = []string{"sim", *file, "--seed"}
		}
		builds := [2]build{}
		for i, program := range programs {
			builds[i] = build{program: program, play: play, flags: []string{"--scale", fmt.Sprint(*scale)}}
		}
		if *tune != "" {
			builds[1].flags = append(builds[1].flags, "--tune", *tune)
		}
		c, err := compareBuilds(cmd.Context(), builds, *first, *runs, cmp.Or(int(*workers), runtime.GOMAXPROCS(0)))
		if err != nil {
			return err
		}
		c.Write(cmd.OutOrStdout(), int(*listed))
		if c.Worse() {
			return errWorse
		}
		return nil
	}
	return cmd
}

// compareBuilds plays each seed on both builds, with at most workers runs at once.
func compareBuilds(ctx context.Context, builds [2]build, first uint64, count, workers int) (*paired.Comparison, error) {
	var c paired.Comparison
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for i := 0; i < count && ctx.Err() == nil; i++ {
		var pair [2]*report.Report
		for side, b := range builds {
			group.Go(func() error {
				r, err := b.report(ctx, first+uint64(i))
				if err != nil {
					return err
				}
				mu.Lock()
				defer mu.Unlock()
				if pair[side] = r; pair[1-side] != nil {
					c.Add(pair[0], pair[1])
				}
				return nil
			})
		}
	}
	err := group.Wait()
	if err == nil && c.Seeds < count {
		err = context.Canceled
	}
	return &c, err
}

// A build is an umbra-lab program, with the arguments that go before and after a seed.
type build struct {
	program     string
	play, flags []string
}

// report plays one seed. A broken promise or a missed limit is no error.
func (b build) report(ctx context.Context, seed uint64) (*report.Report, error) {
	file, err := os.CreateTemp("", "umbra-report-*.json")
	if err != nil {
		return nil, err
	}
	file.Close()
	defer os.Remove(file.Name())
	cmd := exec.CommandContext(ctx, b.program, slices.Concat(b.play, []string{fmt.Sprint(seed), "--report", file.Name()}, b.flags)...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	if out, err := cmd.CombinedOutput(); err != nil && cmd.ProcessState.ExitCode() != exitViolation {
		return nil, fmt.Errorf("%v: %w\n%s", cmd, err, out)
	}
	text, err := os.ReadFile(file.Name())
	if err != nil {
		return nil, err
	}
	var r report.Report
	if err := json.Unmarshal(text, &r); err != nil {
		return nil, fmt.Errorf("%v wrote no report: %w", cmd, err)
	}
	if slices.ContainsFunc(r.Missed, func(miss string) bool { return strings.HasPrefix(miss, interrupted) }) {
		return nil, fmt.Errorf("%v was interrupted", cmd)
	}
	return &r, nil
}
