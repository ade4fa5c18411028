// Package upstream is how a viewer gets the stream: it asks for a place, finds a parent,
// judges it, keeps a standby ready, and moves when the parent fails or a better place is offered.
package upstream

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/census"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/local"
	"umbra/internal/tree/measure"
	"umbra/internal/tree/notes"
	"umbra/internal/tuning"
)

// Upstream joins the parts of this package. It must not be copied after Init.
type Upstream struct {
	Meter *measure.Meter // the twin shares it
	// Restocked takes the batches of permits that answer Restock.
	Restocked func(now unit.Instant, batches []wire.Offer)
	Notes     *notes.Reader // nil if nobody reads them here

	node     *local.Node
	down     *downstream.Downstream
	player   *playout.Player
	verifier chunk.Verifier
	twin     *Upstream // the last that was paired with this one

	parent     parent
	line       line
	monitor    monitor
	finder     finder
	standby    standby
	assistant  assistant
	asker      asker
	timekeeper timekeeper
	claim      claim
	trial      trial
	lateness   lateness
	downlink   downlink
	sharing    sharing
	shortfall  shortfall
	rest       rest
	outlook    outlook
	counter    counter
	waiting    waiting
	dualStack  dualStack
	witness    witness
	news       news
	indoors    indoors
	standing   standing
	supply     supply
}

// Init prepares u, and starts to join. The witness is shown to the origin, as tree.ViewerConfig describes.
func (u *Upstream) Init(now unit.Instant, node *local.Node, down *downstream.Downstream, player *playout.Player, verifier chunk.Verifier, witness *chunk.Proof, person bool) {
	u.node, u.down, u.player, u.verifier = node, down, player, verifier
	u.Meter = measure.New(node, measured{u})
	u.parent = parent{u: u}
	u.line = line{u: u}
	u.monitor = monitor{u: u}
	u.finder = finder{search: search{u: u}}
	u.standby = standby{booking{search: search{u: u}}}
	u.assistant = assistant{booking{search: search{u: u}}}
	u.asker = asker{u: u, born: now, witness: witness}
	u.timekeeper = timekeeper{u: u}
	u.dualStack = dualStack{u: u}
	u.news = news{u: u}
	u.standing = standing{u: u}
	u.claim = claim{u: u, trustedSince: now}
	u.trial = trial{u: u}
	u.lateness = lateness{u: u}
	u.sharing = sharing{u: u}
	u.rest = rest{u: u}
	u.waiting = waiting{u: u}
	u.counter = counter{u: u, person: person}
	u.finder.begin(now, wire.Join)
}

// link is the role of a connection that this node has dialled.
type link struct {
	*conn.Conn
	feed    *feed // nil unless the stream has been asked for
	counted census.Link

	asked    wire.Intent
	askedAt  unit.Instant // of the newest request; zero once it is answered
	try      uint8        // the number of that request
	firstTry uint8        // of the first that asked the same
}

func (*link) InUse() bool            { return true }
func (*link) Timeout() time.Duration { return tuning.ConnTimeout }

// conn and id may be called on a nil link.
func (l *link) conn() *conn.Conn {
	if l == nil {
		return nil
	}
	return l.Conn
}

func (l *link) id() identity.ID {
	if l == nil {
		return identity.ID{}
	}
	return l.Peer.ID
}

func (u *Upstream) searches() [3]*search {
	return [3]*search{&u.finder.search, &u.standby.search, &u.assistant.search}
}

// Receive handles a packet on a connection that this node has dialled.
func (u *Upstream) Receive(now unit.Instant, c *conn.Conn, p *wire.Packet) {
	l := c.Role.(*link)
	if l == u.parent.link {
		u.line.heard(now, now.Sub(l.HeardAt))
	}
	_, lostBefore := l.Counts()
	skipped, late := c.Arrived(now, p)
	if l.feed != nil {
		l.feed.Note(now, &l.Lane, p.Num, skipped, late)
	}
	switch m := p.Msg.(type) {
	case nil:
		// A queue in TCP may come from a window that is too small for the full picture, and a nearer parent would cure that.
		mayBeWindow := u.node.Conns.NAT.Traits().OverTCP && !u.node.Small()
		u.downlink.arrived(now, p.Size(), l.NewestQueue(), u.node.Rate, mayBeWindow)
		if u.node.Small() {
			u.acquitWideLine()
			u.twin.downlink.alsoCarried(p.Size())
			u.twin.shortfall.alsoCarried(now, p.Size())
		}
		if _, lost := l.Counts(); !mayBeWindow || u.rest.hasSmall { // a mistake then costs only the full picture, until the next try
			u.shortfall.met(l.NewestQueue()-u.node.Stall, p.Datagrams(), max(0, int(int32(lost-lostBefore))))
		}
		u.shortfall.arrived(now, l.Peer.ID, p, u.node.Store.Head(), u.node.Rate)
		u.parent.onData(now, l, &p.Data)
	case *wire.Pulse:
		u.parent.onHead(now, l, m.Head)
	case *wire.Heartbeat:
		u.parent.onHeartbeat(now, l, m)
	case *wire.Reply:
		u.onReply(now, l, m)
	case *wire.Stamp:
		u.timekeeper.onStamp(now, m)
	case *wire.Leave:
		u.finder.onLeave(now, l, m)
	case *wire.Advice:
		u.finder.onAdvice(now, l, m)
	case *wire.Openings:
		u.onOpenings(now, l, m)
	case *wire.Probe:
		if l == u.parent.link {
			u.down.TimeProbe(now, c, m)
		}
	case *wire.Bye:
		u.node.Conns.Drop(now, c)
	}
}

