package registrar

import (
	"context"
	"errors"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// An origin may have heard a sender or a station of which no peer was told: a keeper that was cut off looks like one that saw the origin fail.
// So whenever an origin's disk is known to be lost or old, a debt stands for all whom it may have forgotten. Only the operator can settle that.

// lostFolder marks such a debt. No station has an empty name, so none takes it up.
const lostFolder = 1

var errWordNotSaved = errors.New("the origin has taken your word, but its disk takes no writes, so give it again after a restart")

// noteForgotten alone makes such a debt, for a run that began on such a disk. Both origins name it by that run, so they have the same one.
// It is called when the disk is first seen to be old: at the start, at the end of a recovery, by a later run's checkpoint, or in the other origin's report.
func (r *Registrar) noteForgotten(run catalogue.RunID, owed bool) {
	word := unknownDebtor
	if word.Run, word.Folder = uint64(run), lostFolder; !owed {
		word.State = rpc.Settled
	}
	r.debts.merge(never, []rpc.Debt{word})
}

// noteForgottenAtStart leaves a backup's empty disk to the other origin, which knows whether it is its first. If that is silent, endRecovery stands in.
func (r *Registrar) noteForgottenAtStart() {
	newBackup := r.Standby && hasMark(r.FS, beganEmptyFile)
	owed := r.lostDisk && !newBackup || r.lacksRemembered()
	judged := r.lostDisk && r.backlog.everHeard() // by the other origin, which would take this run for another loss
	if owed || judged {
		r.noteForgotten(r.checkpointer.runID(), owed)
		r.debts.save(r.FS)
	}
}

func isForgotten(d rpc.Debt) bool { return sameSource(d, unknownDebtor) && d.Folder == lostFolder }

// VouchDelivered takes the operator's word that every sender and station has been run again since a disk was lost. Those that are known to owe still do.
func (r *Registrar) VouchDelivered(ctx context.Context) error {
	r.recallDebts()
	r.lossWatched.Store(true)
	if other, err := r.confer(ctx); err == nil {
		r.shareDebts(ctx, other) // a debt that this misses stays open
	}
	r.debts.move(rpc.Settled, func(d debt) bool { return isForgotten(d.Debt) && isOpen(d.Debt) })
	r.debts.save(r.FS)
	r.checkpointer.sign()
	if !r.DiskHasAll() {
		return errWordNotSaved
	}
	return nil
}

// If no peer has been on ever since the last checkpoint, the lost run may have gone on for any time. A second such debt then makes the console warn.
// unwatchedRun marks it, in a bit that no RunID uses.
const unwatchedRun = 1

// seekForgottenDebts weighs them once the keepers have answered, and then gives such a peer a little longer.
func (r *Registrar) seekForgottenDebts(ctx context.Context) {
	for tries := 0; r.mayHaveForgottenDebts() && tries < recoveryTicks && task.Sleep(ctx, r.Tick); {
		if r.weighForgottenDebts(ctx) {
			tries++
		}
	}
}

// mayHaveForgottenDebts is false for a backup that has met the other origin, since its empty disk is usually its first.
func (r *Registrar) mayHaveForgottenDebts() bool {
	return r.lostDisk && !(r.Standby && r.backlog.everHeard()) && !r.lossWatched.Load() && !r.Closed()
}

// weighForgottenDebts adds or settles that debt. It reports false if it is too soon to tell, or no run that the disk lacks is known.
func (r *Registrar) weighForgottenDebts(ctx context.Context) (weighed bool) {
	if !r.mayHaveForgottenDebts() || r.mayHaveOldDisk() || !r.hasLaterCheckpoint() {
		return false
	}
	since := r.lastCheckpointBefore(r.Env.Wall())
	other, _, inTouch := r.other()
	present, _ := r.View(nil)
	watched := inTouch && r.hasGossipedSince(ctx, other, since) || len(r.stayedSince(ctx, present, since)) > 0
	if !watched && ctx.Err() != nil {
		return false
	}
	r.noteForgotten(r.checkpointer.runID()|unwatchedRun, !watched)
	r.lossWatched.CompareAndSwap(false, watched)
	return true
}
