package sim

import (
	"runtime"
	"testing"

	"umbra/lab/scenario"
)

// The rogues scenario mixes four vices among peers drawn at random. Here the whole tenth has one, and is the strongest.
func TestTheStrongestTenthWithOneViceCostsLittle(t *testing.T) {
	t.Parallel()
	if testing.Short() || raceDetector || runtime.GOMAXPROCS(0) < 4 {
		t.Skip("SKIPPED: it needs four cores, and neither -short nor -race")
	}
	for _, vice := range []scenario.Action{scenario.Tamper, scenario.Withhold, scenario.Boast, scenario.Squat} {
		t.Run(string(vice), func(t *testing.T) {
			t.Parallel()
			s := load(t, "rogues")
			if err := s.Scale(0.4); err != nil {
				t.Fatal(err)
			}
			s.Duration, s.Churn.During[1] = 160, 160
			s.Faults = []scenario.Fault{{At: scenario.Fixed(70), Do: vice, Who: scenario.WhoStrongest, Share: 0.1}}
			if r := play(t, s, Options{Workers: 1}); r.ViolationCount > 0 || r.LostShare > 0.001 {
				r.WriteSummary(t.Output())
				t.Fail()
			}
		})
	}
}
