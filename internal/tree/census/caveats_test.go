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
		shown, want := total.People(now), uint32(all)
		if i >= quietFrom+14 {
			want = left
		}
		if unheard := total.Caveats(now, *shown).Unheard; shown.Watching+unheard != want {
			t.Errorf("after %d s, %d are watching and %d unheard", i, shown.Watching, unheard)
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
			if unheard := Unheard(now, all, trees...); unheard != 0 {
				t.Errorf("after %d s and the round of tree %d, %d are unheard", i, number, unheard)
			}
		}
		in := i / changeAt % 2
		trees[in].Receive(now, children[in], &wire.Count{Tallies: []wire.Tally{{Second: secondOf(now), People: wire.People{Watching: all}}}})
	}
}
