package keeper

import (
	"context"
	"slices"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
)

// vouch reads an entry from the disk, and returns those of its shelves that it names this keeper for, and
// that are not here to stay.
func (k *server) vouch(_ context.Context, _ rpc.Contact, at catalogue.Position) (lacks []int, _ error) {
	_, entry := k.Catalogue.At(at)
	if entry == nil {
		return nil, store.ErrNotHeld
	}
	if k.Catalogue.HasClosing() && at.Index >= archived.LastHeads(k.Checkpoints.All())[at.Run] {
		return nil, rpc.ErrRefused // the origin has missed the closing
	}
	for i, shelf := range entry.Shelves {
		named := slices.ContainsFunc(shelf.Holders, func(h catalogue.Holder) bool { return h.Key == k.Self })
		if named && k.noteDisk(k.guard.Promise(shelf.ID)) != nil {
			lacks = append(lacks, i)
		}
	}
	return lacks, nil
}
