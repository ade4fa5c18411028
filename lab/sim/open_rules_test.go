package sim

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"umbra/lab/check"
	"umbra/lab/invariant"
	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// firstShowing plays one hard schedule with up to so many seeds for its delays and choices, and returns the first
// thing that find describes. One seed would not do: any change to the tree moves a fault to another.
func firstShowing(t *testing.T, generate func(uint64) *scenario.Scenario, schedule uint64, seeds int, find func(*report.Report) any) (seen error) {
	if testing.Short() || raceDetector {
		t.Skip("SKIPPED: it needs neither -short nor -race")
	}
	t.Parallel()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	err := RunRandom(ctx, func(seed uint64) *scenario.Scenario {
		s := generate(schedule)
		s.Seed = seed
		return s
	}, 1, seeds, min(4, runtime.GOMAXPROCS(0)), nil, func(o Outcome) {
		if found := find(o.Report); found != nil && seen == nil {
			seen = fmt.Errorf("%s with --seed %d: %v", o.Report.Scenario, o.Report.Seed, found)
			stop()
		}
	})
	if err != nil && seen == nil {
		t.Fatal(err)
	}
	return seen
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

func wrongCountOfPeople(r *report.Report) any {
	for _, name := range []check.Figure{check.Watching, check.Small, check.Behind, check.Queue, check.Everybody, check.Unheard} {
		if f := r.Figures[string(name)]; f.Wrong > 0 {
			return fmt.Sprint(name, ": ", f)
		}
	}
	return nil
}

// holdsIn plays schedules with home lines that have broken a rule of the slots.
func holdsIn(t *testing.T, kind string, schedules ...uint64) {
	t.Parallel()
	skipUnderRace(t)
	for _, schedule := range schedules {
		if found := breachOf(kind)(play(t, scenario.RandomLines(schedule), Options{Workers: 1})); found != nil {
			t.Errorf("umbra-lab replay --small=false --lines %d: %v", schedule, found)
		}
	}
}

func TestNoChildIsSentAwayWithoutAPlace(t *testing.T) {
	if seen := firstShowing(t, scenario.RandomBackup, 215, 50, breachOf(invariant.SentAway, invariant.Overbooked, invariant.WrongOrder)); seen != nil {
		t.Error(seen)
	}
}

func TestNoRelayIsOverbooked(t *testing.T) {
	holdsIn(t, invariant.Overbooked, 215, 253, 340, 344, 560, 586)
}

func TestTheSmallestSubtreeGivesWay(t *testing.T) { holdsIn(t, invariant.WrongOrder, 424) }

func TestTheCountsOfPeopleAreRightUnderFaults(t *testing.T) {
	if seen := firstShowing(t, scenario.Random, 172, 40, wrongCountOfPeople); seen != nil {
		t.Error(seen)
	}
}

func TestEveryoneIsBackWithin15Seconds(t *testing.T) {
	seen := firstShowing(t, scenario.RandomBackup, 863, 1000, breachOf(NotBack))
	knownbug.Open(t, "After overlapping faults, the last viewer can need over 15 s to play.", seen)
}

// It has a chunk of the last run, and never learnt that run's time. So it cannot know the chunk's age, and must not start with it.
func TestAViewerThatJoinsAtARestartIsNotBehind(t *testing.T) {
	seen := firstShowing(t, scenario.Random, 300182, 20, breachOf(check.StaleReport))
	if seen != nil {
		t.Error(seen)
	}
}

func TestSchedulesThatOnceBrokeARule(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	for kind, seeds := range map[string][]uint64{
		invariant.Overbooked:  {74, 260, 460, 863},
		invariant.JoinerFirst: {1312},
		invariant.NoPermit:    {1241},
		check.TreeMisreported: {119},
	} {
		for _, seed := range seeds {
			if found := breachOf(kind)(play(t, scenario.RandomBackup(seed), Options{Workers: 1})); found != nil {
				t.Errorf("umbra-lab replay --small=false --backup %d: %v", seed, found)
			}
		}
	}
}

// knownIssues counts the random schedules that show a known issue which fails no run, so that none can grow unnoticed.
type knownIssues struct{ schedules, miscounted, demanded int }

func (k *knownIssues) add(o Outcome) {
	count := func(n *int, shows bool) {
		if shows {
			*n++
		}
	}
	r := o.Report
	k.schedules++
	count(&k.miscounted, wrongCountOfPeople(r) != nil)
	count(&k.demanded, o.RecoveryDemanded)
}

// check also fails if the schedules have become so short of room that recovery is seldom demanded.
func (k *knownIssues) check(t *testing.T) {
	t.Logf("%+v", *k)
	if n := k.schedules; k.miscounted > 3+n/100 || k.demanded < n-1-n/100 {
		t.Errorf("a known issue has become more common, or recovery is no longer demanded: %+v", *k)
	}
}
