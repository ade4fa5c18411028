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

// breachOf finds a breach of one rule of the slots, whether or not it fails the run.
func breachOf(kind string) func(*report.Report) any {
	return func(r *report.Report) any {
		all := slices.Clone(r.Violations)
		for _, b := range r.Breaches {
			all = append(all, b.First)
		}
		if i := slices.IndexFunc(all, func(v report.Violation) bool { return v.Kind == kind }); i >= 0 {
			return all[i]
		}
		return nil
	}
}

func wrongCountOfPeople(r *report.Report) any {
	for _, name := range []check.Figure{check.Watching, check.Behind, check.Queue, check.Unheard} {
		if f := r.Figures[string(name)]; f.Wrong > 0 {
			return fmt.Sprint(name, ": ", f)
		}
	}
	return nil
}

func TestOnlyRulesWithAnExpectedFailureFailNoRun(t *testing.T) {
	if want := []string{invariant.Overbooked, invariant.SentAway, invariant.WrongOrder}; !slices.Equal(invariant.KnownIssues, want) {
		t.Errorf("this file has expected failures for %v, and %v fail no run", want, invariant.KnownIssues)
	}
}

func TestNoChildIsSentAwayWithoutAPlace(t *testing.T) {
	seen := firstShowing(t, scenario.RandomBackup, 215, 50, breachOf(invariant.SentAway))
	knownbug.Open(t, "After a failure, a viewer can have to give its place to a relay that feeds more viewers, before it has another.", seen)
}

func TestNoRelayIsOverbooked(t *testing.T) {
	seen := firstShowing(t, scenario.RandomBackup, 215, 400, breachOf(invariant.Overbooked))
	knownbug.Open(t, "A relay whose upload has just been cut can keep a child too many for a few seconds.", seen)
}

func TestTheSmallestSubtreeGivesWay(t *testing.T) {
	seen := firstShowing(t, scenario.RandomBackup, 215, 400, breachOf(invariant.WrongOrder))
	knownbug.Open(t, "A relay whose upload has just been cut can send away a larger branch than it must.", seen)
}

func TestTheCountsOfPeopleAreRightUnderFaults(t *testing.T) {
	if seen := firstShowing(t, scenario.Random, 172, 40, wrongCountOfPeople); seen != nil {
		t.Error(seen)
	}
}

func TestEveryoneIsBackWithin15Seconds(t *testing.T) {
	seen := firstShowing(t, scenario.RandomBackup, 863, 1000, breachOf(NotBack))
	knownbug.Open(t, "After overlapping faults, the last viewer can need over 15 s to play.", seen)
}

// It has a chunk of the last run, and never learnt that run's time. So it cannot know the chunk's age.
func TestAViewerThatJoinsAtARestartIsNotBehind(t *testing.T) {
	seen := firstShowing(t, scenario.Random, 300182, 500, breachOf(check.StaleReport))
	knownbug.Open(t, "A viewer that joins just as the origin restarts can say for some seconds that it is behind, though it is within 8 s of live.", seen)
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
				t.Errorf("umbra-lab replay --backup %d: %v", seed, found)
			}
		}
	}
}

// knownIssues counts the random schedules that show a known issue which fails no run, so that none can grow unnoticed.
type knownIssues struct{ schedules, sentAway, misbooked, miscounted, demanded int }

func (k *knownIssues) add(o Outcome) {
	count := func(n *int, shows bool) {
		if shows {
			*n++
		}
	}
	r := o.Report
	k.schedules++
	count(&k.sentAway, breachOf(invariant.SentAway)(r) != nil)
	count(&k.misbooked, breachOf(invariant.Overbooked)(r) != nil || breachOf(invariant.WrongOrder)(r) != nil)
	count(&k.miscounted, wrongCountOfPeople(r) != nil)
	count(&k.demanded, o.RecoveryDemanded)
}

// check also fails if the schedules have become so short of room that recovery is seldom demanded.
func (k *knownIssues) check(t *testing.T) {
	t.Logf("%+v", *k)
	if n := k.schedules; k.sentAway > 6+n*3/10 || k.misbooked > 2+n/100 || k.miscounted > 3+n/100 || k.demanded < n-1-n/100 {
		t.Errorf("a known issue has become more common, or recovery is no longer demanded: %+v", *k)
	}
}
