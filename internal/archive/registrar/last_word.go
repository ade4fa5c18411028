package registrar

import (
	"context"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
)

// Recovery may miss two keepers, because a revocation is on three hosts. An end or a new secret can be on one.

// AwaitLastWord returns once an origin whose disk was lost has read each keeper that may have such a decision, or one that has been
// on ever since the last checkpoint, and so has heard from the others. It reports false if ctx ends first.
func (r *Registrar) AwaitLastWord(ctx context.Context) bool {
	read := map[identity.Key]bool{}
	for r.mayHaveOldDisk() && task.Sleep(ctx, r.Tick/100) {
	}
	for ok := ctx.Err() == nil; ok; ok = task.Sleep(ctx, r.Tick/3) {
		present, _ := r.View(nil)
		if stayed := r.stayedSince(ctx, present, r.earlierRunsEnd()); len(stayed) > 0 && r.Gossip.Exchange(ctx, rpc.To(stayed[0])) == nil {
			return true
		}
		if r.readSome(ctx, read); len(r.unreadKeepers(read)) == 0 {
			return true
		}
	}
	return false
}

// earlierRunsEnd returns the node time of the last checkpoint before this run.
func (r *Registrar) earlierRunsEnd() time.Duration {
	var last int64
	own := r.checkpointer.runID()
	for _, c := range r.Checkpoints.All() {
		if c.Run != own {
			last = max(last, c.To)
		}
	}
	return min(r.nodeTime(last), 0)
}
