package placement

import (
	"testing"
	"time"

	"umbra/internal/archive/store"
)

var files = Policy{Absent: time.Minute, Copies: FileCopies}

// village is ten keepers that sleep and then five steady ones, with so many of their 20 GB free.
func village(free int64) (all, sleepers, steady []*Keeper) {
	all = crowd(15)
	for i, k := range all {
		if k.Quota, k.Free, k.Tenure = 20e9, free*1e9, 7*24*time.Hour; i >= 10 {
			k.Uptime = SteadyUptime
		}
	}
	return all, all[:10], all[10:]
}

func halvesOn(keepers ...*Keeper) (halves []Half) {
	for kind, k := range keepers {
		halves = append(halves, Half{k, store.HalfKind(kind)})
	}
	return halves
}

func TestCoverIsWholeUntilRoomIsShort(t *testing.T) {
	for name, c := range map[string]struct {
		free, size     int64
		steady, halved int // that have it already
		wholes, halves int
	}{
		"ample room":    {free: 15, size: 30e6, wholes: 1},
		"short of room": {free: 5, size: 30e6, halves: 3},
		"one is whole":  {free: 5, size: 30e6, steady: 1, halves: 2},
		"one is lost":   {free: 15, size: 30e6, halved: 2, halves: 1},
		"a small shelf": {free: 5, size: 1e6, wholes: 1},
		"covered":       {free: 5, size: 30e6, halved: 3},
	} {
		all, sleepers, steady := village(c.free)
		s := Shelf{Size: c.size, Holders: append(sleepers[:5:5], steady[:c.steady]...), Halves: halvesOn(steady[:c.halved]...)}
		if plan := files.Plan(s, files.Takers(all), chooseFirst); len(plan.Wholes) != c.wholes || len(plan.Halves) != c.halves {
			t.Errorf("%s: %d wholes and %d halves", name, len(plan.Wholes), len(plan.Halves))
		}
	}
}

func TestHalvesStandInForOneCopyAtMost(t *testing.T) {
	_, sleepers, steady := village(5)
	for halves, short := range []int{2, 2, 1, 1} {
		if v := files.Judge(sleepers[:3], halvesOn(steady[:halves]...)...); v.Short != short || v.Present != 3 {
			t.Errorf("with %d halves: %+v", halves, v)
		}
	}
	steady[1].Machine = steady[0].Machine
	if v := files.Judge(sleepers[:3], halvesOn(steady[:2]...)...); v.Short != 2 || v.Cover != 0 {
		t.Errorf("with two halves on one host: %+v", v)
	}
}

func TestMoreCopiesAreKeptUntilSomebodyIsSteady(t *testing.T) {
	for _, c := range []struct {
		uptime time.Duration
		free   int64
		more   int
	}{{time.Minute, 15, 0}, {2 * time.Hour, 15, 3}, {2 * time.Hour, 5, 0}} {
		_, sleepers, _ := village(c.free)
		for _, k := range sleepers {
			k.Uptime = c.uptime
		}
		if plan := files.Plan(Shelf{Size: 30e6, Holders: sleepers[:5]}, files.Takers(sleepers), chooseFirst); len(plan.Wholes) != c.more {
			t.Errorf("%+v: %d more", c, len(plan.Wholes))
		}
	}
}

func TestOnlyOneOfTwoTwinsGivesUpItsHalf(t *testing.T) {
	all, sleepers, steady := village(15)
	s := Shelf{Size: 30e6, Holders: sleepers[:4], Halves: []Half{{steady[0], store.Odd}, {steady[1], store.Odd}}}
	k, _ := files.NextToDrop(s, files.Takers(all), chooseFirst)
	if k != steady[0] && k != steady[1] {
		t.Fatal("neither does")
	}
	if k, _ = files.NextToDrop(s.Without(k.Key), files.Takers(all), chooseFirst); k != nil {
		t.Error("both do")
	}
}

func TestAComputerThatSleepsOrIsNewDoesNotStayOn(t *testing.T) {
	const day = 24 * time.Hour
	if !StaysOn(30*day, 30*day-time.Hour) || StaysOn(30*day, 20*day) || StaysOn(day/2, day/2) || StaysOn(0, 0) {
		t.Fail()
	}
}
