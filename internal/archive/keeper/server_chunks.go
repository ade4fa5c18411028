package keeper

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

// This file answers calls about chunks, which come from the origin or from a keeper that hands one over.

func (k *server) keepChunk(ctx context.Context, _ rpc.Contact, ref rpc.ChunkRef) (rpc.Ack, error) {
	if err := k.accepting(); err != nil {
		return nil, err
	}
	if k.Catalogue.HasClosing() {
		return nil, rpc.ErrRefused
	}
	if k.noteAsked(); k.pledge.Limits().Resting {
		return nil, store.ErrNotHeld
	}
	c := k.pledge.chunks.await(ctx, ref)
	if c == nil {
		return nil, store.ErrNotHeld
	}
	id, err := k.storeChunk(rpc.RecentChunk{Header: c.Header, Sig: c.Sig}, c.Bytes())
	if err != nil {
		return nil, err
	}
	return k.Endpoint.Ack(id, k.Machine), nil
}

func (k *server) holdChunk(_ context.Context, _ rpc.Contact, whole rpc.WholeChunk) (none rpc.None, err error) {
	if err = k.accepting(); err == nil {
		_, err = k.storeChunk(whole.Chunk, whole.Data)
	}
	return none, err
}

// takeChunk is holdChunk for another keeper, which is not trusted and has a limit on its room.
func (k *server) takeChunk(ctx context.Context, from rpc.Contact, whole rpc.WholeChunk) (none rpc.None, err error) {
	if c := whole.Chunk; k.Roster.Record(from.Key) == nil || sha256.Sum256(whole.Data) != c.Hash || c.Verify(k.Link.Key, c.Sig) != nil {
		return none, fmt.Errorf("%w: it is not a keeper's copy of a chunk that the origin signed", rpc.ErrRefused)
	}
	task.Lock(ctx, &k.admittingUnlisted)
	defer k.admittingUnlisted.Unlock()
	if err := k.takesFromKeeper(store.Describe(whole.Data)); err != nil {
		return none, err
	}
	return k.holdChunk(ctx, from, whole)
}

// storeChunk returns once the keeper may acknowledge the chunk's shelf.
func (k *server) storeChunk(c rpc.RecentChunk, data []byte) (store.ID, error) {
	m := store.Describe(data)
	c.Shelf = m.ID()
	if err := k.noteDisk(k.store.Keep(m, data)); err != nil {
		return c.Shelf, err
	}
	if err := k.noteDisk(k.guard.Acknowledge(c.Shelf)); err != nil {
		return c.Shelf, err
	}
	k.waiting.add(catalogue.ChunkName(c.Run, c.Seq), c, k.Now())
	k.withQueue(func(a *placement.RepairQueue) { a.Stored(k.Now(), c.Shelf) })
	k.pledge.Stored(k.store, c.Shelf)
	return c.Shelf, nil
}

func (k *server) listRecent(_ context.Context, _ rpc.Contact, after rpc.ChunkRef) (unlisted []rpc.RecentChunk, _ error) {
	for _, c := range k.pledge.chunks.all() {
		if id := store.Describe(c.Bytes()).ID(); !k.Catalogue.ListsChunk(id, catalogue.ChunkName(c.Run, c.Seq)) {
			unlisted = append(unlisted, rpc.RecentChunk{Header: c.Header, Sig: c.Sig, Shelf: id})
		}
	}
	for _, c := range k.waiting.all() {
		if !c.listed {
			unlisted = append(unlisted, c.RecentChunk)
		}
	}
	unlisted = slices.DeleteFunc(unlisted, func(c rpc.RecentChunk) bool { return c.Ref().Compare(after) <= 0 })
	slices.SortFunc(unlisted, func(a, b rpc.RecentChunk) int { return a.Ref().Compare(b.Ref()) })
	unlisted = slices.CompactFunc(unlisted, func(a, b rpc.RecentChunk) bool { return a.Ref() == b.Ref() })
	return unlisted[:min(len(unlisted), rpc.MaxRecent)], nil
}

func (k *server) getRecent(_ context.Context, _ rpc.Contact, ref rpc.ChunkRef) ([]byte, error) {
	for _, c := range k.pledge.chunks.all() {
		if c.Run == ref.Run && c.Seq == ref.Seq {
			return c.Bytes(), nil
		}
	}
	c, known := k.waiting.get(catalogue.ChunkName(ref.Run, ref.Seq))
	if !known {
		return nil, store.ErrNotHeld
	}
	return k.readChunk(c.RecentChunk)
}
