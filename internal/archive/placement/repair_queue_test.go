package placement

import (
	"net/netip"
	"testing"
	"time"

	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

const tick = 3 * time.Second

var pace = RepairPace{Tick: tick, Base: tick, Settle: 15 * tick, Publish: 2 * tick, Keepers: 15}

// keepers are veterans with room, each on a host of its own.
func keepers(count int) (all []*Keeper) {
	for i := range byte(count) {
		all = append(all, &Keeper{
			Key: identity.Key{i + 1}, Addr: netip.MustParseAddrPort("127.0.0.1:1"), Machine: Machine{i + 1},
			Open: true, Quota: 1 << 40, Free: 1 << 40, Tenure: 8 * time.Hour,
		})
	}
	return all
}

func needs(all, holders []*Keeper) []RepairNeed {
	policy := Policy{Absent: 12 * tick, Copies: FileCopies}
	return RepairInput{Self: all[0].Key, Present: Only(all, policy.Present), Files: policy, Sound: []HeldShelf{{Bytes: 1, Listed: true, Whole: Shelf{Holders: holders}}}}.Needs()
}

func TestWhatNeedsRepair(t *testing.T) {
	all := keepers(6)
	for _, k := range all[1:4] {
		k.Silence = time.Hour
	}
	if got := needs(all, all[:5]); got != nil {
		t.Errorf("with three holders asleep: %+v", got)
	}
	all[1].Open = false
	if got := needs(all, all[:5]); len(got) != 1 || got[0].Kind != AddCopies || got[0].Present != 2 {
		t.Errorf("with one of them gone: %+v", got)
	}
	all[5].Machine = all[4].Machine
	if got := needs(all, all[:5]); got != nil {
		t.Errorf("with room only on a holder's host: %+v", got)
	}
}

// firstDue surveys every second from a time on, and returns how long the need had to wait.
func firstDue(a *RepairQueue, from time.Duration, need RepairNeed) (time.Duration, RepairJob) {
	for now := from; ; now += time.Second {
		if jobs := a.Due(now, pace, []RepairNeed{need}); len(jobs) > 0 {
			return now - from, jobs[0]
		}
	}
}

func TestAShelfWithNoHostToSpareDoesNotWaitForGossip(t *testing.T) {
	for _, c := range []struct {
		present, rank int
		chunk         bool
		seconds       time.Duration
	}{
		{present: 1, seconds: 1},
		{present: 2, rank: 1, seconds: 4},
		{present: 2, chunk: true, seconds: 1},
		{present: 3, rank: 2, seconds: 7},
		{present: 3, chunk: true, seconds: 21},
		{present: 4, seconds: 15},
		{present: 4, rank: 3, seconds: 33},
	} {
		var a RepairQueue
		if c.chunk {
			a.Stored(0, store.ID{})
		}
		if waited, _ := firstDue(&a, 0, RepairNeed{Kind: AddCopies, Present: c.present, Rank: c.rank}); waited != c.seconds*time.Second {
			t.Errorf("%+v waited %v", c, waited)
		}
	}
}

func TestRetriesSlowDownUntilTheShelfGetsScarcer(t *testing.T) {
	var a RepairQueue
	need := RepairNeed{Kind: AddCopies, Present: 4}
	now, job := firstDue(&a, 0, need)
	for _, ticks := range []time.Duration{1, 2, 4, 8, 8} {
		if !a.Begin(job) || a.Begin(job) || a.Stage(job.ID) != Polling || a.Due(now, pace, []RepairNeed{need}) != nil {
			t.Fatal("a repair must begin exactly once, by calling the roll")
		}
		a.End(now, pace, job.ID, false)
		var waited time.Duration
		if waited, job = firstDue(&a, now, need); waited != ticks*tick {
			t.Fatalf("waited %v, not %d ticks", waited, ticks)
		}
		now += waited
	}
	if !job.Overdue {
		t.Error("it would yield for ever to a holder that only says that it is copying")
	}
	a.Begin(job)
	a.End(now, pace, job.ID, false)
	need.Present = 2
	if waited, _ := firstDue(&a, now, need); waited != 0 {
		t.Errorf("waited %v after the shelf lost two hosts", waited)
	}
	if a.Due(now+1, pace, nil); len(a.tasks) != 0 {
		t.Error("a need that has passed is remembered")
	}
}

func TestOfTwoThatAskAtOnceExactlyOneGoesOn(t *testing.T) {
	a, b := identity.Key{1}, identity.Key{2}
	if Yields(a, b, Polling) == Yields(b, a, Polling) || !Yields(a, b, Copying) || Yields(b, a, Idle) {
		t.Fail()
	}
}
