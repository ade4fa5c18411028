package registrar

import (
	"context"
	"fmt"

	"umbra/internal/archive/rpc"
)

// An origin can sign a station's entry and fail before it answers. The station then adds the file at the other origin, or
// in the next run, and may go on to correct it. The first entry can still turn up, and must then count as the older. So a
// station learns its entry's place in the order before anything is signed, and its later entries follow that place.

// answerRegister gives a station a place, or archives its entry at the place that it has.
func (r *Registrar) answerRegister(ctx context.Context, from rpc.Contact, request rpc.RegisterRequest) (reply rpc.RegisterReply, err error) {
	e, run := &request.Entry, r.checkpointer.runID()
	if err := r.admit(ctx, request.Grant, from.Key, e.Telescope); err != nil {
		return reply, err
	}
	if request.Place.Run == run {
		reply, err = r.registerFiles(ctx, e, max(1, request.Place.Added), request.Revert, func() error {
			if _, err := r.Catalogue.Admit(request.Grant, from.Key); err != nil {
				return fmt.Errorf("%w: %w", rpc.ErrRefused, err)
			}
			return r.checkActing(rpc.ErrStandingBy)
		})
		if err != errPlacePassed {
			return reply, err
		}
	}
	reply.Place, err = r.versions.reserve(r.Catalogue, e, run, r.Env.Wall())
	return reply, err
}

// checkActing returns the refusal if the origin stands by.
func (r *Registrar) checkActing(refusal error) error {
	if r.Mux.Standby.Load() {
		return refusal
	}
	return nil
}
