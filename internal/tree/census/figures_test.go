package census

import (
	"testing"
	"time"

	"umbra/internal/net/wire"
)

func TestPeopleWhoseCountsStopComingAreUnheardForAWhile(t *testing.T) {
	const all, left, quietFrom = 38, 32, 10
	total, child := new(Total), new(Link)
	for i := range 30 {
		now, people := start.Add(time.Duration(i)*time.Second), wire.People{Watching: all}
		if i >= quietFrom {
			people.Watching = left
		}
		total.Settle(now, true)
		total.Receive(now, child, &wire.Count{Tallies: []wire.Tally{{Second: secondOf(now), People: people}}})
		shown, want := Read(now, total, nil), uint32(all)
		if i >= quietFrom+14 {
			want = left
		}
		if shown.Watching+shown.Unheard != want {
			t.Errorf("after %d s, %d are watching and %d unheard", i, shown.Watching, shown.Unheard)
		}
	}
}

// Each tree closes a second in a round of its own, so for a moment one has closed it and the other has not.
func TestPeopleWhoChangeTreesAreNeverUnheard(t *testing.T) {
	const all, changeAt = 40, 12
	trees, children := []*Total{{}, {}}, []*Link{{}, {}}
	for i := range 40 {
		now := start.Add(time.Duration(i) * time.Second)
		for number, total := range trees {
			total.Settle(now, true)
			if unheard := Read(now, trees[0], trees[1]).Unheard; unheard != 0 {
				t.Errorf("after %d s and the round of tree %d, %d are unheard", i, number, unheard)
			}
		}
		in := i / changeAt % 2
		trees[in].Receive(now, children[in], &wire.Count{Tallies: []wire.Tally{{Second: secondOf(now), People: wire.People{Watching: all}}}})
	}
}

// counted returns a tree that has had these counts, one for each second from the start.
func counted(seconds ...wire.People) *Total {
	tree := new(Total)
	for i, people := range seconds {
		now := start.Add(time.Duration(i) * time.Second)
		tree.Receive(now, new(Link), &wire.Count{Tallies: []wire.Tally{{Second: secondOf(now), People: people}}})
	}
	return tree
}

func TestPeopleWhoLeaveTheQueueCountOnce(t *testing.T) {
	full := counted(wire.People{Watching: 15}, wire.People{Watching: 15})
	small := counted(wire.People{Watching: 10, Queued: 10}, wire.People{Watching: 20})
	for after := time.Second; after < 5800*time.Millisecond; after += 100 * time.Millisecond {
		shown := Read(start.Add(after), full, small)
		age := after
		if shown.Queued == 0 {
			age -= time.Second
		}
		if shown.everybody() != 35 || shown.Unheard != 0 || shown.Age != age {
			t.Errorf("after %v, 35 people are shown as %+v", after, shown)
		}
	}
}

// Twenty of the queue get the small picture in a second in which the counts of ten who have the full one are lost.
func TestPeopleWhoseCountsAreLostAsTheQueueMovesAreUnheard(t *testing.T) {
	const onFull = 30
	full := counted(wire.People{Watching: onFull}, wire.People{Watching: onFull - 10})
	small := counted(wire.People{Watching: 50, Queued: 20}, wire.People{Watching: 70})
	for _, after := range []time.Duration{4 * time.Second, 5 * time.Second} {
		if shown := Read(start.Add(after), full, small); shown.Watching+shown.Unheard != onFull {
			t.Errorf("%d had the full picture throughout, and after %v the origin shows %+v", onFull, after, shown)
		}
	}
}
