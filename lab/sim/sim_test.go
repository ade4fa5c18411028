package sim

import (
	"cmp"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"umbra/internal/tree"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

func load(t testing.TB, name string) *scenario.Scenario {
	s, err := scenario.Load("../../scenarios/" + name + ".toml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func play(t testing.TB, s *scenario.Scenario, options Options) *report.Report {
	r, err := Run(t.Context(), s, options)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// skipUnderRace is for long runs, which the race detector makes 20 times as slow. scripts/test also runs them without it.
func skipUnderRace(t *testing.T) {
	if raceDetector {
		t.Skip("SKIPPED: this run is too long for -race")
	}
}

func TestSmokeLosesNothing(t *testing.T) {
	t.Parallel()
	r := play(t, load(t, "smoke"), Options{})
	if r.ViolationCount > 0 || r.Lost > 0 || r.Owed < 900 || r.LagS.P50 < 1 || r.Depth.Max < 2 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}

func TestCoresDoNotChangeTheResult(t *testing.T) {
	t.Parallel()
	s := load(t, "homes")
	s.Duration, s.MeasureFrom, s.Churn.During = 14, 0, scenario.Range{4, 14}
	s.Crowds[0].Arrive, s.Crowds[1].Arrive, s.Crowds[1].Count = scenario.Range{0, 2}, scenario.Range{1, 8}, 200
	for i, do := range []scenario.Action{scenario.Tamper, scenario.Squat, scenario.Partition, scenario.Pause, scenario.Kill} {
		s.Faults = append(s.Faults, scenario.Fault{At: scenario.Fixed(float64(5 + i)), Do: do, Who: scenario.WhoLargestSubtree, Count: 2, For: scenario.Fixed(2)})
	}
	one, many := play(t, s, Options{Workers: 1}), play(t, s, Options{Workers: 8})
	if one.ViewersPeak < 50 || !reflect.DeepEqual(one, many) {
		one.WriteSummary(t.Output())
		many.WriteSummary(t.Output())
		t.Fail()
	}
	if s.Seed++; reflect.DeepEqual(one.Extra, play(t, s, Options{}).Extra) {
		t.Error("another seed gave the same run")
	}
}

// A fault that the simulator played only in name would make every run look good.
func TestFaultsBite(t *testing.T) {
	t.Parallel()
	counters := func(r *report.Report) tree.Counters { return r.Extra["counters"].(tree.Counters) }
	work := func(r *report.Report) Work { return r.Extra["work"].(Work) }
	with := func(t *testing.T, faults ...scenario.Fault) *report.Report {
		s := load(t, "smoke")
		s.Duration, s.Network.Loss, s.Faults = 32, 0, faults
		return play(t, s, Options{})
	}
	calm := with(t)
	moved := func(r *report.Report) bool { return counters(r).Rescues > counters(calm).Rescues }
	flooded := func(r *report.Report) bool { return work(r).QueueDrops > work(calm).QueueDrops }
	for do, bit := range map[scenario.Action]func(*report.Report) bool{
		scenario.Kill: moved, scenario.Vanish: moved, scenario.Wipe: moved, scenario.Rollback: moved, scenario.Pause: moved, scenario.Lock: moved,
		scenario.Partition: moved, scenario.Mute: moved, scenario.Withhold: moved, scenario.Throttle: flooded,
		scenario.Quit:      func(r *report.Report) bool { return counters(r).Displaced > counters(calm).Displaced },
		scenario.Readdress: func(r *report.Report) bool { return counters(r).Alarms > counters(calm).Alarms },
		scenario.Tamper:    func(r *report.Report) bool { return counters(r).Forged > 0 },
		scenario.Boast:     moved,
		scenario.Squat:     func(r *report.Report) bool { return counters(r).Refusals > 2*counters(calm).Refusals },
	} {
		t.Run(string(do), func(t *testing.T) {
			t.Parallel()
			fault := scenario.Fault{At: scenario.Fixed(20), Do: do, Who: scenario.WhoLargestSubtree, Count: 2, Mbps: scenario.Fixed(0.5)}
			if do == scenario.Boast { // it is the weak who cannot feed what they attract
				fault.Who, fault.Count = scenario.WhoRandom, 12
			}
			r := with(t, fault)
			if !bit(r) || r.ViolationCount > 0 {
				t.Errorf("with the fault %+v\nwithout it %+v\nviolations %v", r.Extra, calm.Extra, r.Violations)
			}
		})
	}
}

func TestRandomFaultSchedules(t *testing.T) {
	t.Parallel()
	first, runs := uint64(1), 300
	if testing.Short() || raceDetector {
		first, runs = 2, 10 // seed 1 has a large file, which takes minutes under -race
	} else if runtime.GOMAXPROCS(0) < 4 {
		runs = 100
	}
	t.Logf("playing %d of the 300 seeds", runs)
	// A schedule with a large file takes 50 times as long as most. Begun last, it would leave the other cores idle.
	var schedules []*scenario.Scenario
	for i := range uint64(runs) {
		schedules = append(schedules, judgingJoiners(scenario.Random)(first+i))
	}
	slices.SortStableFunc(schedules, func(a, b *scenario.Scenario) int { return cmp.Compare(b.Duration, a.Duration) })
	var known knownIssues
	defer known.check(t)
	err := RunRandom(t.Context(), func(i uint64) *scenario.Scenario { return schedules[i] }, 0, runs, runtime.GOMAXPROCS(0), nil, func(o Outcome) {
		if known.add(o); o.Report.ViolationCount > 0 {
			t.Errorf("umbra-lab replay --small=false %d: %v", o.Report.Seed, o.Report.Violations[0])
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestRecoveryIsDemandedOnlyWhereCapacityAllows(t *testing.T) {
	for _, c := range []struct {
		recovery   report.Recovery
		slots      int
		violations int
	}{
		{report.Recovery{LastFaultS: 10, BackWithinS: 15}, 100, 0},
		{report.Recovery{LastFaultS: 10, BackWithinS: 16}, 100, 1},
		{report.Recovery{LastFaultS: 10, LastSlowJoinS: 26}, 100, 1},
		{report.Recovery{LastFaultS: 10, WaitingAtEnd: 1}, 100, 1},
		{report.Recovery{LastFaultS: 10, BackWithinS: 16}, 99, 0},
	} {
		r := &report.Report{DurationS: 40, Recovery: c.recovery}
		for range 40 {
			r.Timeline = append(r.Timeline, report.Second{Running: 85, SafeSlots: c.slots})
		}
		if DemandRecovery(&scenario.Scenario{}, r); r.ViolationCount != c.violations {
			t.Errorf("%+v: got %v", c, r.Violations)
		}
	}
}

func BenchmarkTotality(b *testing.B) {
	for s := load(b, "totality"); b.Loop(); {
		play(b, s, Options{})
	}
}
