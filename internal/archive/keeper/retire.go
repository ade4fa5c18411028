package keeper

import (
	"context"
	"maps"
	"slices"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/disk"
)

// Each shelf is handed over with one entry. But a withdrawal or a revocation has no shelf, and a shelf can have
// several entries. So the last thing that a retiring keeper hands over is its whole catalogue.

// retiredFile is an empty file that exists from then until the owner lends disk again.
const retiredFile = "retired"

// recallRetired must come before the keeper runs.
func (k *Keeper) recallRetired() {
	if _, err := k.FS.Size(retiredFile); err == nil && k.emptied() {
		k.retired.Store(true)
	} else if err == nil {
		k.FS.Remove(retiredFile)
	}
}

// hasCurrentList reports whether the catalogue has all that had been archived at the call, by the closing or by the origin's word.
func (k *Keeper) hasCurrentList(ctx context.Context) bool {
	all := rpc.ConfirmReply{Heads: archived.LastHeads(k.Checkpoints.All())}
	if all.Current = all.Heads != nil; !all.Current {
		k.Network.AtOrigin(nil, func(origin rpc.Contact) (err error) {
			all, err = rpc.Confirm.Call(ctx, k.Endpoint, origin, rpc.MaxConfirmPatience)
			return err
		})
	}
	return all.Current && !all.Heads.Ahead(k.Catalogue.Heads()) && !k.Catalogue.LostEntries() && !archived.Lacks(k.Catalogue.Heads(), k.Checkpoints.All())
}

// isWaitingChunk reports whether a shelf is a second of the show that an origin may yet archive.
func (k *Keeper) isWaitingChunk(id store.ID) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(k.waiting.all())), func(c waitingChunk) bool { return c.Shelf == id })
}

// emptied reports whether the keeper is retiring and holds no shelf.
func (k *Keeper) emptied() bool {
	used, _ := k.store.Usage()
	return k.pledge.Retiring.Load() && used == 0
}

// finishRetiring notes whether the keeper has retired. Once it is empty, its record says that it cannot be reached.
func (k *repairer) finishRetiring(ctx context.Context) {
	if !k.emptied() {
		if k.retired.Swap(false) {
			k.FS.Remove(retiredFile) // if this fails, the keeper cannot store anything new either
		}
	} else if !k.retired.Load() {
		k.announceNow(ctx) // so that nobody goes on counting it, or waits for it to take entries
		done := k.handOverCatalogue(ctx)
		k.stuck.Store(!done)
		if done {
			disk.WriteFile(k.FS, retiredFile, nil) // without it, the next start hands the catalogue over again
		}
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
