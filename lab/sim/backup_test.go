package sim

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"umbra/lab/check"
	"umbra/lab/scenario"
)

// withBackup is 40 s of a crowd that needs more slots than the backup has, and a fault at 12 s.
const withBackup = `
name = "backup"
duration_s = 40
measure_from_s = 8
stream = { mbps = 2.0, size_jitter = 0.15 }
origin = { upload_mbps = 30 }
backup = { upload_mbps = 10 }
network = { rtt_ms = [20, 120], loss = 0.002 }
crowd = [
  { name = "club", count = 12, arrive_s = [0, 2], upload = [{ share = 1.0, mbps = [10, 20] }] },
  { name = "public", count = 24, arrive_s = [2, 30], upload = [{ share = 1.0, mbps = [0.5, 8] }] },
]
fault = [{ at_s = 12.4, %s }]
`

func TestTwoOriginsLoseNothing(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	for fault, takeovers := range map[string]int{
		`who = "origin", do = "vanish"`:                            1,
		`who = "origin", do = "quit"`:                              1,
		`who = "origin", do = "wipe", for_s = 3`:                   2, // the second is the hand-back
		`who = "origin", do = "pause", for_s = 0.3`:                0,
		`who = "origin", do = "pause", for_s = 0.9`:                2,
		`who = "origin", do = "pause", for_s = 6`:                  2,
		`who = "origin", do = "partition", for_s = 6`:              2,
		`who = "origin", do = "partition", for_s = 6, with = 0.5`:  2,
		`who = "backup", do = "partition", for_s = 10`:             0,
		`who = "backup", do = "partition", for_s = 10, with = 0.3`: 2,
		`who = "backup", do = "pause", for_s = 10`:                 0,
		`who = "backup", do = "mute", for_s = 10`:                  0,
		`who = "backup", do = "wipe", for_s = 2`:                   0,
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse(fmt.Appendf(nil, withBackup, fault))
			if err != nil {
				t.Fatal(err)
			}
			if r := play(t, s, Options{Workers: 1}); r.ViolationCount > 0 || r.LostAdmitted > 0 || r.Takeovers != takeovers || r.Recovery.RunsAtEnd != 1 {
				r.WriteSummary(t.Output())
				t.Errorf("%d takeovers, want %d", r.Takeovers, takeovers)
			}
		})
	}
}

// A chunk ends at 12 s, and its last slices are still on their way.
func TestAnOriginThatQuitsJustAfterAChunkCostsNothing(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	s, err := scenario.Parse(fmt.Appendf(nil, strings.Replace(withBackup, "12.4", "12.01", 1), `who = "origin", do = "quit"`))
	if err != nil {
		t.Fatal(err)
	}
	if r := play(t, s, Options{Workers: 1}); r.ViolationCount > 0 || r.LostAdmitted > 0 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}

func TestTwoOriginsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	var known knownIssues
	defer known.check(t)
	err := RunRandom(t.Context(), judgingJoiners(scenario.RandomBackup), 2, 30, runtime.GOMAXPROCS(0), nil, func(o Outcome) {
		if known.add(o); o.Report.ViolationCount > 0 {
			t.Errorf("umbra-lab replay --small=false --backup %d: %v", o.Report.Seed, o.Report.Violations[0])
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// A viewer has yet to learn the new run's time, or joined during the split and has not heard that there are two origins.
func TestAViewerRepeatsNothingBetweenOriginsWithWrongClocks(t *testing.T) {
	seen := firstShowing(t, scenario.RandomBackup, 300446, 50, breachOf(check.WrongBytes), lateAfterFaults...)
	if seen != nil {
		t.Error(seen)
	}
}
