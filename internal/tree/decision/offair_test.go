package decision

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/offair"
)

func TestAnOriginThatMissedAnEndAndItsReopeningLearnsOfBoth(t *testing.T) {
	ended := Set{}.WithEnd(10, true)
	if got := ended.OffAir(); !slices.Equal(got, offair.Stretches{{From: 10, To: unit.Never}}) {
		t.Errorf("while ended, it is off air for %v", got)
	}
	away := Set{}.Merge(ended.WithEnd(20, false).WithEnd(30, false).All()...)
	if got := away.OffAir(); !slices.Equal(got, offair.Stretches{{From: 10, To: 20}}) {
		t.Errorf("it was off air for %v", got)
	}
}

func TestAnOriginThatMissedSeveralEndsLearnsOfEach(t *testing.T) {
	away := Set{}.Merge(Set{}.WithEnd(10, true).WithEnd(20, false).WithEnd(30, true).WithEnd(40, false).WithEnd(50, true).All()...)
	if got := away.OffAir(); !slices.Equal(got, offair.Stretches{{From: 50, To: unit.Never}, {From: 30, To: 40}, {From: 10, To: 20}}) {
		t.Errorf("it was off air for %v", got)
	}
}

func TestAnEndStaysOffAirWhenAnOriginThatMissedItDecidesLater(t *testing.T) {
	here := Set{}.WithEndOn(7, 10, true)
	for name, c := range map[string]struct {
		there Set
		want  offair.Stretches
	}{
		"reopens":          {Set{}.WithEnd(20, false), offair.Stretches{{From: 10, To: 20, Clock: 7}}},
		"ends too":         {Set{}.WithEnd(20, true), offair.Stretches{{From: 20, To: unit.Never}, {From: 10, To: 20, Clock: 7}}},
		"ends and reopens": {Set{}.WithEnd(20, true).WithEnd(30, false), offair.Stretches{{From: 20, To: 30}, {From: 10, To: 20, Clock: 7}}},
		"has heard":        {here.WithEndOn(7, 15, false).WithEnd(20, true), offair.Stretches{{From: 20, To: unit.Never}, {From: 10, To: 15, Clock: 7}}},
	} {
		if got := here.Merge(c.there.All()...).KeepingEndOf(here, 40).OffAir(); !slices.Equal(got, c.want) {
			t.Errorf("if the other origin %s, the times off air are %v", name, got)
		}
	}
}

func TestAnEndThatOnlyASliceShowsStaysUndatedUntilItComes(t *testing.T) {
	shownAt := func(at unit.Instant) Decision { return Decision{EndShown, EndValue(true), Decided, at} }
	reopened := Set{}.WithEndOn(7, 2, true).WithEndOn(7, 4, false)
	there, here := reopened.WithEndOn(7, 10, true), reopened.Merge(shownAt(15))
	endedTwice := here.WithEndOn(8, 20, true)
	for name, c := range map[string]struct {
		set  Set
		want offair.Stretches
	}{
		"nothing follows":             {here, offair.Stretches{{From: 4, To: unit.Never}}},
		"it is ended again":           {endedTwice, offair.Stretches{{From: 4, To: 20}}},
		"it is reopened":              {here.WithEndOn(8, 20, false), offair.Stretches{{From: 4, To: 20}}},
		"a start reopens it":          {here.WithoutKnownEnd(20), offair.Stretches{{From: 4, To: 20}}},
		"it is ended and reopened":    {endedTwice.WithEndOn(8, 30, false), offair.Stretches{{From: 4, To: 20}}},
		"a version has been raised":   {Set{}.WithEndOn(7, 2, true).WithEndAbove(Date{Clock: 7, At: 4}, 3600, false).Merge(shownAt(3700)), offair.Stretches{{From: 4, To: unit.Never}}},
		"the end comes":               {here.Merge(there.All()...), nil},
		"it comes after a second end": {there.Merge(endedTwice.All()...).KeepingEndOf(there, 40), nil},
	} {
		if got := c.set.Undated(); !slices.Equal(got, c.want) {
			t.Errorf("if %s, the undated time is %v, want %v", name, got, c.want)
		}
	}
}

// The first page of a beacon has the newest end, and the record of the break before it comes on a later one.
func TestAnOriginThatWasOffSinceAnEndTakesNoLaterShowForOffAir(t *testing.T) {
	at := func(second time.Duration) unit.Instant { return unit.Instant(1e18).Add(second * time.Second) }
	here := Set{}.WithEndOn(7, at(10), true)
	for name, c := range map[string]struct {
		there Set
		over  unit.Instant
	}{
		"on the console":        {here.WithEndOn(7, at(20), false), at(20)},
		"with a flag":           {here.WithoutKnownEnd(at(20)), at(20)},
		"with a flag, twice":    {here.WithoutKnownEnd(at(20)).Merge(here.WithoutKnownEnd(at(50)).All()...), at(20)},
		"after a second ending": {Set{}.WithEndOn(7, at(15), true).WithEndOn(7, at(20), false), at(15)},
	} {
		there := c.there.WithEndOn(7, at(90), true)
		got := here.Merge(there.Get(End)).KeepingEndOf(here, at(100)).Merge(there.All()...)
		logged := slices.DeleteFunc(slices.Clone(got.All()), func(d Decision) bool { return d.Basis != Decided })
		if off := WholeLog(logged).OffAir(); off[len(off)-1].From != at(10) || off[len(off)-1].To != c.over {
			t.Errorf("if it was reopened %s, the times off air are %v", name, off)
		}
	}
}

func TestABreakEndsAtTheFirstOfTwoReopenings(t *testing.T) {
	at := func(second time.Duration) unit.Instant { return unit.Instant(1e18).Add(second * time.Second) }
	ended := Set{}.WithEndOn(7, at(10), true)
	sets := []Set{ended.WithEndOn(7, at(20), false), ended.WithEndOn(7, at(40), false)}
	for turn := range 4 {
		hears := &sets[turn%2]
		*hears = hears.Merge(sets[1-turn%2].All()...).KeepingEndOf(*hears, at(50))
	}
	if off := sets[1].OffAir(); len(off) != 1 || off[0].From != at(10) || off[0].To != at(20) || !slices.Equal(sets[0].All(), sets[1].All()) {
		t.Errorf("the origins have %v and %v", sets[0].OffAir(), off)
	}
}
