package census

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/net/wire"
	"umbra/lab/knownbug"
)

// Three viewers leave the small picture just after a second has begun. Then three others, whose clocks lag, turn to it.
func TestTheCountsSayHowManyMayBeUnderTheWrongPicture(t *testing.T) {
	const each, changeAfter = 3, 100 * time.Millisecond
	full, small := new(Total), new(Total)
	for _, tree := range []*Total{full, small} {
		tree.Receive(start, new(Link), &wire.Count{Tallies: []wire.Tally{{Second: secondOf(start) - 1, People: wire.People{Watching: each}}}})
	}
	for _, lag := range []time.Duration{0, 300 * time.Millisecond} {
		var person Person
		person.Take(start.Add(-time.Second), start.Add(-time.Second))
		for passed := time.Duration(0); passed < time.Second; passed += 50 * time.Millisecond {
			now, tree := start.Add(passed), full
			if (passed < changeAfter) == (lag == 0) {
				tree = small
			}
			takes := person.Take(now, now.Add(-lag))
			if takes {
				tree.Receive(now, new(Link), &wire.Count{Tallies: []wire.Tally{{Second: secondOf(now.Add(-lag)), People: wire.People{Watching: each}}}})
			}
		}
	}
	shown := Read(start.Add(4*time.Second), full, small)
	if shown.everybody() != 2*each {
		t.Fatalf("%d people are shown as %+v", 2*each, shown)
	}
	if shown.Small-shown.Changing != each || shown.Watching+shown.Changing != each {
		t.Errorf("%d had each picture at nearly every moment, and the origin shows %+v", each, shown)
	}
}

// In each second, three who are about to leave the small picture are counted there, and so are three who have just taken their places.
func TestTheMarginCoversAnExchangeThatGoesOn(t *testing.T) {
	const each = 3
	full, small := new(Total), new(Total)
	for i := range uint32(2) {
		small.Receive(start, new(Link), &wire.Count{Tallies: []wire.Tally{{Second: secondOf(start) - i, People: wire.People{Watching: 2 * each}}}})
	}
	var seen error
	if shown := Read(start.Add(4*time.Second), full, small); shown.Small-shown.Changing > each {
		seen = fmt.Errorf("%d had the small picture at any moment, and the origin shows %+v", each, shown)
	}
	knownbug.Open(t, "If people change picture in both directions for seconds on end, a count can be off by a few more than the console's margin.", seen)
}

func TestOnePeerCannotMakeUpAnAudience(t *testing.T) {
	const claimed = 1_000_000
	total := new(Total)
	total.Receive(start, new(Link), &wire.Count{Tallies: []wire.Tally{{Second: secondOf(start), People: wire.People{Watching: claimed}}}})
	var seen error
	if shown := Read(start.Add(time.Second), total, nil); shown.Watching == claimed {
		seen = fmt.Errorf("on the word of one child, the origin shows %d watching", shown.Watching)
	}
	knownbug.Open(t, "One changed program can skew the console's audience and the event's report.", seen)
}

// One branch's counts are lost in the very second in which as many people join another.
func TestPeopleWhoseCountsAreLostWhileOthersJoinAreUnheard(t *testing.T) {
	const stay, cutOff, join, failsAt = 30, 6, 6, 10
	total, healthy, failing := new(Total), new(Link), new(Link)
	var lacking int
	for i := range failsAt + 3 {
		now := start.Add(time.Duration(i) * time.Second)
		report := func(child *Link, watching uint32) {
			total.Receive(now, child, &wire.Count{Tallies: []wire.Tally{{Second: secondOf(now), People: wire.People{Watching: watching}}}})
		}
		total.Settle(now, true)
		audience := stay + cutOff
		if i < failsAt {
			report(healthy, stay)
			report(failing, cutOff)
		} else {
			report(healthy, stay+join)
			audience += join
		}
		shown := Read(now, total, nil)
		if lacking = audience - int(shown.Watching+shown.Unheard); lacking < 0 || lacking > cutOff || lacking > 0 && i < failsAt {
			t.Fatalf("after %d s, %d people are shown as %+v", i, audience, shown)
		}
	}
	var seen error
	if lacking > 0 {
		seen = fmt.Errorf("%d people are neither counted nor unheard", lacking)
	}
	knownbug.Open(t, "If lines fail while the audience grows, the console can lack more people for a few seconds than it calls unheard.", seen)
}
