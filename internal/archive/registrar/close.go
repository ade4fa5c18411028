package registrar

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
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

// Closed reports whether the archive takes nothing more.
func (r *Registrar) Closed() bool {
	return r.closing.Load() || r.Catalogue.HasClosing() || r.Freshness.Closed()
}

// Close lets lists stay current with no origin. It cannot be undone, because a keeper that knows of it may never hear anything later.
// It has two steps, so that no keeper calls the archive complete while some origin can still add to it. First a record ends all adding,
// and is spread as far as a revocation must be. Only then does a last checkpoint say what the archive holds.
//
// lastOrigin is the operator's word that no origin will ever run without this one's disk, so three hosts suffice. Calls must not overlap.
func (r *Registrar) Close(ctx context.Context, lastOrigin bool) error {
	defer r.closing.Store(false)
	err := r.stopAdding(ctx, lastOrigin)
	if err == nil && !r.Freshness.Closed() {
		err = r.stopOthers(ctx, lastOrigin)
	}
	if err == nil {
		err = r.signLastCheckpoint(ctx)
	}
	switch {
	case err == nil:
		return nil
	case r.Catalogue.HasClosing():
		return fmt.Errorf("this origin now takes nothing more, but the closing is unfinished, so run the command again: %w", err)
	}
	return fmt.Errorf("the archive was not closed: %w", err)
}

// stopOthers returns once no origin can archive anything more, and the catalogue has all that any has archived.
func (r *Registrar) stopOthers(ctx context.Context, lastOrigin bool) error {
	s, err := r.record(ctx, catalogue.Closing())
	if err == nil && !lastOrigin {
		err = r.makeSure(ctx, s)
	}
	if err != nil {
		return err
	}
	return r.awaitCurrent(ctx)
}

func (r *Registrar) awaitCurrent(ctx context.Context) error {
	return r.awaitKeepers(ctx, errNotCurrent, func() (bool, error) { return r.confirm(ctx, math.MaxInt64), nil })
}

// signLastCheckpoint succeeds once three hosts have that checkpoint and all its entries.
func (r *Registrar) signLastCheckpoint(ctx context.Context) error {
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
		return ErrFewTold
	}
	return nil
}

// stopAdding has sign refuse items, if nothing is on its way into the archive and the later steps are likely to work.
func (r *Registrar) stopAdding(ctx context.Context, lastOrigin bool) error {
	if r.Closed() {
		return nil
	}
	if r.Status().ChunksWaiting > 0 {
		return errStillAdded
	}
	if r.RestartedWithoutKeepers() {
		return errors.New("the origin was restarted before it had keepers, so it cannot tell whether its disk is an old snapshot: if it is not, run 'umbra archive vouch'")
	}
	if err := r.awaitKeepers(ctx, errNotCurrent, func() (bool, error) { return r.knowsEarlierRuns(), nil }); err != nil {
		return err
	}
	if err := r.checkKeepersAnswer(ctx, lastOrigin); err != nil {
		return err
	}
	if err := r.awaitCurrent(ctx); err != nil {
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

// checkKeepersAnswer fails if too few keepers are up for the closing to be finished.
func (r *Registrar) checkKeepersAnswer(ctx context.Context, lastOrigin bool) error {
	answers := func(ctx context.Context, k *placement.Keeper) bool {
		_, err := rpc.Held.Call(ctx, r.ackEndpoint, rpc.To(k), nil)
		return err == nil
	}
	elsewhere := placement.Only(r.lastHeard(), func(k *placement.Keeper) bool { return k.Machine != r.Machine })
	up := r.callUntil(ctx, elsewhere, answers, func(up, _ []*placement.Keeper) bool { return areQuorum(up) })
	if !areQuorum(up) {
		return errFewHaveAll
	}
	if lastOrigin {
		return nil
	}
	silent, enough := r.callEnough(ctx, up, answers)
	if enough {
		return nil
	}
	return fmt.Errorf("these keepers have not answered: %s. A backup origin, or one on an older copy of this folder, could go on adding files to them. "+
		"Start those keepers. If no such origin will ever run, add --last-origin", hostNames(silent))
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
