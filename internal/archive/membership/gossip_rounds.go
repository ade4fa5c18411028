package membership

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

const (
	// maxExchanges may be under way, so that a dead partner delays no round.
	maxExchanges = 8
	// All keepers together visit the origin about once in originTicks.
	originTicks = 0.7
	// hurriedTicks is the pause between the rounds of an origin that is catching up.
	hurriedTicks = 0.15
	// A new keeper offers no room until it has synced, so it waits only this long for keepers that may be dead.
	firstSyncTicks = 0.5
)

func (n *Node) rounds(ctx context.Context) {
	group := task.NewGroup(ctx)
	defer group.Wait()
	var mu sync.Mutex
	underWay := map[rpc.Contact]bool{}
	for ok := true; ok; ok = n.Sleep(ctx, n.roundTicks()) {
		for _, partner := range n.partners() {
			mu.Lock()
			free := len(underWay) < maxExchanges && !underWay[partner]
			if free {
				underWay[partner] = true
			}
			mu.Unlock()
			if free {
				group.Go(func() {
					n.Exchange(ctx, partner)
					mu.Lock()
					defer mu.Unlock()
					delete(underWay, partner)
				})
			}
		}
	}
}

// roundTicks is the pause between rounds. It is short while a restarted origin cannot tell its operator what is archived.
func (n *Node) roundTicks() float64 {
	if n.IsOrigin() && !n.Fresh && !n.caughtUp.Load() && n.Now() < n.Ticks(SettleTicks) {
		return hurriedTicks
	}
	return 1
}

// visitOrigin is how an origin with an empty disk learns of the keepers, and how one that stands by does.
func (n *Node) visitOrigin(ctx context.Context) {
	for n.IsOrigin() {
		if n.Mux.Standby.Load() {
			n.VisitOrigin(ctx)
		}
		if !task.Sleep(ctx, n.Tick) {
			return
		}
	}
	for {
		n.VisitOrigin(ctx)
		ticks := max(2, originTicks*float64(n.Roster.Len()))
		if n.Observed() == nil {
			ticks = 0.5
		}
		if !task.Sleep(ctx, time.Duration(ticks*(0.5+n.Env.Rand().Float64())*float64(n.Tick))) {
			return
		}
	}
}

// VisitOrigin gossips with the origin now, at the first address that answers.
func (n *Node) VisitOrigin(ctx context.Context) {
	n.Network.AtOrigin(nil, func(origin rpc.Contact) error { return n.Exchange(ctx, origin) })
}

// Exchange syncs the roster and the catalogue with one peer.
func (n *Node) Exchange(ctx context.Context, with rpc.Contact) error {
	asked := n.Now()
	n.Roster.Reached(asked, n.Self)
	request := rpc.GossipRequest{Digest: n.Roster.Digest(asked), Known: n.Checkpoints.Serials()}
	if rec := n.record.Load(); rec != nil {
		request.Record = rec.Raw
	}
	if own := n.checkpoint.Load(); own != nil {
		request.Checkpoints = append(request.Checkpoints, *own)
	}
	reply, key, err := rpc.Gossip.Ask(ctx, n.Endpoint, with, request)
	if errors.Is(err, rpc.ErrUpgrade) {
		n.toldToUpgrade.Store(int64(asked))
	}
	if err != nil || key == n.Self && !n.Mux.Standby.Load() { // two origins have one key
		return err
	}
	now := n.Now()
	if err := n.Roster.Learn(now, asked, reply.News); err != nil {
		return err
	}
	n.Roster.Compare(now, asked, reply.Digest, 0)
	n.observed.Store(&Observation{By: rpc.Contact{Key: key, Addr: with.Addr}, Addr: reply.Observed})
	if key != n.Endpoint.Broadcast {
		n.metKeeper.Store(true)
	}

	ahead := reply.Heads.Ahead(n.Catalogue.Heads())
	// An origin that stands by does not wait for gossip, which among 500 keepers would leave it half a minute behind at a takeover.
	leftToKeepers := ahead && key == n.Endpoint.Broadcast && !n.IsOrigin() && n.leaveToKeepers(reply.Heads)
	if ahead && !leftToKeepers {
		if err = n.pull(ctx, with); errors.Is(err, rpc.ErrBusy) {
			return err
		}
	}
	// Checkpoints are taken last, so that a peer in mid-pull does not pass on old ones
	// with no entries. They are taken even if the pull failed, so that it knows what it lacks.
	if err = errors.Join(err, n.learnCheckpoints(reply.Checkpoints)); err != nil || leftToKeepers {
		return err
	}
	n.lastSync.Store(int64(asked))
	n.noteCaughtUp()
	if key != n.Endpoint.Broadcast {
		n.Roster.Expire(now) // only after a sync, so that a peer that is cut off keeps every address
	}
	return nil
}

// leaveToKeepers reports whether to wait for gossip to bring the origin's newer entries, which saves the
// origin's uplink. They are fetched from the origin only if no keeper has supplied them within
// SettleTicks, or within firstSyncTicks if this peer has yet to sync and no keeper has answered it.
func (n *Node) leaveToKeepers(heads catalogue.Heads) bool {
	n.seenMu.Lock()
	defer n.seenMu.Unlock()
	if !n.seenHeads.Ahead(n.Catalogue.Heads()) {
		n.seenHeads, n.seenAt = heads, n.Now()
	}
	present, _ := n.View(nil)
	wait := n.Ticks(SettleTicks)
	if !n.Synced() && !n.metKeeper.Load() {
		wait = n.Ticks(firstSyncTicks)
	}
	return n.Now()-n.seenAt < wait && slices.ContainsFunc(present, func(k *placement.Keeper) bool { return k.Key != n.Self })
}

// pullTimeout ends one pull, so that a slow partner gives way to the next.
const pullTimeout = time.Minute

func (n *Node) pull(ctx context.Context, from rpc.Contact) error {
	if !n.pulling.TryLock() {
		return rpc.ErrBusy
	}
	defer n.pulling.Unlock()
	// With no more room than at the last failure, the same page would be fetched in vain in every round.
	if n.Outgrown() {
		return store.ErrFull
	}
	err := n.readFrom(ctx, from)
	if n.roomNeeded.Store(math.MinInt64); errors.Is(err, store.ErrFull) {
		n.roomNeeded.Store(n.room() + 1)
	}
	return err
}

// Outgrown reports whether the catalogue lacks entries because there is no room for them.
func (n *Node) Outgrown() bool { return n.room() < n.roomNeeded.Load() }

func (n *Node) readFrom(ctx context.Context, from rpc.Contact) error {
	ctx, cancel := task.WithTimeout(ctx, pullTimeout)
	defer cancel()
	for {
		before := n.Catalogue.Heads()
		page, err := rpc.Search.Call(ctx, n.Endpoint, from, rpc.SearchRequest{From: before, Known: n.Checkpoints.Serials()})
		if err != nil {
			return err
		}
		if err := n.Append(page.Entries); err != nil || !page.More {
			return err
		}
		if !n.Catalogue.Heads().Ahead(before) {
			return errors.New("the peer sends no entry that is new")
		}
	}
}

// Append adds entries to the catalogue durably.
func (n *Node) Append(entries []catalogue.Signed) error {
	added, err := n.Catalogue.Append(entries)
	for _, e := range added {
		n.lastNews.Store(int64(n.Now()))
		if n.Added != nil {
			n.Added(e)
		}
	}
	return err
}
