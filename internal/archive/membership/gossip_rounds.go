package membership

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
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
	// A visit asks the next origin as well if one has been silent for nextOriginTicks.
	nextOriginTicks = 0.5
)

// Gossip keeps a node's roster and catalogue in sync with those of other peers.
type Gossip struct {
	node *Node

	observed   atomic.Pointer[Observation]
	metKeeper  atomic.Bool // a keeper has answered since the start
	pulling    sync.Mutex
	roomNeeded atomic.Int64 // before the catalogue's news is fetched again
	seenMu     sync.Mutex
	seenHeads  catalogue.Heads // the origin's, at seenAt
	seenAt     time.Duration
}

func (g *Gossip) rounds(ctx context.Context) {
	group := task.NewGroup(ctx)
	defer group.Wait()
	var mu sync.Mutex
	underWay := map[rpc.Contact]bool{}
	for ok := true; ok; ok = g.node.Sleep(ctx, g.roundTicks()) {
		for _, partner := range g.partners() {
			mu.Lock()
			free := len(underWay) < maxExchanges && !underWay[partner]
			if free {
				underWay[partner] = true
			}
			mu.Unlock()
			if free {
				group.Go(func() {
					g.Exchange(ctx, partner)
					mu.Lock()
					defer mu.Unlock()
					delete(underWay, partner)
				})
			}
		}
	}
}

// roundTicks is the pause between rounds. It is short while a restarted origin cannot tell its operator what is archived.
func (g *Gossip) roundTicks() float64 {
	if g.node.IsOrigin() && !g.node.Fresh && !g.node.Freshness.caughtUp.Load() && g.node.Now() < g.node.Ticks(SettleTicks) {
		return hurriedTicks
	}
	return 1
}

// visitOrigin is how an origin with an empty disk learns of the keepers.
func (g *Gossip) visitOrigin(ctx context.Context) {
	for !g.node.IsOrigin() {
		g.VisitOrigin(ctx)
		ticks := max(2, originTicks*float64(g.node.Roster.Len()))
		if g.Observed() == nil {
			ticks = 0.5
		}
		if !task.Sleep(ctx, time.Duration(ticks*(0.5+g.node.Env.Rand().Float64())*float64(g.node.Tick))) {
			return
		}
	}
}

// VisitOrigin gossips with the origin now, at the first address that answers.
func (g *Gossip) VisitOrigin(ctx context.Context) {
	if answer, origin, err := rpc.AskOrigin(ctx, g.node.Network, g.node.Ticks(nextOriginTicks), g.ask); err == nil {
		g.learn(ctx, origin, answer, false)
	}
}

// Exchange syncs the roster and the catalogue with one peer.
func (g *Gossip) Exchange(ctx context.Context, with rpc.Contact) error {
	return g.exchange(ctx, with, false)
}

// ReadOrigin is Exchange between two origins. They have one key, so the caller must know that this is the other one.
func (g *Gossip) ReadOrigin(ctx context.Context, other rpc.Contact) error {
	return g.exchange(ctx, other, true)
}

func (g *Gossip) exchange(ctx context.Context, with rpc.Contact, otherOrigin bool) error {
	answer, err := g.ask(ctx, with)
	if err != nil {
		return err
	}
	return g.learn(ctx, with, answer, otherOrigin)
}

// answer is a peer's reply to gossip.
type answer struct {
	reply rpc.GossipReply
	key   identity.Key  // the peer's
	asked time.Duration // in node time
}

func (g *Gossip) ask(ctx context.Context, with rpc.Contact) (answer, error) {
	asked := g.node.Now()
	g.node.Roster.Reached(asked, g.node.Self)
	request := rpc.GossipRequest{Digest: g.node.Roster.Digest(asked), Known: g.node.Checkpoints.Serials()}
	if rec := g.node.record.Load(); rec != nil {
		request.Record = rec.Raw
	}
	if own := g.node.Freshness.checkpoint.Load(); own != nil {
		request.Checkpoints = append(request.Checkpoints, *own)
	}
	if amended := g.node.Freshness.amended.Load(); amended != nil {
		request.Checkpoints = append(request.Checkpoints, *amended...)
	}
	reply, key, err := rpc.Gossip.Ask(ctx, g.node.Endpoint, with, request)
	if errors.Is(err, rpc.ErrUpgrade) {
		g.node.toldToUpgrade.Store(int64(asked))
	}
	return answer{reply, key, asked}, err
}

