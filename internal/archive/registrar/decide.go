package registrar

import (
	"context"
	"errors"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
)

// maxTold keepers get a record at once. The rest have it by gossip.
const maxTold = 12

// ErrFewTold says that a decision stands at the origin, and is not yet safe on three keepers.
var ErrFewTold = errors.New("fewer than three keepers could be told; they learn it when they next hear from the origin")

// Decide signs decisions of the operator, which outrank all earlier ones about the same things.
func (r *Registrar) Decide(ctx context.Context, decisions ...catalogue.File) (err error) {
	seq := r.Catalogue.NextDecision(r.Env.Wall())
	for i := range decisions {
		decisions[i].Seq = seq
	}
	for some := range slices.Chunk(decisions, catalogue.MaxFiles) {
		if failure := r.record(ctx, catalogue.Record(some...)); failure == ErrFewTold {
			err = failure
		} else if failure != nil {
			return failure
		}
	}
	return err
}

// record signs a record, and gives it to keepers.
func (r *Registrar) record(ctx context.Context, e *catalogue.Entry) error {
	signed, err := r.sign(e, make([][]*placement.Keeper, 1))
	if err != nil {
		return err
	}
	present, _ := r.View(nil)
	present = placement.Distinct(present[:min(len(present), 4*maxTold)])
	if len(present) < placement.Quorum || len(r.sendEntry(ctx, present[:min(len(present), maxTold)], signed)) < placement.Quorum {
		return ErrFewTold
	}
	r.checkpointer.sign(signed.Position())
	return nil
}
