package sim

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"umbra/lab/check"
	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

// fullTree returns a scenario at a sixth of its size, which leaves one server, or at its full size for the large tests.
func fullTree(t *testing.T, name string) *scenario.Scenario {
	t.Parallel()
	skipUnderRace(t)
	s := load(t, name)
	if os.Getenv("UMBRA_LARGE_TESTS") == "" {
		if err := s.Scale(1.0 / 6); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func recovers(t *testing.T, s *scenario.Scenario) {
	r := play(t, s, Options{Workers: 2})
	if breaksOnly(t, r, openInLargeCrowds...); len(r.Missed) > 0 {
		t.Errorf("%s with --seed %d misses %q", r.Scenario, r.Seed, r.Missed)
	}
}

func TestAFullTreeRecoversFromADrop(t *testing.T) {
	recovers(t, fullTree(t, "origin-line-drops"))
}

func TestAFullTreeRecoversFromADropOfFourSeconds(t *testing.T) {
	s := fullTree(t, "origin-line-drops")
	s.Faults[0].For = scenario.Range{4, 4}
	recovers(t, s)
}

func TestAFullTreeRecoversFromATakeover(t *testing.T) {
	recovers(t, fullTree(t, "takeover-when-full"))
}

func TestAFullTreeKeepsItsPictureThroughARegionalCut(t *testing.T) {
	r := play(t, fullTree(t, "region-cut-off"), Options{Workers: 2})
	breaksOnly(t, r, openInLargeCrowds...)
	seen := missesWithin(t, r, "dark_share <= 0.02", "dark_share_worst_10s <= 0.05", "wide.lost_admitted_share <= 0.03")
	knownbug.Open(t, "When a full tree loses half its servers and a third of its viewers at once, some of the others go without a picture for seconds.", seen)
}

// Seconds are lost in so long a drop, and joiners wait for it to end.
func TestAFullTreeRecoversFromALongDrop(t *testing.T) {
	s := fullTree(t, "origin-line-drops")
	s.Faults[0].For, s.Duration = scenario.Range{10, 10}, 115
	s.Expect = []string{"lag_s.p50 <= 2", "recovery.usual_lag_within_s <= 10", "wide.lost_admitted_share <= 0.001", "dark_admitted_share <= 0.001"}
	recovers(t, s)
}

// The line drops again before a full chunk has come whole, so viewers see the small picture throughout.
func TestTheCountHoldsThroughTwoBridges(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s := rewindOf(t, 2, `fault = [{ at_s = 50, for_s = 2.5, do = "mute", who = "origin" }, { at_s = 55.5, for_s = 2.5, do = "mute", who = "origin" }]`)
	s.Rewinds = nil
	breaksOnly(t, play(t, s, Options{Workers: 1}))
}

// dropWithBackup returns origin-line-drops with a backup origin, other faults, and an earlier end.
func dropWithBackup(t *testing.T, faults ...scenario.Fault) *scenario.Scenario {
	s := fullTree(t, "origin-line-drops")
	s.Backup, s.Faults, s.Duration = load(t, "takeover-when-full").Backup, faults, 90
	s.Expect = []string{"lag_s.p50 <= 2", "recovery.usual_lag_within_s <= 10", "dark_excused_share <= 0.01", "wide.lost_admitted_share <= 0.001", "dark_admitted_share <= 0.001"}
	return s
}

func TestAFullTreeRecoversFromADropWhileItsBackupIsDown(t *testing.T) {
	recovers(t, dropWithBackup(t,
		scenario.Fault{At: scenario.Fixed(45), Do: scenario.Vanish, Who: scenario.WhoBackup},
		scenario.Fault{At: scenario.Fixed(55), Do: scenario.Mute, Who: scenario.WhoOrigin, For: scenario.Fixed(3)}))
}

func TestAFullTreeRecoversFromATakeoverThatReachesItLate(t *testing.T) {
	r := play(t, dropWithBackup(t,
		scenario.Fault{At: scenario.Fixed(55), Do: scenario.Vanish, Who: scenario.WhoOrigin},
		scenario.Fault{At: scenario.Fixed(55), Do: scenario.Mute, Who: scenario.WhoBackup, For: scenario.Fixed(3)}), Options{Workers: 2})
	if len(r.Missed) > 0 {
		t.Errorf("it misses %q", r.Missed)
	}
	knownbug.Open(t, "After a late takeover of a full tree, the console can count a few too many viewers as behind.", countsTooManyBehind(t, r))
}

// countsTooManyBehind returns the console's wrong count of those behind, if it had one. Any other violation must be open in large crowds.
func countsTooManyBehind(t *testing.T, r *report.Report) (seen error) {
	breaksOnly(t, r, append([]string{check.WrongFigure}, openInLargeCrowds...)...)
	for _, v := range r.Violations {
		if v.Kind == check.WrongFigure {
			if seen = errors.New(v.Evidence); !strings.HasPrefix(v.Evidence, "behind:") {
				t.Error(seen)
			}
		}
	}
	return seen
}

// wholeTree is fullTree for what shows only at the full size.
func wholeTree(t *testing.T, name string) *scenario.Scenario {
	if os.Getenv("UMBRA_LARGE_TESTS") == "" {
		t.Skip("set UMBRA_LARGE_TESTS to run it")
	}
	return fullTree(t, name)
}

func TestAFullTreeWithNoServersRecoversFromADrop(t *testing.T) {
	s := wholeTree(t, "origin-line-drops")
	s.Crowds = s.Crowds[1:]
	r := play(t, s, Options{})
	knownbug.Open(t, "After a drop of the origin's line, the console can count too many of a crowd as behind.", countsTooManyBehind(t, r))
	seen := missesWithin(t, r, "dark_share <= 0.09", "dark_excused_share <= 0.055", "first_picture_s.p99 <= 73")
	knownbug.Open(t, "In a full crowd with no servers, many joiners that can reach only open hosts get no picture.", seen)
}

func TestAFullTreeOnThinUplinksRecoversFromLosingItsLargestServer(t *testing.T) {
	s := wholeTree(t, "origin-line-drops")
	for i, c := range s.Crowds {
		if len(c.Upload) > 1 {
			s.Crowds[i].Upload = []scenario.Tier{{Share: 0.6, Mbps: scenario.Range{0.5, 2}}, {Share: 0.3, Mbps: scenario.Range{2, 5}}, {Share: 0.1, Mbps: scenario.Range{5, 10}}}
		}
	}
	large := s.Crowds[0]
	large.Name, large.Count, large.InLink, large.Upload = "large", 1, 0, []scenario.Tier{{Share: 1, Mbps: scenario.Fixed(400)}}
	s.Crowds = append(s.Crowds, large)
	s.Faults = []scenario.Fault{{At: scenario.Fixed(55), Do: scenario.Vanish, Who: "crowd:large", Share: 1}}
	s.Expect = slices.DeleteFunc(s.Expect, func(limit string) bool { return strings.HasPrefix(limit, "recovery.") }) // a lag that never gets back has no such figure
	r := play(t, s, Options{})
	breaksOnly(t, r, check.LostToJoiner)
	seen := missesWithin(t, r, "lag_s.p50 <= 3.6", "wide.lost_admitted_share <= 0.023", "dark_share <= 0.04", "first_picture_s.p99 <= 73")
	knownbug.Open(t, "When a full crowd on thin uplinks loses its largest server, it stays about 2 s later than usual, and loses seconds.", seen)
}

// wholeTakeover also limits the time to the usual lag. A smaller tree catches up sooner, and has had no bridge at a takeover.
func wholeTakeover(t *testing.T, name string, seed uint64) *report.Report {
	s := wholeTree(t, name)
	s.Seed, s.Expect = seed, append(s.Expect, "recovery.usual_lag_within_s <= 10")
	return play(t, s, Options{})
}

// bridgeIn describes the seconds that nobody had in full, or returns nil if there were none.
// Its bound on the losses after admission is what those seconds cost, and the given share beside them.
func bridgeIn(t *testing.T, r *report.Report, beside float64) (bound string, seen error) {
	const longest = 5
	var seconds, inFull, cost int64
	for _, second := range r.Timeline {
		if second.Lost < second.Owed {
			inFull = second.Owed - second.Lost
		} else if second.Owed > 0 && float64(second.AtS) >= r.MeasureFromS {
			seconds, cost = seconds+1, cost+inFull
		}
	}
	if seconds > 0 {
		seen = fmt.Errorf("in %s with --seed %d, nobody had %d seconds in full", r.Scenario, r.Seed, seconds)
	}
	if seconds > longest {
		t.Errorf("a known issue has grown: %v", seen)
	}
	return fmt.Sprintf("wide.lost_admitted_share <= %f", float64(cost)/float64(r.Wide.Owed)+beside), seen
}

func TestATakeoverLeavesAFullTreeItsFullPicture(t *testing.T) {
	for name, seed := range map[string]uint64{"hidden-origin": 1, "takeover-when-full": 2} {
		t.Run(name, func(t *testing.T) {
			r := wholeTakeover(t, name, seed)
			breaksOnly(t, r, openInLargeCrowds...)
			bound, seen := bridgeIn(t, r, 0.001)
			t.Log(missesWithin(t, r, bound))
			knownbug.Open(t, "A takeover of a full tree can give everybody the small picture for 5 s.", seen)
		})
	}
}

func TestAHiddenOriginsFullTreeComesThroughATakeover(t *testing.T) {
	r := wholeTakeover(t, "hidden-origin", 2)
	t.Log(countsTooManyBehind(t, r))
	bound, _ := bridgeIn(t, r, 0.008)
	seen := missesWithin(t, r, bound, "recovery.usual_lag_within_s <= 50")
	if back := r.Recovery.UsualLagWithinS; back != nil && *back <= 10 {
		seen = nil
	}
	knownbug.Open(t, "After a takeover, a full tree needs over 10 s to get back to its usual lag.", seen)
}

// A run that takes over shows nothing that is over 4 s old, though a bridge could bring it in time.
func TestATakeoverDuringADropCostsNoSecond(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	s := withBothPictures(t, `
		duration_s = 55
		origin = {upload_mbps = 12}
		backup = {upload_mbps = 12}
		crowd = [{name = "home", count = 8, arrive_s = [0, 5], upload = [{share = 1, mbps = 2}]}]
		expect = ["dark_excused_share == 0"]
		fault = [{at_s = 30, do = "partition", who = "origin", for_s = 4}, {at_s = 30, do = "partition", who = "backup", for_s = 4}]`)
	if r := play(t, s, Options{Workers: 1}); len(r.Missed) > 0 {
		t.Errorf("the drop alone misses %q", r.Missed)
	}
	s.Faults = append(s.Faults, scenario.Fault{At: scenario.Fixed(32), Do: scenario.Vanish, Who: scenario.WhoOrigin})
	knownbug.Open(t, "If an origin fails while both origins' lines are down for 3 s or more, all viewers can miss a second or two that the drop alone would not cost.", missOnAnySeed(t, s, Options{Workers: 1}))
}