// learn takes in an answer, and fetches the entries that it tells of.
func (g *Gossip) learn(ctx context.Context, with rpc.Contact, a answer, otherOrigin bool) (err error) {
	reply, key, asked := a.reply, a.key, a.asked
	if key == g.node.Self && !otherOrigin {
		return nil
	}
	now := g.node.Now()
	if err := g.node.Roster.Learn(now, asked, reply.News); err != nil {
		return err
	}
	g.node.Roster.Compare(now, asked, reply.Digest, 0)
	g.observed.Store(&Observation{By: rpc.Contact{Key: key, Addr: with.Addr}, Addr: reply.Observed})
	if key != g.node.Endpoint.Broadcast {
		g.metKeeper.Store(true)
	}

	ahead := reply.Heads.Ahead(g.node.Catalogue.Heads())
	// An origin that stands by does not wait for gossip, which among 500 keepers would leave it half a minute behind at a takeover.
	leftToKeepers := ahead && key == g.node.Endpoint.Broadcast && !g.node.IsOrigin() && g.leaveToKeepers(reply.Heads)
	if ahead && !leftToKeepers {
		if err = g.pull(ctx, with); errors.Is(err, rpc.ErrBusy) {
			return err
		}
	}
	// Checkpoints are taken last, so that a peer in mid-pull does not pass on old ones
	// with no entries. They are taken even if the pull failed, so that it knows what it lacks.
	if err = errors.Join(err, g.node.Freshness.learnCheckpoints(reply.Checkpoints)); err != nil || leftToKeepers {
		return err
	}
	if otherOrigin && !g.node.Mux.Standby.Load() {
		return nil // the one that stands by may know no more than this one, which must still find the keepers
	}
	g.node.Freshness.noteSync(asked)
	g.node.Freshness.noteCaughtUp()
	if key != g.node.Endpoint.Broadcast {
		g.node.Roster.Expire(now) // only after a sync, so that a peer that is cut off keeps every address
	}
	return nil
}

// leaveToKeepers reports whether to wait for gossip to bring the origin's newer entries, which saves the
// origin's uplink. They are fetched from the origin only if no keeper has supplied them within
// SettleTicks, or within firstSyncTicks if this peer has yet to sync and no keeper has answered it.
func (g *Gossip) leaveToKeepers(heads catalogue.Heads) bool {
	g.seenMu.Lock()
	defer g.seenMu.Unlock()
	if !g.seenHeads.Ahead(g.node.Catalogue.Heads()) {
		g.seenHeads, g.seenAt = heads, g.node.Now()
	}
	present, _ := g.node.View(nil)
	wait := g.node.Ticks(SettleTicks)
	if !g.node.Freshness.Synced() && !g.metKeeper.Load() {
		wait = g.node.Ticks(firstSyncTicks)
	}
	return g.node.Now()-g.seenAt < wait && slices.ContainsFunc(present, func(k *placement.Keeper) bool { return k.Key != g.node.Self })
}

// pullTimeout ends one pull, so that a slow partner gives way to the next.
const pullTimeout = time.Minute

func (g *Gossip) pull(ctx context.Context, from rpc.Contact) error {
	if !g.pulling.TryLock() {
		return rpc.ErrBusy
	}
	defer g.pulling.Unlock()
	// With no more room than at the last failure, the same page would be fetched in vain in every round.
	if g.Outgrown() {
		return store.ErrFull
	}
	err := g.readFrom(ctx, from)
	if g.roomNeeded.Store(math.MinInt64); errors.Is(err, store.ErrFull) {
		g.roomNeeded.Store(g.node.room() + 1)
	}
	return err
}

// Outgrown reports whether the catalogue lacks entries because there is no room for them.
func (g *Gossip) Outgrown() bool { return g.node.room() < g.roomNeeded.Load() }

func (g *Gossip) readFrom(ctx context.Context, from rpc.Contact) error {
	ctx, cancel := task.WithTimeout(ctx, pullTimeout)
	defer cancel()
	for {
		before := g.node.Catalogue.Heads()
		page, err := rpc.Search.Call(ctx, g.node.Endpoint, from, rpc.SearchRequest{From: before, Known: g.node.Checkpoints.Serials()})
		if err != nil {
			return err
		}
		if err := g.node.Append(page.Entries); err != nil || !page.More {
			return err
		}
		if !g.node.Catalogue.Heads().Ahead(before) {
			return errors.New("the peer sends no entry that is new")
		}
	}
}

// Append adds entries to the catalogue durably.
func (n *Node) Append(entries []catalogue.Signed) error {
	added, err := n.Catalogue.AppendNoting(entries, n.Arriving)
	for _, e := range added {
		n.Freshness.lastNews.Store(int64(n.Now()))
		if n.Added != nil {
			n.Added(e)
		}
	}
	return err
}
