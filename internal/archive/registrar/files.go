package registrar

import (
	"context"
	"errors"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
)

var (
	errUndoesCorrection = errors.New("the entry has bytes that a later version has replaced")
	errAcksRanOut       = errors.New("some keepers took so long to answer that the others may have given their copies up")
)

// registerFiles is register for the files of an add. Unless revert is set, it signs no entry that would undo a correction,
// and names the files that would. The origin decides that, since a station's receipt knows only of that station's own adds.
// Nor does it sign on acks that no longer bind their keepers.
func (r *Registrar) registerFiles(ctx context.Context, e *catalogue.Entry, place int64, revert bool, allowed func() error) (rpc.RegisterReply, error) {
	var replaced []int
	asked := r.Now()
	reply, err := r.register(ctx, e, place, func() (err error) {
		if err = allowed(); err == nil && !revert {
			replaced, err = r.Catalogue.Replaced(e)
		}
		if len(replaced) > 0 {
			return errUndoesCorrection
		}
		if err == nil && r.Now()-asked > rpc.SignTicks*r.Tick {
			return errAcksRanOut
		}
		return err
	})
	if err == errUndoesCorrection {
		return rpc.RegisterReply{Replaced: replaced}, nil
	}
	return reply, err
}
