package keeper

import (
	"bytes"
	"context"
	"errors"

	"umbra/internal/base/unit"

	"umbra/internal/archive/client"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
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

// scrub finds the damage that nobody has asked for yet. tend then mends it.
// Damage seldom comes alone, so any that turns up ends the rest.
func (k *Keeper) scrub(ctx context.Context) {
	pace := unit.NewLimiter(scrubBytesPerTick/k.Tick.Seconds(), 4*store.PieceBytes)
	paced := func(bytes int) bool { return task.Pace(ctx, pace, bytes) == nil }
	due, retry, known := k.Now()+scrubRestTicks*k.Tick, k.Now(), int64(0)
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
		k.Env.Rand().Shuffle(len(held), func(i, j int) { held[i], held[j] = held[j], held[i] })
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

// audit has one fellow holder prove one piece each tick. A keeper that cannot,
// and goes on claiming the shelf, stops counting here, so its copies are replaced.
func (k *Keeper) audit(ctx context.Context) {
	for k.Sleep(ctx, 1) {
		id, ok := k.store.Any()
		if !ok {
			continue
		}
		_, holders := k.View([]store.ShortID{id.Short()})
		policy := k.Policy(false)
		others := placement.Only(holders[0], func(other *placement.Keeper) bool { return other.Key != k.Self && policy.Present(other) })
		if len(others) == 0 {
			continue
		}
		other := others[k.Env.Rand().IntN(len(others))]
		fails := func() bool { return errors.Is(k.challenge(ctx, other, id), client.ErrProof) }
		if fails() && k.stillClaims(ctx, other, id) && fails() {
			k.Log.Warn("a keeper claims a shelf that it cannot show; its copies no longer count", "peer", other.Key)
			k.Roster.Distrust(k.Now(), other.Key)
		}
	}
}

// stillClaims shows a keeper its record, and reports whether the one that it signs
// in answer claims the shelf. Any other may be from before its disk went back.
func (k *Keeper) stillClaims(ctx context.Context, other *placement.Keeper, id store.ID) bool {
	rec := k.Roster.Record(other.Key)
	if rec == nil {
		return false
	}
	raw, err := rpc.RefreshRecord.Call(ctx, k.Endpoint, rpc.To(other), rec.Raw)
	if err != nil {
		return false
	}
	// An answer that cannot replace the record leaves that as its word.
	if own, err := membership.ParseRecord(k.Endpoint.Broadcast, raw); err == nil && own.Key == other.Key {
		k.Roster.Add(k.Now(), own, 0)
	}
	rec = k.Roster.Record(other.Key)
	return rec != nil && rec.Claims(id.Short())
}

// refreshRecord answers with a true record that is the one shown, or replaces it.
func (k *Keeper) refreshRecord(_ context.Context, _ rpc.Contact, raw []byte) ([]byte, error) {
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
