package registrar

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// Recovery may miss two keepers, because a revocation is on three hosts. An end or a new secret can be on one.

// AwaitLastWord is for an origin that was restored at the given time. It returns once it has read each keeper that may have such a decision,
// or more that have been on ever since the lost disk's last checkpoint than it has left unread. It reports false if ctx ends first.
func (r *Registrar) AwaitLastWord(ctx context.Context, restored time.Time) bool {
	for r.mayHaveOldDisk() && task.Sleep(ctx, r.Tick/100) {
	}
	var mu sync.Mutex
	read := map[identity.Key]bool{}
	for ok := ctx.Err() == nil; ok; ok = task.Sleep(ctx, r.Tick/3) {
		since := r.lastCheckpointBefore(restored)
		keepers := r.keepersSince(r.Now() - since)
		hasStayed := func(ctx context.Context, k *placement.Keeper) bool {
			err := r.Gossip.Exchange(ctx, rpc.To(k))
			for errors.Is(err, rpc.ErrBusy) && task.Sleep(ctx, r.Tick/30) { // or the next round would wait for those that are off
				err = r.Gossip.Exchange(ctx, rpc.To(k))
			}
			answered := err == nil
			mu.Lock()
			read[k.Key] = read[k.Key] || answered
			mu.Unlock()
			return answered && r.hasGossipedSince(ctx, rpc.To(k), since)
		}
		enough := func(stayed, _ []*placement.Keeper) bool {
			mu.Lock()
			defer mu.Unlock()
			unread := placement.Only(keepers, func(k *placement.Keeper) bool { return !read[k.Key] })
			return len(unread) == 0 || placement.CountHosts(stayed, placement.Quorum) > placement.CountHosts(unread, placement.Quorum-1)
		}
		if enough(r.callUntil(ctx, keepers, hasStayed, enough), nil) {
			return true
		}
	}
	return false
}

// KnewPeers reports whether the disk knew a keeper or another origin at the start.
func (r *Registrar) KnewPeers() bool { return len(r.diskCheck.Keepers) > 0 || r.partner.earlier }

// AwaitEarlierKeeper returns once the origin has read a keeper that its disk knew at the start, and that was one before a time, unless that is zero.
// It reports false if ctx ends first.
func (r *Registrar) AwaitEarlierKeeper(ctx context.Context, before time.Time) bool {
	for ok := true; ok; ok = task.Sleep(ctx, min(r.Tick/100+r.Now()/20, r.Tick/6)) {
		earlier := placement.Only(r.lastHeard(), func(k *placement.Keeper) bool { return slices.Contains(r.diskCheck.Keepers, k.Key) })
		if !before.IsZero() {
			earlier = r.keepersAt(earlier, r.nodeTime(catalogue.Nanos(before)))
		}
		if slices.ContainsFunc(earlier, r.diskCheck.hasReadEarlier) {
			return true
		}
		if r.caughtUpInTerm() { // until then catchUp asks them all
			back := placement.Only(earlier, func(k *placement.Keeper) bool { return k.Silence < r.Now() })
			r.exchangeWith(ctx, task.Sample(r.Env, back, 1))
		}
	}
	return false
}

// AwaitKeeperOlderThan returns once the origin has read a keeper that had been one for that long when it was called. It reports false if ctx ends first.
func (r *Registrar) AwaitKeeperOlderThan(ctx context.Context, age time.Duration) bool {
	since := r.Now() - age
	reads := func(ctx context.Context, k *placement.Keeper) bool { return r.Gossip.Exchange(ctx, rpc.To(k)) == nil }
	for ok := true; ok; ok = task.Sleep(ctx, r.Tick/3) {
		earlier := r.keepersAt(r.lastHeard(), since)
		if len(r.callUntil(ctx, earlier[:min(len(earlier), exchangesAtOnce)], reads, func(read, _ []*placement.Keeper) bool { return len(read) > 0 })) > 0 {
			return true
		}
	}
	return false
}

// lastCheckpointBefore returns the node time of the last checkpoint of the runs that began before a time, other than this one.
func (r *Registrar) lastCheckpointBefore(t time.Time) time.Duration {
	var last int64
	own := r.checkpointer.runID()
	for _, c := range r.Checkpoints.All() {
		if c.Run != own && c.From < catalogue.Nanos(t) {
			last = max(last, c.To)
		}
	}
	return min(r.nodeTime(last), 0)
}
