package census

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/net/wire"
	"umbra/lab/knownbug"
)

// Twenty of the queue get the small picture in a second in which the counts of ten who have the full one are lost.
// The twenty are then in two figures, so the ten are not missed.
func TestPeopleWhoseCountsAreLostAsTheQueueMovesAreUnheard(t *testing.T) {
	const onFull = 30
	full, small := new(Total), new(Total)
	count := func(tree *Total, second uint32, people wire.People) {
		tally := wire.Tally{Second: secondOf(start) + second, People: people}
		tree.Receive(start.Add(time.Second), new(Link), &wire.Count{Tallies: []wire.Tally{tally}})
	}
	count(full, 0, wire.People{Watching: onFull})
	count(small, 0, wire.People{Watching: 50, Queued: 20})
	count(full, 1, wire.People{Watching: onFull - 10})
	count(small, 1, wire.People{Watching: 70})

	now := start.Add(4 * time.Second)
	shown := PeopleOf(now, full, small)
	unheard := Unheard(now, everybody(shown[0])+everybody(shown[1]), full, small)
	var seen error
	if shown[0].Watching+unheard < onFull {
		seen = fmt.Errorf("%d had the full picture throughout, and the origin shows %d, with %d unheard", onFull, shown[0].Watching, unheard)
	}
	knownbug.Open(t, "With the small picture on, the console can miscount people for some seconds after a fault, or while many join or change picture.", seen)
}
