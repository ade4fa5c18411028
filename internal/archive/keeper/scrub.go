package keeper

import (
	"context"
	"errors"

	"umbra/internal/base/unit"

	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

const (
	// A scrub reads scrubBytesPerTick (4 MB/s), then rests scrubRestFactor times as
	// long. So 20 GB is read about once a day, and 50 MB every few minutes.
	scrubBytesPerTick = 12e6
	scrubRestFactor   = 15
	scrubRestTicks    = 20
)

// scrub reads every shelf in the background to find damage, which the repairer then repairs. Damage seldom
// comes alone, so if any is found during the pause, the next pass starts at once.
func (k *Keeper) scrub(ctx context.Context) {
	pace := unit.NewLimiter(scrubBytesPerTick/k.Tick.Seconds(), 4*store.PieceBytes)
	paced := func(bytes int) bool { return task.Pace(ctx, pace, bytes) == nil }
	due, retry, known := k.Now()+scrubRestTicks*k.Tick, k.Now(), int64(0)
	// A file that was cut short shows without being read whole, so that need not wait for the first pass.
	for _, id := range k.store.Held() {
		if ctx.Err() == nil {
			k.store.Has(id)
		}
	}
	for task.Sleep(ctx, k.Tick/3) {
		started := k.Now()
		// A shelf that gave a read error counts again once all of it has been read.
		if started >= retry {
			for _, id := range k.store.Unreadable() {
				if err := k.store.Scrub(id, paced); err != nil {
					k.Log.Warn("cannot read a shelf; it is left as it is", "shelf", id, "err", err)
					retry = k.Now() + scrubRestTicks*k.Tick
				}
			}
		}
		if started < due && k.damage() <= known {
			continue
		}
		k.Catalogue.Check() // first, since mending needs the entries
		// In random order, so that a keeper which is never up for long still covers all.
		held := k.store.Held()
		task.Shuffle(k.Env, held)
		for _, id := range held {
			err := k.store.Scrub(id, paced)
			if ctx.Err() != nil {
				return
			}
			if errors.Is(err, store.ErrDamaged) {
				k.Log.Warn("found a damaged shelf", "shelf", id, "err", err)
			}
		}
		due, known = k.Now()+max(scrubRestTicks*k.Tick, scrubRestFactor*(k.Now()-started)), k.damage()
	}
}

// damage counts the shelves found damaged since the start, mended or not.
func (k *Keeper) damage() int64 {
	_, damaged := k.store.Count()
	return k.damaged.Load() + int64(damaged)
}