// OnAnswer handles a plain message from an entry peer or the origin, and reports whether m is one.
func (u *Upstream) OnAnswer(now unit.Instant, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Welcome:
		u.asker.onWelcome(now, m)
		u.dualStack.onWelcome(now, m)
	case *wire.PlainStamp:
		u.timekeeper.onStamp(now, &m.Stamp)
	case *wire.Outdated:
		u.asker.onOutdated(now, m)
	case *wire.Notes:
		if u.Notes != nil {
			u.Notes.Receive(now, m)
		}
	case *wire.Roster:
		u.onRoster(now, m)
	case *wire.LineVerdict:
		u.sharing.onVerdict(now, m)
	default:
		return false
	}
	return true
}

// request asks the peer on l to be a parent, a standby or an assistant.
func (u *Upstream) request(now unit.Instant, l *link, intent wire.Intent) {
	l.try++
	if l.askedAt == 0 || intent != l.asked {
		l.firstTry = l.try
	}
	l.askedAt, l.asked = now, intent
	m := &wire.Attach{Intent: intent, Try: l.try, Rank: u.claim.rank(now), Self: u.down.Subtree.SelfOffer(now), Parent: u.parent.last}
	if intent.Feeds() {
		m.Head, m.Want = u.parent.want(now)
		// A parent that has told this node to go has not failed by falling silent, so its own slot is not free.
		m.Lead, m.Silent = u.monitor.lead, u.monitor.trouble == silent && !u.finder.urgent
		if intent == wire.Join && !u.node.Small() {
			m.Played = u.player.Played
		}
		m.MaySkip, m.Permit, m.Newcomer = u.finder.maySkip(now), l.Peer.Permit, u.claim.joiner()
		if intent == wire.Need && l.Peer.ID == u.node.Conns.OriginID {
			m.Ticket = u.parent.ticket
		}
		// While the parent delivers, a trial with a peer that is behind cannot succeed, and would use up the time for a move.
		if m.Head != 0 && (intent < wire.Rescue && (!u.finder.urgent || u.monitor.trouble == healthy) || u.node.Narrow) {
			m.Tip = u.node.Store.Tip().Time
		}
		if m.Head != 0 && u.player.TwoOrigins { // whatever the intent, the other may be in a later epoch
			m.From = u.player.NextBegan()
		}
		if m.Downlink = u.downlink.limit(now); u.node.Conns.NAT.Traits().OverTCP {
			m.Downlink = u.node.Rate.Times(u.node.Tuning.SlotCost) // a backlog at a server's pace would overrun the connection
		} else if u.node.Narrow {
			m.Downlink = u.downlink.most()
		} else if u.shortfall.tooSlow {
			m.Downlink = u.node.Rate // a backlog at full pace would cost the neighbours on its line their stream
		}
		if l.feed == nil {
			l.feed = new(feed)
		}
	}
	u.node.Conns.Send(now, l.Conn, m)
}

func (u *Upstream) onReply(now unit.Instant, l *link, m *wire.Reply) {
	if m.Try-l.firstTry > l.try-l.firstTry || l.askedAt == 0 {
		return // it answers an earlier question
	}
	if m.Try == l.try {
		if l.try == 1 {
			l.RTT = 0 // the handshake's figure was only an upper bound
		}
		l.SampleRTT(now.Sub(l.askedAt))
	}
	if l.firstTry == 1 {
		u.claim.noteRoundTrip(l.RTT)
	}
	l.askedAt, l.Peer.Depth = 0, m.Depth
	moved := !l.Indoors() && u.node.Conns.NAT.SeenByPeer(now, m.Observed, l.Peer.Addr == u.asker.observer)
	if moved {
		u.asker.checkAddress(now)
	}
	switch {
	case u.finder.awaits(l):
		u.finder.answered(now, l, m)
	case u.standby.awaits(l):
		u.standby.answered(now, l, m)
	case u.assistant.awaits(l):
		u.assistant.answered(now, l, m)
	case m.Answer != wire.Granted:
		u.node.Conns.Close(now, l.Conn)
	default:
		u.standby.renewed(now, l)
		u.assistant.renewed(now, l)
	}
}

