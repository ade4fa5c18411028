package keeper

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
)

// audit asks one other holder to prove one piece, every tick, and likewise one keeper of a half. A keeper that fails,
// and still claims the shelf, no longer counts here, so its copies are replaced.
func (k *Keeper) audit(ctx context.Context) {
	for k.Sleep(ctx, 1) {
		id, ok := k.store.Any()
		if !ok {
			continue
		}
		if others := k.otherHolders(id); len(others) > 0 {
			other := others[k.Env.Rand().IntN(len(others))]
			k.distrustIfFalse(ctx, other, id, func() error { return k.challenge(ctx, other, id) })
		}
		if halves := k.otherHalves(id); len(halves) > 0 {
			h := halves[k.Env.Rand().IntN(len(halves))]
			ref, piece := store.HalfRef{Whole: id, Kind: h.Kind}, k.Env.Rand().Int()
			k.distrustIfFalse(ctx, h.Keeper, ref.Alias(), func() error { return k.challengeHalf(ctx, h.Keeper, ref, piece) })
		}
	}
}

func (k *Keeper) distrustIfFalse(ctx context.Context, other *placement.Keeper, claimed store.ID, challenge func() error) {
	fails := func() bool {
		err := challenge()
		_, own := errors.AsType[upload.SourceError](err)
		return !own && (errors.Is(err, upload.ErrProof) || errors.Is(err, store.ErrNotHeld))
	}
	if fails() && k.stillClaims(ctx, other, claimed) && fails() {
		k.Log.Warn("a keeper claims a shelf that it cannot show; its copies no longer count", "peer", other.Key)
		k.Roster.Distrust(k.Now(), other.Key)
	}
}

// otherHalves returns the halves of a held shelf that other keepers claim, if those are present.
func (k *Keeper) otherHalves(id store.ID) []placement.Half {
	whole, err := k.store.Manifest(id)
	if err != nil || whole.Size() < store.MinHalvedBytes {
		return nil
	}
	_, known := k.locate(catalogue.Shelf{ID: id, Size: whole.Size()})
	policy := k.Policy(false)
	return slices.DeleteFunc(known[0].Halves, func(h placement.Half) bool { return h.Key == k.Self || !policy.Present(h.Keeper) })
}

// challengeHalf checks one piece of a half against this keeper's whole copy. A half's manifest is only its keeper's word, so that is checked first.
func (k *Keeper) challengeHalf(ctx context.Context, other *placement.Keeper, ref store.HalfRef, piece int) error {
	whole, err := k.store.Manifest(ref.Whole)
	if err != nil {
		return nil // this keeper's own copy is at fault
	}
	raw, err := rpc.Manifest.Call(ctx, k.Endpoint, rpc.To(other), ref.Alias())
	if err != nil {
		return err
	}
	half, err := store.ParseManifest(raw)
	if err != nil || half.Size() != store.HalfSize(whole.Size()) {
		return upload.ErrProof
	}
	cut := func(piece int, _ []byte) ([]byte, error) {
		return store.HalfPiece(whole, ref.Kind, piece, func(part int) ([]byte, error) { return k.store.Piece(ref.Whole, part, nil) })
	}
	piece %= half.Pieces()
	if data, err := cut(piece, nil); err == nil && half.Check(piece, data) != nil {
		return upload.ErrProof
	}
	return upload.Audit(ctx, k.Endpoint, rpc.To(other), half, cut)
}

// stillClaims asks a keeper for a fresh record, and reports whether that claims the shelf. The record in
// the roster could be an honest one from before the keeper's disk was restored from a backup.
func (k *Keeper) stillClaims(ctx context.Context, other *placement.Keeper, id store.ID) bool {
	rec := k.Roster.Record(other.Key)
	if rec == nil {
		return false
	}
	raw, err := rpc.RefreshRecord.Call(ctx, k.Endpoint, rpc.To(other), rec.Raw)
	if err != nil {
		return false
	}
	// If the answer is not a newer valid record, the old record stands.
	if own, err := membership.ParseRecord(k.Endpoint.Broadcast, raw); err == nil && own.Key == other.Key {
		k.Roster.Add(k.Now(), own, 0)
	}
	rec = k.Roster.Record(other.Key)
	return rec != nil && rec.Claims(id.Short())
}

// refreshRecord is given one of this keeper's own records. It returns that record if it is still true, and
// otherwise a newer one.
func (k *server) refreshRecord(_ context.Context, _ rpc.Contact, raw []byte) ([]byte, error) {
	shown, err := membership.ParseRecord(k.Endpoint.Broadcast, raw)
	if err != nil || shown.Key != k.Self {
		return nil, rpc.ErrRefused
	}
	k.Roster.Add(k.Now(), shown, 0)
	k.self.mu.Lock()
	if own := k.self.record; own != nil && own.Version == shown.Version && !bytes.Equal(own.Raw, raw) {
		k.self.record = nil // an earlier run signed another under this version
	}
	k.self.mu.Unlock()
	k.publish(true)
	k.self.mu.Lock()
	defer k.self.mu.Unlock()
	if k.self.record == nil {
		return nil, rpc.ErrBusy // it has yet to learn its address
	}
	return k.self.record.Raw, nil
}

// challenge has another keeper prove a random piece of a shelf that both hold.
func (k *Keeper) challenge(ctx context.Context, other *placement.Keeper, id store.ID) error {
	manifest, err := k.store.Manifest(id)
	if err != nil {
		return nil // this keeper's own copy is at fault
	}
	return upload.Audit(ctx, k.Endpoint, rpc.To(other), manifest, func(piece int, buf []byte) ([]byte, error) {
		return k.store.Piece(id, piece, buf)
	})
}
