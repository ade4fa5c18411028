package sim

import (
	"fmt"
	"slices"
	"testing"

	"umbra/lab/check"
	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// The limits of relays-restart allow some loss.
func TestRelaysRestartMeetsAllItsLimits(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	r := play(t, load(t, "relays-restart"), Options{Workers: 1})
	if r.ViolationCount > 0 || len(r.Missed) > 0 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
	var seen error
	if lost := lossAfterAdmission(r); lost != nil {
		seen = fmt.Errorf("%v", lost)
	}
	knownbug.Open(t, "When all relays restart together, the viewers below them lose about two seconds.", seen)
}

// The limits of few-liars, which TestClaims holds, allow some loss.
func TestFewLiarsCostViewersNothing(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	r := play(t, load(t, "few-liars"), Options{Workers: 1})
	if r.LostAdmitted > 0 {
		t.Errorf("%d chunks are lost after admission", r.LostAdmitted)
	}
}

func TestFewLiarsCostViewersNothingOnAnySeed(t *testing.T) {
	seen := firstShowing(t, func(uint64) *scenario.Scenario { return load(t, "few-liars") }, 0, 24, func(r *report.Report) any {
		missesWithin(t, r, "lost_admitted <= 15")
		return lossAfterAdmission(r)
	})
	knownbug.Open(t, "When room is short, even a few peers that lie about their slots can cost some viewers seconds.", seen)
}

// About one seed in twenty shows this, and a search for it would take too long.
func TestFewLiarsLetNoJoinerPassAViewer(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	s := load(t, "few-liars")
	s.Seed = 14
	r := play(t, s, Options{Workers: 1})
	if r.ViolationCount > 1 || len(r.Missed) > 0 || r.LostAdmitted > 50 {
		t.Errorf("a known issue has grown: %d chunks are lost after admission, with %v and %q", r.LostAdmitted, r.Violations, r.Missed)
	}
	knownbug.Open(t, "In a crowd with a few such liars, a joiner can be let in while one viewer is losing seconds.", showing(t, r, breachOf(check.LostToJoiner), nil))
}

func TestManyLiarsCostViewersNothing(t *testing.T) {
	many := func(uint64) *scenario.Scenario {
		s := load(t, "few-liars")
		s.Faults[0].Count = 60
		return s
	}
	seen := firstShowing(t, many, 0, 24, func(r *report.Report) any {
		if r.LostAdmitted == 0 {
			return nil
		}
		return fmt.Sprint(r.LostAdmitted, " chunks are lost after admission")
	}, check.LostToJoiner)
	knownbug.Open(t, "When room is short, dozens of peers that lie about their slots can cost other viewers seconds.", seen)
}

func TestLongStallsMeetsAllItsLimits(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	s := load(t, "long-stalls")
	s.Seed = 7
	if r := play(t, s, Options{Workers: 1}); r.ViolationCount > 0 || len(r.Missed) > 0 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}

func TestWeakFirstMeetsAllItsLimits(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	var seen error
	s := load(t, "weak-first")
	for s.Seed = 1; s.Seed <= 10 && seen == nil; s.Seed++ {
		r := play(t, s, Options{Workers: 1})
		breaksOnly(t, r)
		seen = missesWithin(t, r, "depth.max <= 12", "lag_s.p99 <= 2", weakFirstSlowestJoins)
	}
	knownbug.Open(t, "If weak relays join first and a rush follows, the tree is deeper and later than it should be.", seen)
}

// weakFirstSlowestJoins bounds the seeds of weak-first that miss its limit on joining, which are about two in five.
const weakFirstSlowestJoins = "join_s.p99 <= 7"

func TestARushOnWeakRelaysJoinsInTimeOnMostSeeds(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	var waits []float64
	for seed := uint64(1); seed <= 5; seed++ {
		s := load(t, "weak-first")
		s.Seed, s.Duration, s.Churn.During[1] = seed, 92, 92 // the rush is in by then
		s.Expect = []string{"lost_admitted == 0", "wrongly_queued == 0", weakFirstSlowestJoins}
		r := play(t, s, Options{Workers: 1})
		if breaksOnly(t, r); len(r.Missed) > 0 {
			t.Errorf("seed %d misses %q", seed, r.Missed)
		}
		waits = append(waits, r.JoinS.P99)
	}
	t.Logf("join_s.p99 by seed: %.2f", waits)
	if slices.Sort(waits); waits[len(waits)/2] > 4 {
		t.Error("join_s.p99 is over 4 s on most seeds")
	}
}
