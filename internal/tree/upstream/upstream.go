// Package upstream is how a viewer gets the stream: it asks for a place, finds a parent,
// judges it, keeps a standby ready, and moves when the parent fails or a better place is offered.
//
// This package wires the parts together, hands them their messages and their turns, and answers questions that concern several.
// Each part is a package below it. One may use those that come before it in this list, and reaches the others through a small interface:
//
//	state     the state machine
//	line      what the viewer measures of its own line
//	parent    taking the stream from a peer, and judging that peer
//	standing  what the viewer tells others of itself
//	search    dialling and asking candidates
//	ask       questions to entry peers, servers and the origin
//	booking   the standby and the rendezvous peer
//	finder    the search for a parent, which drives the state machine
//	rest      leaving the tree when the line is too slow
//	clock     the origin's time
//	count     the count of people
//	witness   what the viewer tells origins of a stall or an end
//	sharing   the claim to relay over a shared line
package upstream

import (
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/local"
	"umbra/internal/tree/measure"
	"umbra/internal/tree/notes"
	"umbra/internal/tree/upstream/ask"
	"umbra/internal/tree/upstream/booking"
	"umbra/internal/tree/upstream/clock"
	"umbra/internal/tree/upstream/count"
	"umbra/internal/tree/upstream/finder"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tree/upstream/rest"
	"umbra/internal/tree/upstream/sharing"
	"umbra/internal/tree/upstream/standing"
	"umbra/internal/tree/upstream/state"
	"umbra/internal/tree/upstream/witness"
	"umbra/internal/tuning"
)

// Upstream is one node's way to the stream. It must not be copied after Init.
type Upstream struct {
	Meter *measure.Meter // the counterpart shares it
	// Restocked takes the batches of permits that answer Restock.
	Restocked func(now unit.Instant, batches []wire.Offer)
	Notes     *notes.Reader // nil if nobody reads them here

	node        *local.Node
	down        *downstream.Downstream
	player      *playout.Player
	verifier    chunk.Verifier
	counterpart *Upstream // the last that was paired with this one

	state      state.Machine
	line       line.Line
	parent     parent.Parent
	standing   standing.Standing
	asker      ask.Asker
	standby    booking.Standby
	rendezvous booking.Rendezvous
	finder     finder.Finder
	rest       rest.Rest
	clock      clock.Setter
	counter    count.Counter
	witness    witness.Witness
	sharing    sharing.Claim

	indoors  indoors
	lateness lateness
	news     news
	outlook  outlook
	waiting  waiting
	listing  listing
}

// Init prepares u, and starts to join. The saved proof is shown to the origin, as tree.ViewerConfig.Witness describes.
func (u *Upstream) Init(now unit.Instant, n *local.Node, down *downstream.Downstream, player *playout.Player, verifier chunk.Verifier, saved *chunk.Proof, person bool) {
	u.node, u.down, u.player, u.verifier = n, down, player, verifier
	m, l, p, s, a, guide, v := &u.state, &u.line, &u.parent, &u.standing, &u.asker, &u.indoors.Guide, viewer{u}
	u.Meter = measure.New(n, measured{u})
	u.line = line.New(n)
	u.parent = parent.New(n, player, l, verifier)
	u.standing = standing.New(now, standing.Config{Node: n, Player: player, Down: down, Line: l, Parent: p, Neighbours: &u.indoors.feeder}, person)
	u.asker.Config = ask.Config{Node: n, Player: player, Verifier: verifier, State: m, Line: l, Parent: p, Standing: s, Guide: guide, Viewer: v}
	bookings := booking.Config{Node: n, Down: down, State: m, Line: l, Parent: p, Standing: s, Asker: a, Guide: guide, Viewer: v}
	u.standby.Init(bookings)
	u.rendezvous.Init(bookings, &u.sharing)
	u.finder.Init(now, finder.Config{Node: n, Player: player, Down: down, State: m, Line: l, Parent: p, Standing: s, Asker: a, Standby: &u.standby, Guide: guide, Viewer: v}, u.Meter)
	u.rest.Config = rest.Config{Node: n, Player: player, Down: down, State: m, Line: l, Parent: p, Finder: &u.finder}
	u.clock.Config = clock.Config{Node: n, Player: player, Verifier: verifier, Line: l, Parent: p, Origin: a}
	u.counter.Config = count.Config{Node: n, Player: player, Parent: p, Standing: s, Origin: a, Viewer: v}
	u.witness = witness.New(n, player, p, saved)
	u.sharing = sharing.New(n, guide, a)
	n.Conns.Role = u.role
}

// viewer is what the parts call back: each knows only the few methods in its own interface.
type viewer struct{ *Upstream }

