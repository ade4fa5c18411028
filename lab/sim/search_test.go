package sim

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"umbra/lab/invariant"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// lateAfterFaults are the known issues of overlapping faults. Each has a test of its own that is expected to fail.
var lateAfterFaults = []string{NotBack, LeftUnarchived}

// firstShowing plays one hard schedule with up to so many seeds for its delays and choices, and returns the first
// thing that find describes. One seed would not do: any change to the tree moves a fault to another.
// Until then, a violation fails the test unless it is of the kind that was found, or of one that the schedule is known to show.
func firstShowing(t *testing.T, generate func(uint64) *scenario.Scenario, schedule uint64, seeds int, find func(*report.Report) any, known ...string) (seen error) {
	beginSearch(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	// The runs are judged in the order of their seeds, so the verdict does not depend on which ends first.
	next, ended := uint64(1), map[uint64]*report.Report{}
	err := RunRandom(ctx, reseeding(generate, schedule), next, seeds, min(searchWorkers, runtime.GOMAXPROCS(0)), nil, func(o Outcome) {
		for ended[o.Report.Seed] = o.Report; ended[next] != nil && seen == nil; next++ {
			if seen = showing(t, ended[next], find, known); seen != nil {
				stop()
			}
			delete(ended, next)
		}
	})
	if err != nil && seen == nil {
		t.Fatal(err)
	}
	return seen
}

// searchWorkers is how many seeds a search plays at once.
const searchWorkers = 4

func beginSearch(t *testing.T) {
	if testing.Short() || raceDetector {
		t.Skip("SKIPPED: it needs neither -short nor -race")
	}
	t.Parallel()
}

// reseeding makes one schedule with each seed for its delays and choices.
func reseeding(generate func(uint64) *scenario.Scenario, schedule uint64) func(seed uint64) *scenario.Scenario {
	return func(seed uint64) *scenario.Scenario {
		s := generate(schedule)
		s.Seed = seed
		return s
	}
}

// showing judges one run for firstShowing.
func showing(t *testing.T, r *report.Report, find func(*report.Report) any, known []string) error {
	found := find(r)
	if v, ok := found.(report.Violation); ok {
		known = append([]string{v.Kind}, known...)
	}
	if breaksOnly(t, r, known...); found == nil {
		return nil
	}
	return fmt.Errorf("%s with --seed %d: %v", r.Scenario, r.Seed, found)
}

// isIdleOrphan picks the open bug of TestAnOrphanAlwaysHasARequestOut, which any hard schedule can show.
func isIdleOrphan(v report.Violation) bool { return v.Kind == invariant.OrphanIdle }

// breaksOnly fails the test if a run has a violation of any kind but that and the given ones.
func breaksOnly(t *testing.T, r *report.Report, known ...string) {
	for _, v := range r.Violations {
		if !slices.Contains(known, v.Kind) && !isIdleOrphan(v) {
			t.Errorf("%s with --seed %d also has %v", r.Scenario, r.Seed, v)
			known = append([]string{v.Kind}, known...) // one of each kind is enough
		}
	}
}

// breachOf finds a violation of one of the given kinds.
func breachOf(kinds ...string) func(*report.Report) any {
	return func(r *report.Report) any {
		if i := slices.IndexFunc(r.Violations, func(v report.Violation) bool { return slices.Contains(kinds, v.Kind) }); i >= 0 {
			return r.Violations[i]
		}
		return nil
	}
}

// missOnAnySeed plays a few seeds, and returns the limits that were missed on the first that missed any.
// A violation fails the test unless it is of a known kind.
func missOnAnySeed(t *testing.T, s *scenario.Scenario, options Options, known ...string) error {
	for seed := range uint64(20) {
		s.Seed = seed + 1
		r := play(t, s, options)
		if breaksOnly(t, r, known...); len(r.Missed) > 0 {
			return fmt.Errorf("seed %d: %v", s.Seed, r.Missed)
		}
	}
	return nil
}

// missesWithin returns the limits that a run has missed, or nil. The bounds are looser limits for the figures
// that a known issue spoils. The test fails if the run is outside one of them, or misses a limit on any other figure.
func missesWithin(t *testing.T, r *report.Report, bounds ...string) error {
	loose := *r
	if err := loose.Expect(bounds); err != nil || len(loose.Missed) > 0 {
		t.Errorf("a known issue has grown in %s with --seed %d: %q, %v", r.Scenario, r.Seed, loose.Missed, err)
	}
	for _, miss := range r.Missed {
		if !slices.ContainsFunc(bounds, func(bound string) bool { return strings.Fields(bound)[0] == strings.Fields(miss)[0] }) {
			t.Errorf("%s with --seed %d also misses %s", r.Scenario, r.Seed, miss)
		}
	}
	if len(r.Missed) == 0 {
		return nil
	}
	return fmt.Errorf("%s with --seed %d misses %q", r.Scenario, r.Seed, r.Missed)
}

// judgingJoiners has promise 4 judged in schedules that do not ask for that. To replay one, print it and add check_joiners = true.
func judgingJoiners(generate func(uint64) *scenario.Scenario) func(uint64) *scenario.Scenario {
	return func(seed uint64) *scenario.Scenario {
		s := generate(seed)
		s.CheckJoiners = true
		return s
	}
}
