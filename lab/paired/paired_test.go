package paired

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"umbra/lab/report"
)

// Losses are drawn as they come in the simulator: a seed is hard or easy for both builds, and each then has its own luck.
func TestTheIntervalHoldsTheTrueRatioNineteenTimesInTwenty(t *testing.T) {
	for _, seeds := range []int{3, 30, 300} {
		const trials, truth = 1000, 1.5
		rng, held := rand.New(rand.NewPCG(1, uint64(seeds))), 0
		for range trials {
			var c Counts
			for range seeds {
				hard := 1000 * math.Exp(rng.NormFloat64())
				c.add(int64(hard*rng.ExpFloat64()), int64(truth*hard*rng.ExpFloat64()))
			}
			if r := c.Ratio(); r.Low <= truth && truth <= r.High {
				held++
			}
		}
		if held < 900 || held > 975 { // with very few seeds it is a little narrow: 92% with three
			t.Errorf("with %d seeds, %d of %d intervals held the true ratio", seeds, held, trials)
		}
	}
}

func TestOneSeedsLossProvesNothing(t *testing.T) {
	for _, c := range []Counts{{}, {[]int64{1}, []int64{900}}, {[]int64{1, 1, 1}, []int64{0, 0, 900}}, {[]int64{1, 1, 1}, []int64{1, 1, 900}}} {
		if r := c.Ratio(); r.Worse() {
			t.Errorf("%v gave %v", c, r)
		}
	}
}

func TestABuildThatLosesWhereTheOldOneNeverDidIsWorse(t *testing.T) {
	c := Counts{Old: make([]int64, 8), New: []int64{3, 1, 0, 9, 2, 2, 7, 1}}
	if r := c.Ratio(); !r.Worse() {
		t.Errorf("%v gave %v", c, r)
	}
}

// There is no interval then, since the ratio without that seed is infinite.
func TestOneLossOfTheOldBuildHidesNoWorseOne(t *testing.T) {
	for seeds, want := range map[int]bool{8: false, 9: true} {
		c := Counts{Old: make([]int64, seeds), New: slices.Repeat([]int64{900}, seeds)}
		c.Old[0], c.New[0] = 1, 0
		if r := c.Ratio(); r.Worse() != want {
			t.Errorf("%v gave %v, and worse is %v", c, r, !want)
		}
	}
}

func TestComparison(t *testing.T) {
	var c Comparison
	for seed := range uint64(4) {
		old := report.Report{Seed: seed, Lost: 100, LostAdmitted: 10, Dark: 8}
		new := old
		new.LostAdmitted, new.Dark = 20, 4
		if seed == 2 {
			new.Violations, new.ViolationCount = []report.Violation{{Kind: "sent-away"}, {Kind: "sent-away"}}, 2
		}
		c.Add(&old, &new)
	}
	var out strings.Builder
	c.Write(&out, 8)
	text := strings.Join(strings.Fields(out.String()), " ")
	for _, want := range []string{"3 of 4 seeds played alike", "admission 40 80 2.000 (2.000 to 2.000)", "dark 32 16 0.500", "quality 400 400 1.000", "sent-away 0 1 [2]"} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
	if !c.Worse() {
		t.Error("twice the loss on every seed is not called worse")
	}
}
