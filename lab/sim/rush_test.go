package sim

import (
	"os"
	"testing"

	"umbra/lab/check"
	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

var wholeRushes = os.Getenv("UMBRA_LARGE_TESTS") != ""

// rushOf returns a sixth of a scenario of 4,000 viewers, which has one server and ends soon after the rush. With UMBRA_LARGE_TESTS it returns all of it.
func rushOf(t *testing.T, name string) *scenario.Scenario {
	skipUnderRace(t)
	t.Parallel()
	s := load(t, name)
	if wholeRushes {
		return s
	}
	const end = 92
	if s.Duration = end; s.Churn != nil {
		s.Churn.During[1] = end
	}
	for i := range s.Crowds {
		s.Crowds[i].Arrive[1] = min(s.Crowds[i].Arrive[1], 70)
	}
	for i := range s.Faults {
		s.Faults[i].For = scenario.Fixed(min(s.Faults[i].For[1], 15))
	}
	if err := s.Scale(1.0 / 6); err != nil {
		t.Fatal(err)
	}
	return s
}

func playRush(t *testing.T, s *scenario.Scenario) *report.Report {
	r := play(t, s, Options{Workers: 1})
	r.WriteSummary(t.Output())
	return r
}

// meetsItsLimits allows a few breaches of promise 4 at full size, where the tests of that open bug find them too.
func meetsItsLimits(t *testing.T, s *scenario.Scenario) {
	r := playRush(t, s)
	if wholeRushes {
		breaksOnly(t, r, check.LostToJoiner)
	}
	if len(r.Missed) > 0 || r.ViolationCount > 0 && !wholeRushes {
		t.Fail()
	}
}

// nearlyMeetsItsLimits returns those that a run has missed, within the given bounds.
func nearlyMeetsItsLimits(t *testing.T, s *scenario.Scenario, bounds ...string) error {
	r := playRush(t, s)
	breaksOnly(t, r, check.LostToJoiner)
	return missesWithin(t, r, bounds...)
}

func TestThoseWhoWaitInTheDarkCostWatchersNothing(t *testing.T) {
	s := rushOf(t, "phone-alert")
	if !wholeRushes {
		meetsItsLimits(t, s)
		return
	}
	seen := nearlyMeetsItsLimits(t, s, "wide.lost_admitted_share <= 0.005", "dark_admitted_share <= 0.0005", "lag_s.p50 <= 2.2")
	knownbug.Open(t, "While thousands wait with no picture, those who watch can lose seconds, and be later than usual.", seen)
}

func TestAnAnnouncedRushOfPhonesHasAPicture(t *testing.T) {
	s := rushOf(t, "phone-alert")
	s.Origin.Expects = &scenario.Expects{Viewers: s.Viewers(), At: 70}
	s.Expect = append(s.Expect, "dark_share <= 0.01", "first_picture_s.p99 <= 10")
	meetsItsLimits(t, s)
}

func TestAStampedeThatBringsUploadHasAPicture(t *testing.T) {
	meetsItsLimits(t, rushOf(t, "audience-triples"))
}

// Of seeds 1 to 3, only the last misses.
func TestAStampedeHasAPictureBehindStrictNATsToo(t *testing.T) {
	s := wholeTree(t, "audience-triples")
	s.Seed = 3
	seen := nearlyMeetsItsLimits(t, s, "first_picture_s.p99 <= 15", "dark_share_worst_10s <= 0.015")
	knownbug.Open(t, "If an audience of thousands triples in 10 s, over 1 joiner in 100 can wait more than 10 s for a picture.", seen)
}

func TestAReturningOriginSpendsLittleOnMessages(t *testing.T) {
	s := rushOf(t, "origin-returns")
	if !wholeRushes {
		meetsItsLimits(t, s)
		return
	}
	seen := nearlyMeetsItsLimits(t, s, "recovery.back_within_s <= 35", "recovery.behind_at_end <= 0")
	knownbug.Open(t, "Half a minute after a full tree's only origin has returned, a viewer without UDP can still lack the full picture.", seen)
}

func TestEverybodyCanReloadAtOnce(t *testing.T) {
	bounds := []string{"recovery.lost_place_share <= 0.45", "first_picture_s.p99 <= 25"}
	if wholeRushes {
		bounds = []string{"recovery.lost_place_share <= 0.65", "first_picture_s.p99 <= 25", "dark_share_worst_10s <= 0.16"}
	}
	seen := nearlyMeetsItsLimits(t, rushOf(t, "everybody-reloads"), bounds...)
	knownbug.Open(t, "If every page is reloaded within seconds, many lose the full picture for a while, and some behind strict NATs have no picture for 15 s or more.", seen)
}