// Advance does what is due, and returns when to call it next.
func (u *Upstream) Advance(now unit.Instant) unit.Instant {
	u.followGuide(now)
	u.counter.Advance(now, false)
	u.finder.FollowTrial(now)
	u.tellLate(now)
	u.tellNeedy(now)
	u.player.Held = u.player.Held || u.heldForLate(now) || u.line.Shortfall.Suspect()
	return min(
		u.Meter.Advance(now), u.player.Advance(now), u.finder.Watch(now),
		u.finder.Advance(now), u.standby.Advance(now), u.rendezvous.Advance(now),
		u.asker.Advance(now), u.clock.Advance(now), u.finder.Nack(now), u.witness.Testify(now), u.readNotes(now),
	)
}

// Round sums up the subtree, reports it to the parent, and keeps the other connections in order.
func (u *Upstream) Round(now unit.Instant) {
	n := u.node
	n.BelowPhone = u.belowPhone()
	u.sharing.Round(now)
	u.rest.Round(now)
	n.Narrow = u.line.Downlink.Narrow(n.Rate, u.down.FastestTimed())
	u.line.Clogged = n.Small() && u.counterpart.clogsLine(now)
	u.sumUp(now)
	u.parent.ExpireAvoided(now)
	u.player.RepairTime, u.player.SkipMargin = u.line.RepairTime(), u.skipMargin()
	if l := u.parent.Link; l != nil {
		l.Feed.DropBefore(n.Store.Head())
		u.parent.Report(now, l, u.down.Subtree.Summary(now, u.standing.Rank(now)))
	}
	u.finder.Report(now)
	u.counter.Advance(now, true)
	u.finder.KeepStandby(now)
	u.rendezvous.Keep(now, u.Meter)
	n.Conns.SparesStrangers = u.standing.Detached() && !n.Full().Replays && n.SafeSlots() > 0 && !n.Conns.NAT.Open() && !n.Conns.NAT.Traits().Browser
	if u.parent.Link != nil {
		n.Conns.TestReach(now, u.parent.Link.Conn, u.standby.Link.Connection())
	} else if u.rendezvous.Link != nil {
		n.Conns.TestReach(now, u.rendezvous.Link.Conn, nil)
	}
	u.asker.Round(now, len(u.finder.Attempts) > 0 && !u.finder.HasAsked(), u.clock.Wanted(now))
	u.finder.MakeRoom(now)
	u.finder.ClimbToTop(now)
	u.Meter.Round(now)
	u.followWait(now)
	u.asker.AskOtherFamily(now)
	if n.OnlyReplays {
		u.asker.AskOwnAddress(now)
	}
	u.fetchNews(now)
}

// sumUp adds the viewer to its subtree's figures.
func (u *Upstream) sumUp(now unit.Instant) {
	totals := u.standing.Totals(now)
	u.indoors.feeder.AddTo(&totals)
	u.down.Subtree.Update(now, totals)
	if u.node.Small() {
		u.down.Subtree.SetOwnWait(now, u.counterpart.waitlistFigures(now))
	}
	var climber *wire.Rank
	if u.finder.MayClimb(now) && u.line.Downlink.Limit(now) == 0 && !u.node.Narrow && u.node.Uplink.Capacity() != 0 {
		climber = new(u.standing.Rank(now))
	}
	u.down.Subtree.Promote(now, climber)
}

// Woke says that the machine slept, so that the origin's time must be asked for again.
func (u *Upstream) Woke(now unit.Instant) {
	u.player.Clock.Unset()
	if u.counterpart != nil { // it may have left its tree, and then nobody else tells it
		u.counterpart.player.Clock.Unset()
	}
	u.standing.FailedChildren(now)
}

// AddEntries gives the node more entry peers to ask.
func (u *Upstream) AddEntries(addrs []netip.AddrPort) {
	if u.Notes != nil {
		u.Notes.AddEntries(addrs)
	}
	u.asker.AddEntries(addrs)
}

// Asker returns the part that asks the origin and entry peers.
func (u *Upstream) Asker() *ask.Asker { return &u.asker }

// Counter returns the part that counts people.
func (u *Upstream) Counter() *count.Counter { return &u.counter }

// State returns what the viewer is doing about its place.
func (u *Upstream) State() state.State { return u.state.State() }

// Parent returns the node's parent, or zero.
func (u *Upstream) Parent() identity.ID { return u.parent.ID() }

// AlsoFrom returns the peers besides its parent that have lately sent the viewer the stream.
func (u *Upstream) AlsoFrom(now unit.Instant) []identity.ID { return u.parent.AlsoFrom(now) }

// Standby returns the node's standby, or zero.
func (u *Upstream) Standby() identity.ID { return u.standby.Link.ID() }

// Idle reports whether the node has gone without the stream for a while.
func (u *Upstream) Idle(now unit.Instant) bool {
	return u.parent.ProgressAt == 0 || now.Sub(u.parent.ProgressAt) > tuning.IdleAfter
}
