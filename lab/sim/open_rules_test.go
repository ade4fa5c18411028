package sim

import (
	"fmt"
	"testing"

	"umbra/lab/check"
	"umbra/lab/invariant"
	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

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
	if seen := firstShowing(t, scenario.RandomBackup, 215, 50, breachOf(invariant.SentAway, invariant.Overbooked, invariant.WrongOrder), lateAfterFaults...); seen != nil {
		t.Error(seen)
	}
}

func TestNoRelayIsOverbooked(t *testing.T) {
	holdsIn(t, invariant.Overbooked, 215, 253, 340, 344, 560, 586)
}

func TestTheSmallestSubtreeGivesWay(t *testing.T) { holdsIn(t, invariant.WrongOrder, 424) }

func TestTheCountsOfPeopleAreRightUnderFaults(t *testing.T) {
	if seen := firstShowing(t, scenario.Random, 172, 200, wrongCountOfPeople, lateAfterFaults...); seen != nil {
		t.Error(seen)
	}
}

func TestEveryoneIsBackWithin15Seconds(t *testing.T) {
	seen := firstShowing(t, scenario.RandomBackup, 863, 1000, breachOf(NotBack), lateAfterFaults...)
	knownbug.Open(t, "After overlapping faults, the last viewer can need over 15 s to play.", seen)
}

// It has a chunk of the last run, and never learnt that run's time. So it cannot know the chunk's age, and must not start with it.
func TestAViewerThatJoinsAtARestartIsNotBehind(t *testing.T) {
	seen := firstShowing(t, scenario.Random, 300182, 20, breachOf(check.StaleReport), lateAfterFaults...)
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
type knownIssues struct {
	schedules, miscounted, demanded int
	figures                         report.Figure
}

func (k *knownIssues) add(o Outcome) {
	count := func(n *int, shows bool) {
		if shows {
			*n++
		}
	}
	r := o.Report
	k.schedules++
	k.figures.AddExcuses(r.ExcusedFigures())
	count(&k.miscounted, wrongCountOfPeople(r) != nil)
	count(&k.demanded, o.RecoveryDemanded)
}

// check also fails if the schedules have become so short of room that recovery is seldom demanded.
func (k *knownIssues) check(t *testing.T) {
	t.Logf("%+v", *k)
	if f := k.figures; f.Excused > f.Readings/1000 || f.ExcusedForS > 5 {
		t.Errorf("%d of %d readings lack people who are called unheard, for up to %.1f s", f.Excused, f.Readings, f.ExcusedForS)
	}
	if n := k.schedules; k.miscounted > 3+n/100 || k.demanded < n-1-n/100 {
		t.Errorf("a known issue has become more common, or recovery is no longer demanded: %+v", *k)
	}
}
