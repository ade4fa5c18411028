package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"reflect"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"umbra/internal/tuning"
	"umbra/lab/check"
	"umbra/lab/report"
	"umbra/lab/scenario"
	"umbra/lab/sim"
)

func init() { root.AddCommand(newSimCommand()) }

func newSimCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "sim SCENARIO", Short: "Play a scenario in the simulator", Args: cobra.ExactArgs(1)}
	flags := addSimFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := flags.load(args[0])
		if err != nil {
			return err
		}
		r, err := flags.play(s)
		if err != nil {
			return err
		}
		return flags.finish(r)
	}
	return cmd
}

// simFlags are the flags of the commands that play a scenario in the simulator.
type simFlags struct {
	*playFlags
	treeFlags
	counters, upload        bool
	trace                   int
	traceFrom, traceTo      float64
	cpuProfile, heapProfile string
	machines, siteRTT       []string
}

func addSimFlags(cmd *cobra.Command) *simFlags {
	s := &simFlags{playFlags: addPlayFlags(cmd)}
	f := cmd.Flags()
	s.treeFlags.add(cmd)
	f.StringSliceVar(&s.machines, "machines", nil, "deal the hosts to machines at these `SITES`, one name for each; the origin is on the first")
	f.StringSliceVar(&s.siteRTT, "site-rtt", nil, siteRTTHelp)
	f.BoolVar(&s.counters, "counters", false, "print the sums of the nodes' counters, what their bytes were for, and the simulator's work")
	f.BoolVar(&s.upload, "upload", false, "print where all the upload goes, from measure_from_s on")
	f.IntVar(&s.trace, "trace", 0, "print all that this `process` sends, receives and plays (0 is the origin)")
	f.Float64Var(&s.traceFrom, "trace-from", 0, "start the trace at this `second`")
	f.Float64Var(&s.traceTo, "trace-to", 0, "end the trace at this `second` (default the run's end)")
	f.StringVar(&s.cpuProfile, "cpu-profile", "", "write a CPU profile to this `file`")
	f.StringVar(&s.heapProfile, "heap-profile", "", "write a profile of the heap in the run's last second to this `file`")
	return s
}

// A generous guess at a run's live heap, in bytes.
const (
	baseHeap      = 512 << 20
	heapPerViewer = 70 << 10
)

// progressEvery is how often a long run says how far it has come.
const progressEvery = 30 * time.Second

func (f *simFlags) play(s *scenario.Scenario) (*report.Report, error) {
	options, err := f.options()
	if err != nil {
		return nil, err
	}
	if options.Sites, err = parseSites(s, f.machines, f.siteRTT); err != nil {
		return nil, err
	}
	out := bufio.NewWriter(f.cmd.OutOrStdout())
	if f.cmd.Flags().Changed("trace") {
		to := s.Duration
		if f.traceTo > 0 {
			to = scenario.Seconds(f.traceTo)
		}
		options.Trace = &sim.Trace{Process: check.ProcID(f.trace), From: scenario.Seconds(f.traceFrom).D(), To: to.D(), Out: out}
	}
	if f.cpuProfile != "" {
		file, err := os.Create(f.cpuProfile)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}
	sim.PrepareHeap(baseHeap + heapPerViewer*s.Viewers())
	options.OwnsHeap, options.AccountForUpload = true, f.upload
	began := time.Now()
	told := began
	var heapErr error
	options.Progress = func(done time.Duration, glance func() check.Glance) {
		if time.Since(told) >= progressEvery {
			told = time.Now()
			taken, live := sim.Memory()
			f.cmd.PrintErrf("simulated %v of %v in %v, with %.1f GB (%.1f live): %v\n",
				done, s.Duration.D(), time.Since(began).Round(time.Second), float64(taken)/1e9, float64(live)/1e9, glance())
		}
		if done == s.Duration.D().Truncate(time.Second)-time.Second {
			heapErr = writeFile(f.heapProfile, pprof.WriteHeapProfile)
		}
	}
	r, err := playUntilInterrupted(f.cmd, s, options)
	if err != nil {
		return nil, err
	}
	if len(f.tune) > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("not the product's tuning: %+v", *options.Tuning))
	}
	if f.counters {
		fmt.Fprintf(out, "counters %+v\nbytes beside the stream: %v\nwork %+v in %v\n", r.Extra["counters"], r.Extra["bytes"], r.Extra["work"], time.Since(began).Round(time.Millisecond))
	}
	return r, errors.Join(out.Flush(), heapErr)
}

// interrupted begins the miss of a run that a signal cut short.
const interrupted = "the whole run: it was interrupted"

// playUntilInterrupted reports on what was played before a signal, and counts that as a miss.
func playUntilInterrupted(cmd *cobra.Command, s *scenario.Scenario, options sim.Options) (*report.Report, error) {
	ctx := cmd.Context()
	options.Interrupt = ctx.Done()
	defer context.AfterFunc(ctx, func() {
		signal.Reset(os.Interrupt)
		cmd.PrintErrln("stopping, to report on what has been played; press Ctrl-C to quit at once")
	})()
	r, err := sim.Run(context.WithoutCancel(ctx), s, options)
	if err == nil && r.DurationS < float64(s.Duration) {
		r.Missed = append(r.Missed, fmt.Sprintf("%s after %v s", interrupted, r.DurationS))
	}
	return r, err
}

// treeFlags are the flags of every command that runs the simulator.
type treeFlags struct {
	workers int
	tune    map[string]string
}

func (t *treeFlags) add(cmd *cobra.Command) {
	f := cmd.Flags()
	f.IntVar(&t.workers, "workers", 0, "cores to use, which never changes the result (default all)")
	f.StringToStringVar(&t.tune, "tune", nil, fmt.Sprintf("override the tree's tuning, as in Silence=300ms; the defaults are %+v", tuning.Default))
}

func (t *treeFlags) options() (sim.Options, error) {
	if t.workers < 0 {
		return sim.Options{}, errors.New("--workers cannot be negative")
	}
	values, err := parseTuning(t.tune)
	return sim.Options{Workers: t.workers, Tuning: values}, err
}

// parseTuning sets fields of the default tuning by name, in any case.
func parseTuning(settings map[string]string) (*tuning.Values, error) {
	values := tuning.Default
	for name, text := range settings {
		field := reflect.ValueOf(&values).Elem().FieldByNameFunc(func(n string) bool { return strings.EqualFold(n, name) })
		if !field.IsValid() {
			return nil, fmt.Errorf("--tune: %q is not one of %+v", name, values)
		}
		var value any
		var err error
		switch field.Interface().(type) {
		case time.Duration:
			value, err = time.ParseDuration(text)
		case bool:
			value, err = strconv.ParseBool(text)
		default:
			value, err = strconv.ParseFloat(text, 64)
		}
		if err != nil {
			return nil, fmt.Errorf("--tune %s: %w", name, err)
		}
		field.Set(reflect.ValueOf(value).Convert(field.Type()))
	}
	return &values, nil
}
