package keeper

import (
	"context"
	"fmt"
	"slices"

	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

// orderHalves has other keepers make halves, and reports whether all did.
func (k *repairer) orderHalves(ctx context.Context, s shelfView, halves []placement.Half) bool {
	group := task.NewGroup(ctx)
	for _, h := range halves {
		group.Try(func() error {
			ref := store.HalfRef{Whole: s.id, Kind: h.Kind}
			err := k.entrySender(s.signed)(ctx, h.Keeper)
			if err == nil {
				_, err = rpc.MakeHalf.Call(ctx, k.Endpoint, rpc.To(h.Keeper), ref)
			}
			if err != nil {
				k.Log.Debug("a keeper did not take a half", "peer", h.Key, "err", err)
				k.uploader.BackOff(h.Keeper)
				return err
			}
			k.Hint(h.Key, ref.Alias())
			k.repaired.Add(store.HalfSize(s.listed.Size))
			return nil
		})
	}
	return group.Wait() == nil
}

// keepHalf makes and stores a half at another keeper's request. It is cut here from verified pieces, so
// the caller cannot make this keeper store false data. The checks below bound how many it can ask for.
func (k *server) keepHalf(ctx context.Context, from rpc.Contact, ref store.HalfRef) error {
	s, listed := k.viewShelf(ref.Whole)
	if !listed || s.listed.Size < store.MinHalvedBytes || ref.Kind >= store.HalfKinds || k.Roster.Record(from.Key) == nil {
		return fmt.Errorf("%w: only a keeper can ask, for a half of a large listed shelf", rpc.ErrRefused)
	}
	if _, free := k.store.Usage(); k.accepting() != nil || free < store.FileBytes(store.HalfSize(s.listed.Size)) {
		return store.ErrFull
	}
	if !k.cutting.CompareAndSwap(false, true) {
		return rpc.ErrBusy
	}
	defer k.cutting.Store(false)
	held := func(alias store.ID) bool { return k.store.Size(k.halves.Resolve(alias)) > 0 }
	if slices.ContainsFunc(store.HalfAliases(s.id, s.listed.Size), held) || !s.policy.TakesHalf(s.me, from.Key, ref.Kind, s.halves) {
		return fmt.Errorf("%w: that half here would add no cover", rpc.ErrRefused)
	}
	source := k.fetcher.Source(s.listed, nil)
	whole, err := source.Manifest(ctx)
	if err != nil {
		return rpc.ErrSource
	}
	return k.halves.Keep(whole, ref.Kind, source.Getter(ctx))
}

// replaceHalf has a lost half made again while every holder of the whole shelf is offline.
func (k *repairer) replaceHalf(ctx context.Context, id store.ID) bool {
	s, ok := k.viewWhole(id)
	return ok && k.orderHalves(ctx, s, s.policy.Plan(s.with(s.others), s.policy.Takers(s.present), k.uploader.Choose).Halves)
}

// restore has a whole copy made of a shelf that has only halves left: here, or on a keeper that has the room.
// Repair then spreads it like any other.
func (k *repairer) restore(ctx context.Context, id store.ID) bool {
	s, ok := k.viewWhole(id)
	if !ok {
		return false
	}
	var err error
	if taker := s.policy.RestoreTaker(s.with(s.others), s.policy.Takers(s.present), k.uploader.Choose); taker == nil {
		err = k.noteDisk(k.joinHalves(ctx, s))
	} else if err = k.orderRestore(ctx, s, taker); err != nil {
		k.uploader.BackOff(taker)
	}
	if err != nil {
		k.Log.Debug("cannot restore a shelf from its halves yet", "shelf", s.id, "err", err)
	}
	return err == nil
}

func (k *repairer) orderRestore(ctx context.Context, s shelfView, taker *placement.Keeper) error {
	if err := k.entrySender(s.signed)(ctx, taker); err != nil {
		return err
	}
	_, err := rpc.Restore.Call(ctx, k.Endpoint, rpc.To(taker), s.id)
	if err == nil {
		k.Hint(taker.Key, s.id)
	}
	return err
}

// answerRestore takes the word of another keeper only if no whole copy is in sight here either.
func (k *server) answerRestore(ctx context.Context, from rpc.Contact, id store.ID) error {
	s, listed := k.viewShelf(id)
	if !listed || k.Roster.Record(from.Key) == nil || slices.ContainsFunc(s.others, s.policy.Present) {
		return fmt.Errorf("%w: only a keeper can ask, for a listed shelf that has no whole copy", rpc.ErrRefused)
	}
	return k.joinHalves(ctx, s)
}

// joinHalves makes this keeper a holder of a shelf.
func (k *Keeper) joinHalves(ctx context.Context, s shelfView) error {
	if err := k.accepting(); err != nil {
		return err
	}
	source := k.fetcher.Source(s.listed, nil)
	whole, err := source.Manifest(ctx)
	var have []bool
	if err == nil {
		have, err = k.store.Begin(whole)
	}
	var pieces []int
	for piece := range have {
		if !have[piece] {
			pieces = append(pieces, piece)
		}
	}
	if err == nil {
		err = source.Pieces(ctx, pieces, func(piece int, data []byte) error { return k.store.Put(s.id, piece, data) })
	}
	if err == nil {
		err = k.store.Commit(s.id)
	}
	return err
}
