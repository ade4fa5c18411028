package placement

import (
	"testing"
)

func TestManyCrowdedHoldersOfAPopularShelfShedAtOnce(t *testing.T) {
	policy := Policy{Absent: 12 * tick, Copies: FileCopies}
	for holders, want := range map[int]int{5: 0, 8: 1, 40: 30} {
		all := keepers(holders)
		for _, k := range all {
			k.Free = 0
		}
		shedding := 0
		for _, self := range all {
			scene := RepairInput{Self: self.Key, Present: all, Files: policy, Sound: []HeldShelf{{Bytes: 1, Listed: true, Whole: Shelf{Holders: all}}}}
			if needs := scene.Needs(); len(needs) == 1 && needs[0].Kind == DropSurplus {
				shedding++
			}
		}
		if shedding != want {
			t.Errorf("%d of %d holders shed, not %d", shedding, holders, want)
		}
	}
}

func TestWhatAShelfWithNoEntryNeeds(t *testing.T) {
	for _, c := range []struct {
		unacknowledged bool
		excess         int64
		want           RepairKind
	}{{true, 0, Forget}, {true, 1, Evict}, {false, 0, Forget}, {false, 1, HandOver}} {
		var got RepairKind
		for _, need := range (RepairInput{Excess: c.excess, Sound: []HeldShelf{{Bytes: 1, Unacknowledged: c.unacknowledged}}}).Needs() {
			got = need.Kind
		}
		if got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
