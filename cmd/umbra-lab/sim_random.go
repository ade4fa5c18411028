package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"umbra/lab/report"
	"umbra/lab/scenario"
	"umbra/lab/sim"
)

func init() { root.AddCommand(newRandomCommand(), newReplayCommand()) }

// findings holds, for each kind of violation, the schedules that had it.
type findings map[string][]finding

type finding struct {
	seed uint64
	report.Violation
}

func (fs findings) add(seed uint64, v report.Violation) {
	fs[v.Kind] = append(fs[v.Kind], finding{seed, v})
}

// write counts each kind, and gives the commands that replay the first few schedules.
func (fs findings) write(out io.Writer, replay string, most uint) {
	for _, kind := range slices.Sorted(maps.Keys(fs)) {
		list := slices.SortedFunc(slices.Values(fs[kind]), func(a, b finding) int { return cmp.Compare(a.seed, b.seed) })
		fmt.Fprintf(out, "%s: %d runs\n", kind, len(list))
		for _, f := range list[:min(uint(len(list)), most)] {
			fmt.Fprintf(out, "  %s %d  # %s\n", replay, f.seed, f.Violation)
		}
	}
}

// scheduleFlag chooses among the families of random schedules.
type scheduleFlag struct{ lines, backup, small, servers, hidden bool }

func addScheduleFlag(cmd *cobra.Command) *scheduleFlag {
	f := new(scheduleFlag)
	cmd.Flags().BoolVar(&f.lines, "lines", false, "use the schedules with shortages and home lines, where no admitted viewer may lose a chunk to a joiner")
	cmd.Flags().BoolVar(&f.backup, "backup", false, "use the schedules with two origins, which are parted, frozen and restarted in any order")
	cmd.Flags().BoolVar(&f.small, "small", true, "add the small picture, and phones that need it; --small=false plays the full picture alone")
	cmd.Flags().BoolVar(&f.servers, "servers", false, "add three servers, which the link names")
	cmd.Flags().BoolVar(&f.hidden, "hidden", false, "add those servers, and hide the origins behind them")
	cmd.MarkFlagsMutuallyExclusive("lines", "backup")
	return f
}

func (f *scheduleFlag) generate(seed uint64) *scenario.Scenario {
	s := f.generateFull(seed)
	if f.small {
		s = scenario.WithSmall(s)
	}
	if f.servers || f.hidden {
		s = scenario.WithServers(s, f.hidden)
	}
	return s
}

func (f *scheduleFlag) generateFull(seed uint64) *scenario.Scenario {
	if f.lines {
		return scenario.RandomLines(seed)
	} else if f.backup {
		if seed%3 == 0 {
			return scenario.RandomOffAir(seed)
		}
		return scenario.RandomBackup(seed)
	}
	return scenario.Random(seed)
}

// replayArgs are the arguments of umbra-lab that play one of these schedules, but for its seed.
func (f *scheduleFlag) replayArgs() []string {
	args := []string{"replay"}
	if !f.small {
		args = append(args, "--small=false")
	}
	if f.hidden {
		args = append(args, "--hidden")
	} else if f.servers {
		args = append(args, "--servers")
	}
	if f.lines {
		return append(args, "--lines")
	} else if f.backup {
		return append(args, "--backup")
	}
	return args
}

func newRandomCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "random",
		Short: "Play many small random fault schedules in the simulator",
		Long: "Plays small random fault schedules in the simulator. Each must have no violation, and once its\n" +
			"faults stop, everyone must be back within 8 s of live inside 15 s, where capacity allows.",
		Args: cobra.NoArgs,
	}
	var tree treeFlags
	tree.add(cmd)
	schedules := addScheduleFlag(cmd)
	runs := cmd.Flags().Int("runs", 1000, "how many seeds to play")
	first := cmd.Flags().Uint64("first", 1, "the first `seed`")
	shown := cmd.Flags().Uint("list", 8, "how many seeds to list for each kind of violation")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		options, err := tree.options()
		if err != nil {
			return err
		}
		if *runs < 1 {
			return errors.New("--runs must be 1 or more")
		}
		failures := findings{}
		var failed int
		var totals sim.Totals
		var wrongFigures []string
		err = sim.RunRandom(cmd.Context(), schedules.generate, *first, *runs, cmp.Or(options.Workers, runtime.GOMAXPROCS(0)), options.Tuning, func(o sim.Outcome) {
			totals.Add(o)
			for name, f := range o.Report.Figures {
				if f.Wrong > 0 {
					wrongFigures = append(wrongFigures, fmt.Sprintf("  seed %5d, %s: %s\n", o.Report.Seed, name, f))
				}
			}
			if o.Report.ViolationCount > 0 {
				failed++
				failures.add(o.Report.Seed, o.Report.Violations[0])
			}
		})
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		failures.write(out, "umbra-lab "+strings.Join(schedules.replayArgs(), " "), *shown)
		if slices.Sort(wrongFigures); len(wrongFigures) > 0 {
			list := wrongFigures[:min(len(wrongFigures), int(*shown))]
			fmt.Fprintf(out, "%d of the origin's figures were wrong at some time, which fails no run:\n%s", len(wrongFigures), strings.Join(list, ""))
		}
		fmt.Fprintf(out, "%d of %d runs failed\n%v\n", failed, *runs, totals)
		if failed > 0 {
			return errViolation
		}
		return nil
	}
	return cmd
}

func newReplayCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "replay SEED", Short: "Play one of the random fault schedules again", Args: cobra.ExactArgs(1)}
	flags, schedules := addSimFlags(cmd), addScheduleFlag(cmd)
	show := cmd.Flags().Bool("print", false, "print it as a scenario file, and do not play it")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		seed, err := strconv.ParseUint(args[0], 10, 63)
		if err != nil {
			return fmt.Errorf("the seed %q is not a whole number from 0 up", args[0])
		}
		s := schedules.generate(seed)
		if err := flags.prepare(s); err != nil {
			return err
		}
		if *show {
			return toml.NewEncoder(cmd.OutOrStdout()).Encode(s)
		}
		r, err := flags.play(s)
		if err != nil {
			return err
		}
		sim.DemandRecovery(s, r)
		return flags.finish(r)
	}
	return cmd
}
