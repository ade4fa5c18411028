package registrar

import (
	"context"
	"errors"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
)

// An origin may have heard a sender or a station of which no peer was told: a keeper that was cut off looks like one that saw the origin fail.
// So whenever an origin's disk is known to be lost or old, a debt stands for all whom it may have forgotten. Only the operator can settle that.

// lostFolder marks such a debt. No station has an empty name, so none takes it up.
const lostFolder = 1

var errWordNotSaved = errors.New("the origin has taken your word, but its disk takes no writes, so give it again after a restart")

// awaitForgotten adds the debt for a run that began on such a disk. Both origins name it by that run, so they have the same one.
func (r *Registrar) awaitForgotten(run catalogue.RunID) {
	word := unknownDebtor
	word.Run, word.Folder = uint64(run), lostFolder
	r.debts.merge(never, []rpc.Debt{word})
}

func isForgotten(d rpc.Debt) bool { return sameSource(d, unknownDebtor) && d.Folder == lostFolder }

// VouchDelivered takes the operator's word that every sender and station has been run again since a disk was lost. Those that are known to owe still do.
func (r *Registrar) VouchDelivered(ctx context.Context) error {
	r.recallDebts()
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
