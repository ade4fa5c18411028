package registrar

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// An origin cannot tell whether the other has died, or archives on the far side of a split. So while the other is silent,
// it learns from the keepers what has been archived. Each item is on three hosts, so it may miss two.

// coverByKeepers keeps the checkpoint's span growing while the origin acts and cannot read the other.
func (r *Registrar) coverByKeepers(ctx context.Context) {
	for task.Sleep(ctx, r.Tick/confersPerTick) {
		_, report, inTouch := r.other()
		if inTouch && !report.Recovering || r.Mux.Standby.Load() || r.recovering.Load() || !r.caughtUpInTerm() || !r.checkpointer.isPaired() {
			continue
		}
		asked := r.Now()
		if r.readAllButTwo(ctx, r.keepersSince(r.checkpointer.sinceCovered())) {
			needed := r.othersEntries()
			r.secure(ctx, needed)
			r.checkpointer.cover(asked, needed, false)
		}
		task.Sleep(ctx, r.Tick-r.Tick/confersPerTick)
	}
}

// othersEntries returns what the catalogue has from runs other than this one and those given.
func (r *Registrar) othersEntries(except ...catalogue.RunID) catalogue.Heads {
	own, others := r.checkpointer.runID(), catalogue.Heads{}
	for log, count := range r.Catalogue.Heads() {
		if run := archived.RunOf(log); run != own && !slices.Contains(except, run) {
			others[log] = count
		}
	}
	return others
}

// secure gives three hosts those of the entries that no checkpoint names, so that this run's can.
func (r *Registrar) secure(ctx context.Context, entries catalogue.Heads) {
	named := r.checkpointer.named()
	for _, log := range slices.Sorted(maps.Keys(entries)) {
		if entries[log] <= named[log] {
			continue
		}
		last, _ := r.Catalogue.At(catalogue.Position{Run: log, Index: entries[log] - 1})
		present, _ := r.View(nil)
		if last != nil && areQuorum(present) && areQuorum(r.tell(ctx, present, last)) {
			r.checkpointer.name(catalogue.Heads{log: entries[log]})
		}
	}
}

// secureEndedRuns secures what earlier runs signed after their last checkpoints, while the two origins are in touch.
func (r *Registrar) secureEndedRuns(ctx context.Context) {
	for task.Sleep(ctx, r.Tick/confersPerTick) {
		if _, report, inTouch := r.other(); inTouch && !r.Mux.Standby.Load() {
			r.secure(ctx, r.othersEntries(report.Run))
		}
	}
}

// keepersSince returns the keepers that may have been given something within the last so long.
func (r *Registrar) keepersSince(within time.Duration) []*placement.Keeper {
	keepers, _ := r.Roster.View(r.Now(), nil)
	return placement.Only(keepers, func(k *placement.Keeper) bool { return k.Open && k.Silence-r.Policy(false).Absent <= within })
}

// readAllButTwo reports whether the catalogue now has all the entries of the keepers, but for fewer than three hosts.
func (r *Registrar) readAllButTwo(ctx context.Context, keepers []*placement.Keeper) bool {
	// The most silent go first, so that a failure costs few calls.
	slices.SortStableFunc(keepers, func(a, b *placement.Keeper) int { return cmp.Compare(b.Silence, a.Silence) })
	read := r.callUntil(ctx, keepers, r.readNews, func(read, failed []*placement.Keeper) bool {
		return areQuorum(failed) || !areQuorum(otherThan(keepers, read))
	})
	return ctx.Err() == nil && !areQuorum(otherThan(keepers, read))
}

// readNews takes the entries that only the keeper has, and reports whether those were all. Gossip brings a longer backlog.
// It uses the roll call's connection.
func (r *Registrar) readNews(ctx context.Context, k *placement.Keeper) bool {
	state, all := r.takeNews(ctx, r.ackEndpoint, rpc.To(k))
	return all && state.Informed
}

// takeNews takes one page of the entries that only a peer has.
func (r *Registrar) takeNews(ctx context.Context, via *rpc.Endpoint, from rpc.Contact) (state rpc.SyncState, all bool) {
	ctx, cancel := task.WithTimeout(ctx, partnerTimeout)
	defer cancel()
	page, err := rpc.Search.Call(ctx, via, from, rpc.SearchRequest{From: r.Catalogue.Heads(), Known: r.Checkpoints.Serials()})
	return page.SyncState, err == nil && r.Append(page.Entries) == nil && !page.More
}
