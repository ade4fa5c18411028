package registrar

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/base/task"
)

// maxTold keepers get a record at once. The rest have it by gossip.
const maxTold = 12

// ErrFewTold says that a decision stands at the origin, and is not yet safe on three keepers.
var ErrFewTold = errors.New("fewer than three keepers could be told; they learn it when they next hear from the origin")

// Decide signs decisions of the operator, which outrank all earlier ones about the same things. One that has a Seq keeps it.
func (r *Registrar) Decide(ctx context.Context, decisions ...catalogue.File) (err error) {
	seq := r.Catalogue.NextDecision(r.Env.Wall())
	for i := range decisions {
		decisions[i].Seq = cmp.Or(decisions[i].Seq, seq)
	}
	for some := range slices.Chunk(decisions, catalogue.MaxFiles) {
		if _, failure := r.record(ctx, catalogue.Record(some...)); failure == ErrFewTold {
			err = failure
		} else if failure != nil {
			return failure
		}
	}
	return err
}

// record signs a record, and gives it to keepers and to the other origin. It reports whether the origin that acts has it.
func (r *Registrar) record(ctx context.Context, e *catalogue.Entry) (inForce bool, err error) {
	signed, err := r.sign(e, 0, make([][]*placement.Keeper, 1))
	if err != nil {
		return false, err
	}
	var untold error
	telling := task.NewGroup(ctx)
	telling.Go(func() { untold = r.tellPartner(ctx, signed) })
	present, _ := r.View(nil)
	// After a pause or a partition, the roster shows keepers as absent that answer again.
	if r.tell(ctx, present, signed) || r.tell(ctx, r.lastHeard(), signed) {
		r.checkpointer.sign(signed.Position())
	} else {
		err = ErrFewTold
	}
	telling.Wait()
	return untold == nil || !r.Mux.Standby.Load(), err
}

// tell sends a record to the first hosts among the keepers, and reports whether three have it.
func (r *Registrar) tell(ctx context.Context, keepers []*placement.Keeper, record catalogue.Signed) bool {
	keepers = placement.Only(keepers, func(k *placement.Keeper) bool { return k.Machine != r.Machine })
	hosts := placement.Distinct(keepers[:min(len(keepers), 4*maxTold)])
	return len(hosts) > 0 && len(r.sendEntry(ctx, hosts[:min(len(hosts), maxTold)], record)) >= placement.Quorum
}

// lastHeard returns the keepers that count, however long they have been silent. The latest to be heard of comes first.
func (r *Registrar) lastHeard() []*placement.Keeper {
	keepers, _ := r.Roster.View(r.Now(), nil)
	keepers = placement.Only(keepers, func(k *placement.Keeper) bool { return k.Open })
	slices.SortStableFunc(keepers, func(a, b *placement.Keeper) int { return cmp.Compare(a.Silence, b.Silence) })
	return keepers
}
