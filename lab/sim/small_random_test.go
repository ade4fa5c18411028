package sim

import (
	"runtime"
	"slices"
	"testing"

	"umbra/lab/check"
	"umbra/lab/knownbug"
	"umbra/lab/scenario"
)

// The rules of the slots and promise 4 are judged by totals over many more schedules than a test can play.
func TestNeitherPictureIsEverWrongThroughTakeoversAndEnds(t *testing.T) {
	t.Parallel()
	seeds := []uint64{2, 4, 5, 8, 10, 11, 14, 16, 17, 20, 22, 23} // the first that have no archive
	if testing.Short() || raceDetector {
		seeds = seeds[:1]
	}
	wrong := []string{check.WrongBytes, check.NotRising, check.SilentSkip, check.FalseGap, check.TwoContents, check.OffAir, check.SilentBehind, check.SelfExit}
	var totals Totals
	generate := func(i uint64) *scenario.Scenario { return scenario.WithSmall(scenario.RandomOffAir(seeds[i])) }
	err := RunRandom(t.Context(), generate, 0, len(seeds), runtime.GOMAXPROCS(0), nil, func(o Outcome) {
		totals.Add(o)
		for _, v := range o.Report.Violations {
			if slices.Contains(wrong, v.Kind) {
				t.Errorf("schedule %d: %v", o.Report.Seed, v)
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	if totals.Dark > totals.Lost/2 {
		t.Errorf("the small picture stood in for under half of the lost seconds:\n%v", totals)
	}
}

// In this schedule an origin takes the broadcast back, whose clock is then not its own.
func TestTheSmallPicturesViewersAreCountedOnTheBroadcastsClock(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	r := play(t, scenario.WithSmall(scenario.RandomOffAir(6149)), Options{Workers: 1})
	if f := r.Figures[string(check.Small)]; f.Readings == 0 || f.Wrong > f.Readings/10 {
		t.Error(f)
	}
}

// One who counted twice in a second would be missed in the next, and be called unheard.
func TestViewersThatChangePicturesTogetherAreCountedOnce(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	r := play(t, scenario.WithSmall(scenario.RandomOffAir(7091)), Options{Workers: 1})
	if f := r.Figures[string(check.Unheard)]; f.Readings == 0 || f.Wrong > 0 {
		t.Error(f)
	}
}

func TestViewersMoveUpSoonAfterATakeover(t *testing.T) {
	generate := func(seed uint64) *scenario.Scenario { return scenario.WithSmall(scenario.RandomOffAir(seed)) }
	seen := firstShowing(t, generate, 5201, 40, breachOf(NotBack))
	knownbug.Open(t, "After a takeover or a mass restart, some viewers stay on the small picture for half a minute or more, though there is room for the full one.", seen)
}
