package registrar

import (
	"context"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// A run whose disk is lost may have gone on after its last known checkpoint, and heard senders and stations of which no note tells.
// Only a peer that has been on ever since can say that it did not. Without one, a debt stands for those, and only the operator can give it up.

// seekForgottenDebts weighs them once the keepers have answered, and then gives such a peer a little longer.
func (r *Registrar) seekForgottenDebts(ctx context.Context) {
	for tries := 0; r.mayHaveForgottenDebts() && tries < recoveryTicks && task.Sleep(ctx, r.Tick); {
		if r.weighForgottenDebts(ctx) {
			tries++
		}
	}
}

// mayHaveForgottenDebts is false for a backup, whose empty disk is usually its first.
func (r *Registrar) mayHaveForgottenDebts() bool {
	return r.lostDisk && !r.beganAsBackup && !r.lossWatched.Load() && !r.Closed()
}

// weighForgottenDebts adds or settles that debt. It reports false if it is too soon to tell, or no run that the disk lacks is known.
func (r *Registrar) weighForgottenDebts(ctx context.Context) (weighed bool) {
	if !r.mayHaveForgottenDebts() || r.mayHaveOldDisk() || !r.hasLaterCheckpoint() {
		return false
	}
	var last int64
	own := r.checkpointer.runID()
	for _, c := range r.Checkpoints.All() {
		if c.Run != own {
			last = max(last, c.To)
		}
	}
	since := min(r.nodeTime(last), 0)
	other, _, inTouch := r.other()
	present, _ := r.View(nil)
	word := unknownDebtor
	if word.Run = uint64(own); inTouch && r.hasGossipedSince(ctx, other, since) || len(r.stayedSince(ctx, present, since)) > 0 {
		word.State = rpc.Settled
		defer r.lossWatched.Store(true)
	} else if ctx.Err() != nil {
		return false
	}
	r.debts.merge(never, []rpc.Debt{word})
	return true
}
