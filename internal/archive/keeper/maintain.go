package keeper

import (
	"context"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

const (
	// maxJobs shelves are copied or handed over at once.
	maxJobs = 4
	// surveyRestFactor is the rest after a survey, as a multiple of its length.
	surveyRestFactor = 200
	// A keeper that wants to hand over, and has heard nobody in lonelyTicks since its start, says that it is stuck.
	lonelyTicks = 4
)

// repairer keeps the keeper's shelves on enough hosts. It adds copies elsewhere, repairs
// damaged ones here, and hands over those that must go.
type repairer struct{ *Keeper }

// listed reports whether this keeper has a shelf's entry.
func (k *Keeper) listed(id store.ID) bool {
	listed, _ := k.Catalogue.Lists(id.Short())
	return listed
}

// withQueue calls change with the repair queue locked.
func (k *Keeper) withQueue(change func(*placement.RepairQueue)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	change(&k.queue)
}

// added counts the first holders of a new entry's shelves, whose records are still on their way.
func (k *Keeper) added(e *catalogue.Entry) {
	if e.Telescope == catalogue.Stream {
		k.waiting.markListed(e.Files[0].Name)
	}
	for _, s := range e.Shelves {
		for _, h := range s.Holders {
			if h.Key != k.Self && k.store.Size(s.ID) > 0 {
				k.Hint(h.Key, s.ID)
			}
		}
	}
}

// maintain surveys the shelves again and again, and runs the jobs that they need.
func (k *repairer) maintain(ctx context.Context) {
	workers := task.NewGroup(ctx)
	defer workers.Wait()
	slots := make(chan struct{}, maxJobs)
	for ctx.Err() == nil {
		if k.store.Sweep(resumeTime); k.store.Overfull() {
			k.store.Sweep(crowdedTime) // a stalled upload is no reason to stay over the pledge
		}
		k.guard.Sweep()
		k.forgetUploaders()
		started := task.Now(ctx)
		jobs := k.survey()
		rest := max(k.Ticks(1)/3, surveyRestFactor*min(task.Since(ctx, started), k.Ticks(1)/20))
		// Jobs that have not begun by the next survey are dropped, and that survey decides again.
		round, cancel := task.WithTimeout(ctx, rest)
		for _, j := range jobs {
			if !task.Send(round, slots, struct{}{}) {
				break
			}
			workers.Go(func() {
				defer func() { <-slots }()
				k.work(ctx, j)
			})
		}
		task.Done(round)
		cancel()
		if k.pledge.Retiring.Load() {
			k.store.Sweep(0)
		}
		k.finishRetiring(ctx)
	}
}

func (k *repairer) work(ctx context.Context, j placement.RepairJob) {
	var wanted, done bool
	if k.withQueue(func(a *placement.RepairQueue) { wanted = a.Begin(j) }); !wanted {
		return
	}
	switch j.Kind {
	case placement.RepairDamaged:
		done = k.repairDamaged(ctx, j.ID)
	case placement.AddCopies:
		done = k.repair(ctx, j)
	case placement.HandOver:
		done = k.handOver(ctx, j.ID, false)
		k.stuck.Store(!done)
	case placement.DropSurplus:
		done = k.dropSurplus(ctx, j.ID)
	case placement.MakeRoom:
		done = k.makeRoom(ctx, j.ID)
	case placement.ReplaceHalf:
		done = k.replaceHalf(ctx, j.ID)
	case placement.Restore:
		done = k.restore(ctx, j.ID)
	case placement.Forget:
		done = k.forget(ctx, j.ID)
	case placement.Evict:
		done = k.handOver(ctx, j.ID, false)
	}
	now, pace := k.Now(), k.pace()
	k.withQueue(func(a *placement.RepairQueue) { a.End(now, pace, j.ID, done) })
}

// excess is the bytes that must go, because the keeper is retiring, its pledge
// has shrunk, or the catalogue needs their room.
func (k *repairer) excess() int64 {
	if k.pledge.Retiring.Load() {
		return 1 << 62
	}
	return k.headroom()/2 - k.room()
}

// released reports whether the owner wants disk back. Nothing but a lower pledge can make the room negative.
func (k *Keeper) released() bool {
	return k.pledge.Retiring.Load() || k.shrinking.Load() || k.room() < 0
}

func (k *repairer) pace() placement.RepairPace {
	sound, _ := k.store.Count()
	return placement.RepairPace{
		Tick: k.Ticks(1), Base: k.Tick, Settle: k.Ticks(membership.SettleTicks), Publish: k.Ticks(membership.PublishTicks(sound)), Keepers: k.Roster.Len(),
	}
}

// survey returns the jobs that are due.
func (k *repairer) survey() (jobs []placement.RepairJob) {
	// A keeper with no room for the catalogue's news cannot sync, and must still hand over.
	if !k.Freshness.Synced() && (k.excess() <= 0 || k.Gossip.Observed() == nil) {
		if !k.emptied() { // otherwise finishRetiring decides
			k.stuck.Store(k.excess() > 0 && k.Now() > lonelyTicks*k.Tick)
		}
		return nil
	}
	now, input := k.Now(), k.repairInput()
	if input.Excess <= 0 {
		k.stuck.Store(false)
	}
	k.shrinking.Store(input.Released && k.excess() > 0)
	needs, pace := input.Needs(), k.pace()
	k.unlisted.Store(int64(input.Unlisted()))
	k.withQueue(func(a *placement.RepairQueue) { jobs = a.Due(now, pace, needs) })
	return jobs
}

// repairInput gathers what is known of every shelf on this disk.
func (k *repairer) repairInput() placement.RepairInput {
	held := k.store.Held()
	input := placement.RepairInput{Self: k.Self, Files: k.Policy(false), Chunks: k.Policy(true), Damaged: k.store.Damaged(), Sound: make([]placement.HeldShelf, len(held))}
	last := archived.LastHeads(k.Checkpoints.All())
	input.Final = last != nil && !last.Ahead(k.Catalogue.Heads()) // before the shelves are looked up
	wholes := make([]catalogue.Shelf, len(held))
	var listedBytes int64
	waiting := map[store.ID]bool{}
	for _, c := range k.waiting.all() {
		waiting[c.Shelf] = true
	}
	for i, id := range held {
		s := &input.Sound[i]
		s.ID, s.Bytes, s.Unacknowledged, s.Waiting = id, k.store.Size(id), k.guard.Unacknowledged(id), waiting[id]
		wholes[i] = catalogue.Shelf{ID: id, Size: s.Bytes}
		if h, ok := k.guard.Half(id); ok {
			s.IsHalf, wholes[i] = true, catalogue.Shelf{ID: h.Whole, Size: h.WholeSize}
		}
		if s.Listed, s.Stream = k.Catalogue.Lists(wholes[i].ID.Short()); s.Listed {
			listedBytes += s.Bytes
		}
	}
	k.listedBytes.Store(listedBytes)
	var known []placement.Shelf
	input.Present, known = k.locate(wholes...)
	for i := range known {
		input.Sound[i].Whole = known[i]
	}
	leaving := k.store.Leaving() // first, so that a deletion which ends meanwhile costs no other shelf its place
	input.Excess, input.Released = k.excess()-leaving, k.released()
	return input
}
