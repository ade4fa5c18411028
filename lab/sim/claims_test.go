package sim

import (
	"flag"
	"runtime"
	"testing"

	"umbra/lab/check"
	"umbra/lab/knownbug"
	"umbra/lab/scenario"
)

var ownSize = flag.Bool("full", false, "hold the claims at the scenarios' own sizes, which takes an hour on 32 cores")

// claims are the scenarios whose limits the simulator is to meet. Each is played
// at its scale, which keeps the test short, unless -full is given.
var claims = []struct {
	scenario string
	scale    float64
}{
	{"eclipse", 0.002}, {"eclipse-stations", 0.002}, {"archive", 0.3}, {"eclipse-nat", 0.002}, {"cold-rush", 0.02}, {"cut", 0.03},
	{"hour", 0.01}, {"stampede", 0.02}, {"rogues", 0.4}, {"thin", 0.4}, {"shortage", 0.4}, {"chaos", 0.4},
	{"wild", 0.2}, {"far", 0.3},
	{"households", 0.4}, {"hard-nat", 1}, {"narrow", 0.5}, {"sagging-relays", 1},
	{"shared-lines", 1}, {"operator-player", 1}, {"bad-entries", 0.3}, {"dead-entries", 0.3}, {"server-lost", 1},
	{"fibre", 1}, {"just-enough", 1}, {"failover", 1}, {"hiccups", 1}, {"browsers-small", 1}, {"few-liars", 1},
	{"narrow-relays", 1}, {"slow-neighbours", 0.25}, {"wifi-lab", 1},
}

// shrinkIngests keeps the stations busy as long, with a tenth of the bytes, and
// leaves them keepers enough.
func shrinkIngests(s *scenario.Scenario) {
	for i := range s.Ingests {
		in := &s.Ingests[i]
		in.FileMB, in.UploadMbps = scenario.Range{in.FileMB[0] / 10, in.FileMB[1] / 10}, in.UploadMbps/10
		s.Crowds[0].Count = max(s.Crowds[0].Count, 12)
	}
}

func TestClaims(t *testing.T) {
	if testing.Short() || raceDetector || runtime.GOMAXPROCS(0) < 4 {
		t.Skip("SKIPPED: the claims need four cores, and neither -short nor -race")
	}
	if !*ownSize {
		t.Parallel()
	}
	for _, claim := range claims {
		t.Run(claim.scenario, func(t *testing.T) {
			s, options := load(t, claim.scenario), Options{}
			if !*ownSize {
				t.Parallel()
				if err := s.Scale(claim.scale); err != nil {
					t.Fatal(err)
				}
				shrinkIngests(s)
				options.Workers = 1
			}
			r := play(t, s, options)
			r.WriteSummary(t.Output())
			if claim.scenario == "browsers-small" && r.ViolationCount == 0 {
				knownbug.Open(t, "When a relay fails in a small audience of browsers, those below it can be over a second late for a moment.", missesWithin(t, r, "lag_s.p99 <= 2.3"))
			} else if len(s.Expect) == 0 || len(r.Missed) > 0 || r.ViolationCount > 0 {
				t.Errorf("%d violations, and of %d limits these were missed: %q", r.ViolationCount, len(s.Expect), r.Missed)
			}
		})
	}
}

// The small picture is on by default, and these scenarios are written without it.
func TestClaimsAboutPlacesHoldWithBothPictures(t *testing.T) {
	if testing.Short() || raceDetector || runtime.GOMAXPROCS(0) < 4 {
		t.Skip("SKIPPED: the claims need four cores, and neither -short nor -race")
	}
	t.Parallel()
	for _, claim := range claims {
		s := load(t, claim.scenario)
		if s.Stream.SmallMbps != 0 || !s.CheckJoiners && s.Backup == nil {
			continue
		}
		t.Run(claim.scenario, func(t *testing.T) {
			t.Parallel()
			s.Stream.SmallMbps, s.CheckJoiners = 0.3, true
			if err := s.Scale(claim.scale); err != nil {
				t.Fatal(err)
			}
			switch r := play(t, s, Options{Workers: 1}); claim.scenario {
			case "few-liars":
				knownbug.Open(t, "With both pictures, a few such liars can cost viewers more than the limit of 0.1% of the full picture.", missesWithin(t, r, "lost_admitted_share <= 0.0015"))
				knownbug.Open(t, "When room is short, even a few peers that lie about their slots can cost some viewers seconds.", showing(t, r, lossAfterAdmission, []string{check.LostToJoiner}))
			case "sagging-relays":
				breaksOnly(t, r)
				knownbug.Open(t, "When many relays' lines sag or get busy at once, the viewers below them can lose seconds.", missesWithin(t, r, "lost_admitted_share <= 0.002"))
			case "failover":
				breaksOnly(t, r)
				knownbug.Open(t, "With the small picture on and a takeover, 1 joiner in 100 can wait 10 s for the full picture, though there is room.", missesWithin(t, r, "lost_share <= 0.001", "join_s.p99 <= 15"))
			default:
				requireLimits(t, r)
			}
		})
	}
}

// weak-first misses other limits, as TestWeakFirstMeetsAllItsLimits shows, but must meet these.
func TestABurstOnAThinTreeCostsThoseWatchingNothing(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	if r := play(t, load(t, "weak-first"), Options{Workers: 1}); r.ViolationCount > 0 || r.LostAdmitted > 0 || r.WronglyQueued > 0 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}
