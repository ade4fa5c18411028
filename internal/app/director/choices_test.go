package director

import (
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

func TestATelescopeStaysChosenUntilTheOperatorCutsAway(t *testing.T) {
	var set decision.Set
	steps := []struct {
		key        decision.Key
		telescope  string
		east, west Standing
	}{
		{decision.Rate, "", Chosen, Chosen},
		{onAirKey, "East", Chosen, InReserve},
		{onAirKey, "West", Chosen, Chosen},
		{cutKey, "west", PassedOver, Chosen},
		{cutKey, "", PassedOver, PassedOver},
		{onAirKey, "East", Chosen, PassedOver},
		{onAirKey, "", Chosen, PassedOver},
	}
	for i, s := range steps {
		set = set.Merge(set.Next(unit.Instant(10*i), s.key, s.telescope))
		set = set.Merge(newChoices(set)...)
	}
	choices := ChoicesAmong(append(set.All(), set.All()...)) // the log repeats the set
	for i, s := range steps {
		at := unit.Instant(10*i + 5)
		if east, west := choices.StandingOf("East", at), choices.StandingOf("West", at); east != s.east || west != s.west {
			t.Errorf("after step %d, East has the standing %d and West %d", i, east, west)
		}
	}
	if again := newChoices(set); again != nil {
		t.Errorf("it notes %v again", again)
	}
}

func TestACutHasItsOwnDateThoughTheClockWasSetBack(t *testing.T) {
	var set decision.Set
	for _, c := range []struct {
		now       unit.Instant
		telescope string
	}{{10, "east"}, {3600, "east"}, {50, "west"}} {
		set = set.Merge(dated(set.Next(c.now, cutKey, c.telescope), 7, c.now)...)
		set = set.Merge(newChoices(set)...)
	}
	choices := ChoicesAmong(set.All())
	if before, after := choices.StandingOf("west", 40), choices.StandingOf("west", 60); before != PassedOver || after != Chosen {
		t.Errorf("west has the standing %d before the cut, and %d after it", before, after)
	}
}