// Closed takes a connection that has closed out of every role that it had.
func (u *Upstream) Closed(now unit.Instant, c *conn.Conn) {
	l, ok := c.Role.(*link)
	if !ok {
		return
	}
	if l.feed != nil && l.askedAt != 0 { // the answer and the stream may be on their way
		u.parent.others.heard(now, l.Peer.ID)
	}
	for _, s := range u.searches() {
		s.forget(l)
	}
	u.standby.release(l)
	u.assistant.release(l)
	if u.parent.link == l {
		u.parent.others.heard(l.HeardAt, l.Peer.ID)
		u.parent.link = nil
		u.monitor.parentLost(now)
	}
}

// Advance does what is due, and returns when to call it next.
func (u *Upstream) Advance(now unit.Instant) unit.Instant {
	u.indoors.advance(now)
	u.counter.advance(now, false)
	u.trial.follow(now)
	u.lateness.advance(now)
	u.player.Held = u.player.Held || u.lateness.holds() || u.shortfall.suspect()
	return min(
		u.Meter.Advance(now), u.player.Advance(now), u.monitor.watch(now),
		u.finder.advance(now), u.standby.advance(now), u.assistant.advance(now),
		u.asker.advance(now), u.timekeeper.advance(now), u.parent.sendNacks(now), u.testify(now), u.readNotes(now),
	)
}

// Round sums up the subtree, reports it to the parent, and keeps the other connections in order.
func (u *Upstream) Round(now unit.Instant) {
	u.sharing.round(now)
	u.rest.round(now)
	u.node.Narrow = u.downlink.narrow(u.node.Rate, u.down.FastestTimed())
	totals := u.claim.totals(now)
	u.indoors.feeder.AddTo(&totals)
	u.down.Subtree.Update(now, totals)
	if u.node.Small() {
		u.down.Subtree.SetOwnWait(now, u.twin.standing.figures(now))
	}
	var climber *wire.Rank
	if u.finder.mayClimb(now) && u.downlink.limit(now) == 0 && !u.node.Narrow && u.node.Uplink.Capacity() != 0 {
		climber = new(u.claim.rank(now))
	}
	u.down.Subtree.Promote(now, climber)
	u.finder.avoided.Expire(now)
	u.player.RepairTime, u.player.SkipMargin = u.line.repairTime(), u.skipMargin()
	u.parent.reportAll(now)
	u.counter.advance(now, true)
	u.standby.keep(now)
	u.assistant.keep(now)
	u.node.Conns.SparesStrangers = u.detached() && u.node.SafeSlots() > 0 && !u.node.Conns.NAT.Open() && !u.node.Conns.NAT.Traits().Browser
	if u.parent.link != nil {
		u.node.Conns.TestReach(now, u.parent.link.Conn, u.standby.link.conn())
	} else if u.assistant.link != nil {
		u.node.Conns.TestReach(now, u.assistant.link.Conn, nil)
	}
	u.asker.round(now)
	u.finder.makeRoom(now)
	u.Meter.Round(now)
	u.waiting.round(now)
	u.dualStack.round(now)
	u.news.round(now)
}

// Woke says that the machine slept, so that the origin's time must be asked for again.
func (u *Upstream) Woke(now unit.Instant) {
	u.player.Clock.Unset()
	if u.twin != nil { // it may have left its tree, and then nobody else tells it
		u.twin.player.Clock.Unset()
	}
	u.claim.trustedSince = now
}

// AddEntries gives the node more entry peers to ask. It tries them in a random order, so that a crowd spreads over them.
func (u *Upstream) AddEntries(addrs []netip.AddrPort) {
	if u.Notes != nil {
		u.Notes.AddEntries(addrs)
	}
	u.supply.addNamed(addrs)
	for _, i := range u.node.Rand.Perm(len(addrs)) {
		if !slices.Contains(u.asker.entries, addrs[i]) {
			u.asker.entries = append(u.asker.entries, addrs[i])
		}
	}
}

// Parent returns the node's parent, or zero.
func (u *Upstream) Parent() identity.ID { return u.parent.link.id() }

// Standby returns the node's standby, or zero.
func (u *Upstream) Standby() identity.ID { return u.standby.link.id() }

// Waiting returns the origin's guess at the time left in the queue, and how long it has left questions unanswered.
func (u *Upstream) Waiting(now unit.Instant) (wait, unanswered time.Duration) {
	if u.asker.firstOpen != 0 {
		unanswered = now.Sub(u.asker.firstOpen)
	}
	return u.asker.wait, unanswered
}

// Idle reports whether the node has gone without the stream for a while.
func (u *Upstream) Idle(now unit.Instant) bool {
	return u.monitor.progressAt == 0 || now.Sub(u.monitor.progressAt) > tuning.IdleAfter
}

// Source returns the node's stream, as its children depend on it.
func (u *Upstream) Source() downstream.Source { return source{u} }

// validPath reports whether a parent's path ends with the parent, and does not pass through this node.
func (u *Upstream) validPath(from *link, path []identity.Tag) bool {
	return len(path) > 0 && len(path) < wire.MaxDepth && path[len(path)-1] == from.Peer.ID.Tag() && !slices.Contains(path, u.node.ID.Tag())
}
