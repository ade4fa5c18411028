package registrar

import (
	"context"
	"errors"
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
