package sim

import (
	"fmt"
	"runtime"
	"testing"

	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// firstMiss plays a scenario with all its limits on ten seeds, from the given one, and describes the first run that fails.
// One seed would not do: any change to the tree moves a miss to another.
func firstMiss(t *testing.T, name string, seed uint64) error {
	if testing.Short() || raceDetector || runtime.GOMAXPROCS(0) < 4 {
		t.Skip("SKIPPED: it needs four cores, and neither -short nor -race")
	}
	t.Parallel()
	for i := range uint64(10) {
		s := load(t, name)
		s.Seed = seed + i
		if r := play(t, s, Options{Workers: 1}); r.ViolationCount > 0 || len(r.Missed) > 0 {
			return fmt.Errorf("umbra-lab sim scenarios/%s.toml --seed %d misses %q, and has the violations %v", name, s.Seed, r.Missed, r.Violations)
		}
	}
	return nil
}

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
	})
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
	knownbug.Open(t, "If weak relays join first and a rush follows, the tree is deeper and later than it should be.", firstMiss(t, "weak-first", 1))
}
