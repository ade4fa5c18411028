package keeper

import (
	"context"
	"slices"

	"umbra/internal/archive/client"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
	"umbra/internal/base/disk"
)

// repairDamaged heals a damaged shelf or half from the other keepers. If that fails and
// the copy is not wanted here, it is handed over like a sound one.
func (k *repairer) repairDamaged(ctx context.Context, id store.ID) bool {
	err := k.rewrite(ctx, id)
	if err == nil {
		k.Log.Info("mended a damaged shelf", "shelf", id)
	} else if abandoned := k.guard.Unacknowledged(id) && !k.listed(id); !abandoned && k.excess() <= 0 || !k.handOverDamaged(ctx, id, err) {
		k.Log.Debug("cannot mend a damaged shelf yet", "shelf", id, "err", err)
		return false
	}
	k.damaged.Add(1)
	return true
}

// handOverDamaged takes the reason for which the copy could not be mended.
func (k *repairer) handOverDamaged(ctx context.Context, id store.ID, unmended error) bool {
	attempt := k.guard.Begin(id)
	defer attempt.Close()
	if disk.ReadOnly(unmended) {
		attempt.KeepFile()
	}
	done := k.handOverIn(ctx, attempt, id, false)
	if k.pledge.Retiring.Load() {
		k.stuck.Store(!done)
	}
	return done
}

func (k *repairer) rewrite(ctx context.Context, id store.ID) error {
	if k.store.MendMagic(id) == nil {
		return nil
	}
	s, ok := k.viewCopy(id)
	if !ok {
		return client.ErrUnavailable
	}
	source := k.fetcher.Source(s.listed, nil)
	manifest, err := source.Manifest(ctx)
	if err != nil {
		return err
	}
	h, isHalf := k.guard.Half(id)
	if !isHalf {
		return k.store.Mend(manifest, func(piece int) (data []byte, err error) {
			err = source.Pieces(ctx, []int{piece}, func(_ int, p []byte) error { data = slices.Clone(p); return nil })
			return data, err
		})
	}
	if !k.cutting.CompareAndSwap(false, true) {
		return rpc.ErrBusy
	}
	defer k.cutting.Store(false)
	data, err := store.CutHalf(manifest, h.Kind, source.Getter(ctx))
	if err != nil {
		return err
	}
	if manifest = store.Describe(data); manifest.ID() != id {
		return store.ErrDamaged // this half was never the right one
	}
	return k.store.Mend(manifest, func(piece int) ([]byte, error) { return upload.BytesSource(data)(piece, nil) })
}
