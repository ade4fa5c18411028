package keeper

import (
	"context"
	"maps"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
)

// Each shelf is handed over with one entry. But a withdrawal or a revocation has no shelf, and a shelf can have
// several entries. So the last thing that a retiring keeper hands over is its whole catalogue.

// emptied reports whether the keeper is retiring and holds no shelf.
func (k *Keeper) emptied() bool {
	used, _ := k.store.Usage()
	return k.pledge.Retiring.Load() && used == 0
}

// finishRetiring notes whether the keeper has retired. Once it is empty, its record says that it cannot be reached.
func (k *repairer) finishRetiring(ctx context.Context) {
	if !k.emptied() {
		k.retired.Store(false)
	} else if !k.retired.Load() {
		k.announceNow(ctx) // so that nobody goes on counting it, or waits for it to take entries
		done := k.handOverCatalogue(ctx)
		k.stuck.Store(!done)
		k.retired.Store(done)
	}
}

// handOverCatalogue reports whether three other hosts have every entry that is here, or all hosts if there are fewer.
func (k *repairer) handOverCatalogue(ctx context.Context) bool {
	heads := k.Catalogue.Heads()
	var lasts []catalogue.Signed
	for _, run := range slices.Sorted(maps.Keys(heads)) {
		if heads[run] > 0 {
			last, _ := k.Catalogue.At(catalogue.Position{Run: run, Index: heads[run] - 1})
			if last == nil {
				return false // the disk cannot be read now
			}
			lasts = append(lasts, last)
		}
	}
	if len(lasts) == 0 {
		return true
	}
	policy := k.Policy(false)
	others, _ := k.Roster.View(k.Now(), nil)
	others = placement.Only(others, func(other *placement.Keeper) bool {
		return other.Open && other.Key != k.Self && !policy.BesideOrigin(other)
	})
	wanted, present := placement.CountHosts(others, placement.Quorum), placement.Only(others, policy.Present)
	took := checkUntilEnough(ctx, present, wanted, func(other *placement.Keeper) (err error) {
		for i := 0; i < len(lasts) && err == nil; i++ {
			err = k.entrySender(lasts[i])(ctx, other)
		}
		return err
	})
	return len(placement.Distinct(took)) >= wanted
}
