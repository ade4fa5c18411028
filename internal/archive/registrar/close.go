package registrar

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// ErrClosed refuses whatever would change the list of a closed archive.
var ErrClosed = fmt.Errorf("%w: the archive has been closed for good", rpc.ErrRefused)

var (
	errNotCurrent = errors.New("the origin cannot tell yet whether it knows of all that was archived: start the earlier keepers or the other origin, or run 'umbra archive vouch'")
	errStillAdded = errors.New("the show or some files are still being archived: end the broadcast, stop the stations, and wait until no second is waiting")
	errFewHaveAll = errors.New("fewer than three hosts could be given the whole list: start more keepers")
)

// Closed reports whether the archive is closed, or is being closed.
func (r *Registrar) Closed() bool { return r.closing.Load() || r.Freshness.Closed() }

// Close signs a last checkpoint, by which lists stay current with no origin. It cannot be undone, because a keeper that has it may never
// hear anything later. It succeeds once three hosts have that checkpoint and all its entries. Calls must not overlap.
func (r *Registrar) Close(ctx context.Context) error {
	defer r.closing.Store(false)
	if err := r.stopAdding(ctx); err != nil {
		return fmt.Errorf("the archive was not closed: %w", err)
	}
	heads := r.Catalogue.Heads()
	holders := r.sendLogs(ctx, heads)
	if len(holders) < placement.Quorum {
		return errFewHaveAll
	}
	r.checkpointer.close(heads)
	if other, _, inTouch := r.other(); inTouch {
		r.Gossip.ReadOrigin(ctx, other) // if this fails, that origin hears of it from the keepers before it acts
	}
	told := slices.DeleteFunc(r.exchangeWith(ctx, holders), func(err error) bool { return err != nil })
	if len(told) < placement.Quorum {
		return errors.New("the origin has closed the archive, but fewer than three keepers could be told: run this again")
	}
	return nil
}

// stopAdding has sign refuse items, if nothing is on its way into the archive.
func (r *Registrar) stopAdding(ctx context.Context) error {
	if r.Closed() {
		return nil
	}
	if err := r.awaitKeepers(ctx, errNotCurrent, func() (bool, error) { return r.isCurrent(), nil }); err != nil {
		return err
	}
	before := r.Catalogue.Totals().Items
	if !task.Sleep(ctx, r.Tick) {
		return ctx.Err()
	}
	waiting := r.Status().ChunksWaiting
	r.signing.Lock()
	defer r.signing.Unlock()
	if waiting > 0 || r.Catalogue.Totals().Items != before {
		return errStillAdded
	}
	r.closing.Store(true)
	return nil
}

// sendLogs returns some hosts that now have all entries up to heads.
func (r *Registrar) sendLogs(ctx context.Context, heads catalogue.Heads) []*placement.Keeper {
	present, _ := r.View(nil)
	hosts := placement.Distinct(placement.Only(present, func(k *placement.Keeper) bool { return k.Machine != r.Machine }))
	hosts = task.Sample(r.Env, hosts, maxCatchUp)
	for _, log := range slices.Sorted(maps.Keys(heads)) {
		last, _ := r.Catalogue.At(catalogue.Position{Run: log, Index: heads[log] - 1})
		if last == nil || len(hosts) == 0 {
			return nil
		}
		hosts = r.sendEntry(ctx, hosts, last)
	}
	return hosts
}
