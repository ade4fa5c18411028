package registrar

import (
	"context"
	"errors"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
)

var errUndoesCorrection = errors.New("the entry has bytes that a later version has replaced")

// registerFiles is register for the files of an add. Unless revert is set, it signs no entry that would undo a correction,
// and names the files that would. The origin decides that, since a station's receipt knows only of that station's own adds.
func (r *Registrar) registerFiles(ctx context.Context, e *catalogue.Entry, place int64, revert bool, allowed func() error) (rpc.RegisterReply, error) {
	var replaced []int
	reply, err := r.register(ctx, e, place, func() (err error) {
		if err = allowed(); err == nil && !revert {
			replaced, err = r.Catalogue.Replaced(e)
		}
		if len(replaced) > 0 {
			return errUndoesCorrection
		}
		return err
	})
	if err == errUndoesCorrection {
		return rpc.RegisterReply{Replaced: replaced}, nil
	}
	return reply, err
}
