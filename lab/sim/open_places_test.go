package sim

import (
	"os"
	"testing"

	"umbra/lab/check"
	"umbra/lab/invariant"
	"umbra/lab/knownbug"
	"umbra/lab/report"
	"umbra/lab/scenario"
)

func linesWithSmall(schedule uint64) *scenario.Scenario {
	return scenario.WithSmall(scenario.RandomLines(schedule))
}

func TestTheOriginIsNotOverbookedBesideTheSmallPicture(t *testing.T) {
	seen := firstShowing(t, linesWithSmall, 900176, 200, breachOf(invariant.Overbooked))
	knownbug.Open(t, "Under faults, an origin or a relay can in rare cases take one viewer more than its upload feeds.", seen)
}

func TestNoChildIsSentAwayBesideAFreeSlot(t *testing.T) {
	seen := firstShowing(t, linesWithSmall, 910666, 200, breachOf(invariant.SentAway), check.LostToJoiner)
	knownbug.Open(t, "After a failure, a viewer can in rare cases have to give up its place though a slot is free elsewhere.", seen)
}

func TestAViewerDrawsOnSeveralPeersOnlyForAMove(t *testing.T) {
	if seen := firstShowing(t, linesWithSmall, 76, 20, breachOf(check.TreeMisreported), openUnderRandomFaults...); seen != nil {
		t.Error(seen)
	}
}

func TestAViewerThatIsFedTwiceNamesBothPeers(t *testing.T) {
	if os.Getenv("UMBRA_LARGE_TESTS") == "" {
		t.Skip("SKIPPED: it bets on one schedule; set UMBRA_LARGE_TESTS=1")
	}
	seen := showing(t, play(t, linesWithSmall(9100814), Options{Workers: 1}), breachOf(check.TreeMisreported), nil)
	knownbug.Open(t, "In rare cases a viewer's status names one parent while half of its stream comes from another peer.", seen)
}

func TestEveryoneIsBackSoonAfterASmallOriginWasThrottled(t *testing.T) {
	seen := firstShowing(t, scenario.Random, 87, 200, breachOf(NotBack))
	knownbug.Open(t, "After a small origin's line has sagged, joiners can wait for over 15 s beside free slots while the tree catches up.", seen)
}

// openInLargeCrowds are the violations that are known issues in a crowd of thousands that is short of room.
var openInLargeCrowds = []string{check.LostToJoiner, invariant.SentAway}

// firstShowingAtSize is firstShowing for a scenario that is too large for every run of the tests, or to be played on several seeds at once.
func firstShowingAtSize(t *testing.T, s *scenario.Scenario, find func(*report.Report) any) error {
	const seeds = 10
	if os.Getenv("UMBRA_LARGE_TESTS") == "" {
		t.Skip("SKIPPED: each seed takes a minute or more of one core; set UMBRA_LARGE_TESTS=1")
	}
	skipUnderRace(t)
	for s.Seed = 1; s.Seed <= seeds; s.Seed++ {
		if seen := showing(t, play(t, s, Options{Workers: 2}), find, openInLargeCrowds); seen != nil {
			return seen
		}
	}
	return nil
}

func TestTheQueueIsCountedInARush(t *testing.T) {
	s := load(t, "big-server-lost")
	s.Faults, s.MeasureFrom, s.Duration = nil, 10, 29
	seen := firstShowingAtSize(t, s, wrongCountOfPeople)
	if seen != nil {
		t.Error(seen)
	}
}

func TestNoViewerInACrowdLosesToAJoiner(t *testing.T) {
	s := linesWithSmall(910666)
	err := s.Scale(25)
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Open(t, "In a crowd of thousands that stays short of room, a few viewers can lose seconds while joiners are let in.", firstShowingAtSize(t, s, breachOf(check.LostToJoiner)))
}

func TestTheQueueIsCountedWhenTheLinksServersFail(t *testing.T) {
	seen := firstShowingAtSize(t, load(t, "link-servers-lost"), wrongCountOfPeople)
	if seen != nil {
		t.Error(seen)
	}
}
