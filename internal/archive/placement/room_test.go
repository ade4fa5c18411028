package placement

import "testing"

func TestRepairUsesTheLastRoomOnlyForAQuorum(t *testing.T) {
	for holders, want := range map[int]int{1: 2, 2: 1, 3: 0, 4: 0} {
		all, _, _ := village(0)
		for _, k := range all {
			k.Free, k.Uptime = lastRoom(k), 0
		}
		if plan := files.Plan(Shelf{Size: 1e6, Holders: all[:holders:holders]}, files.Takers(all), chooseFirst); len(plan.Wholes) != want {
			t.Errorf("a shelf on %d hosts gets %d more copies, not %d", holders, len(plan.Wholes), want)
		}
	}
}

func TestOneHolderMakesRoomOnlyWhileRoomIsShort(t *testing.T) {
	for _, c := range []struct{ holders, withRoom, want int }{{4, 2, 1}, {5, 0, 1}, {3, 0, 0}, {4, 3, 0}} {
		all, _, _ := village(0)
		for _, k := range all[5:][:c.withRoom] {
			k.Free = lastRoom(k) + 1
		}
		making := 0
		for _, self := range all[:c.holders] {
			held := HeldShelf{Bytes: 1e6, Listed: true, Whole: Shelf{Size: 1e6, Holders: all[:c.holders:c.holders]}}
			for _, need := range (RepairInput{Self: self.Key, Present: all, Files: files, Sound: []HeldShelf{held}}).Needs() {
				if need.Kind == MakeRoom {
					making++
				}
			}
		}
		if making != c.want {
			t.Errorf("%+v: %d holders make room", c, making)
		}
	}
}
