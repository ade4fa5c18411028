package census

import (
	"fmt"
	"math/rand/v2"
	"slices"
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

// People change picture in both directions for seconds on end, and each one's clock lags by another amount.
func TestTheMarginCoversAnExchangeThatGoesOn(t *testing.T) {
	const people, step = 24, 50 * time.Millisecond
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var persons [people]Person
		isSmall := slices.Repeat([]bool{true, false}, people/2)
		full, small := new(Total), new(Total)
		for passed := time.Duration(0); passed < 15*time.Second; passed += step {
			now := start.Add(passed)
			one, other := random.IntN(people), random.IntN(people)
			isSmall[one], isSmall[other] = isSmall[other], isSmall[one]
			for i := range persons {
				origin := now.Add(-time.Duration(i) * 25 * time.Millisecond)
				if !persons[i].Take(now, origin) {
					continue
				}
				tree, tally := full, wire.Tally{Second: secondOf(origin), People: wire.People{Watching: 1}}
				if isSmall[i] {
					tree = small
				}
				if persons[i].ComesToSmall(isSmall[i]) {
					tally.Came = 1
				}
				tree.Receive(now, new(Link), &wire.Count{Tallies: []wire.Tally{tally}})
			}
			if shown := Read(now, full, small); passed > 8*time.Second && (shown.Small > people/2+shown.Changing || shown.Small+shown.Changing < people/2) {
				t.Fatalf("seed %d: %d had the small picture at any moment, and the origin shows %+v", seed, people/2, shown)
			}
		}
	}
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
