// Package downstream is a node's dealings with its children: which peers it takes, how it shares
// its uplink among them, when it asks one to move, and what it knows of its subtree.
// Viewers and the origin use it alike.
package downstream

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/census"
	"umbra/internal/tree/local"
	"umbra/internal/tree/stamp"
	"umbra/internal/tuning"
)

// Source is where the node gets the stream: a viewer's parent, or the origin's encoder.
type Source interface {
	// Flowing reports whether the stream is arriving.
	Flowing(now unit.Instant) bool
	// Late reports whether it arrives later than it should at this depth.
	Late(now unit.Instant) bool
	// Behind reports whether it arrives so late that a joiner here would have little time in hand.
	Behind(now unit.Instant) bool
	// InHand returns how much longer the node can wait for the next slice.
	InHand(now unit.Instant) time.Duration
	// Advertise returns how to reach the node, and whether it may offer its room to others.
	Advertise(now unit.Instant) (self wire.Contact, hasRoom bool)
	// CanServe reports whether the node has what the asker needs, now and from here on.
	CanServe(now unit.Instant, m *wire.Attach) bool
	// Fallbacks returns peers outside the parent's subtree.
	Fallbacks() []wire.Offer
	// Congested says that the upload figure has been cut.
	Congested(now unit.Instant)
	// Deserted says that the last child has left because it was not being fed.
	Deserted(now unit.Instant)
	// Count takes a child's count of people.
	Count(now unit.Instant, from *census.Link, m *wire.Count)
}

// Downstream joins the parts of this package. It must not be copied after Init.
type Downstream struct {
	Children Children
	Subtree  Subtree
	// Late says that the node trailed the origin in the last round.
	Late bool

	node        *local.Node
	counterpart *Downstream // of the node's counterpart, or nil
	source      Source
	scheduler   scheduler
	requests    requests
	mover       mover
	auditor     auditor
}

// Init prepares d.
func (d *Downstream) Init(node *local.Node, source Source) {
	d.node, d.source = node, source
	d.Children = Children{node: node}
	d.Subtree = Subtree{node: node, source: source, children: &d.Children}
	d.scheduler = scheduler{node: node, children: &d.Children}
	d.auditor = auditor{node: node, children: &d.Children}
	d.mover = mover{node: node, source: source, children: &d.Children, subtree: &d.Subtree}
	d.requests = requests{node: node, source: source, children: &d.Children, subtree: &d.Subtree, scheduler: &d.scheduler, mover: &d.mover}
}

// link is the role of a connection that another peer has dialled.
type link struct {
	*conn.Conn
	child *child // nil unless the stream goes down this connection

	client   wire.Intent // Standby or Rendezvous, if that was granted
	clientOf identity.ID // the parent of a peer that uses this node as its standby

	try      uint8        // of the newest request
	requests unit.Bucket  // one byte for each that came
	stamps   unit.Bucket  // the same, for the time
	lifts    unit.Bucket  // and for openings
	shown    unit.Rate    // the best upload that the peer has shown this node
	got      uint32       // the datagrams that the peer says it has had
	gotAt    unit.Instant // when that last rose
	counted  census.Link
	replaced bool // another connection with the same key has taken the child's place
}

func (l *link) InUse() bool { return l.child != nil || l.client != 0 }

func (l *link) Timeout() time.Duration {
	return tuning.ConnTimeout
}

// Receive handles a packet on a connection that another peer has dialled.
func (d *Downstream) Receive(now unit.Instant, c *conn.Conn, p *wire.Packet) {
	c.Arrived(now, p)
	l, known := c.Role.(*link)
	if !known {
		l = &link{Conn: c}
		c.Role = l
		d.Children.awaited.reached(now) // this is the first packet on a new connection, so the dialler has had its answer
	}
	if l.child != nil {
		l.child.lease.SetSilent(false)
	}
	switch m := p.Msg.(type) {
	case *wire.Attach:
		d.requests.onAttach(now, l, m)
	case *wire.Report:
		d.onReport(now, l, m)
	case *wire.Count:
		if l.child != nil || l.replaced {
			d.source.Count(now, &l.counted, m)
		}
	case *wire.StampRequest:
		if l.child != nil && l.stamps.Take(now, 8*2*unit.Rate(time.Second/tuning.StampEvery), 1, tuning.AttachBurst) {
			d.node.Stamps.Add(stamp.Request{Leaf: m.Leaf, Child: c.Name()})
		}
	case *wire.Openings:
		d.Subtree.onLifted(now, l, m)
	case *wire.Probe:
		if l.InUse() {
			d.TimeProbe(now, c, m)
		}
	case *wire.Hollow:
		l.onHollow(now, m)
	case *wire.Bye:
		d.onBye(now, l, m)
	}
}

func (d *Downstream) onReport(now unit.Instant, l *link, m *wire.Report) {
	ch := l.child
	if ch == nil {
		return
	}
	if m.Got != l.got {
		l.got, l.gotAt = m.Got, now
	}
	if d.scheduler.onReport(now, ch, m) {
		d.node.Counters.Congestions++
		d.node.Rounds.Now(now)
		d.source.Congested(now)
	}
	if m.Summary != nil && d.Subtree.plausible(ch, m.Summary) {
		d.Subtree.absorb(now, ch, d.auditor.believe(now, ch, m.Summary))
	}
	if m.Summary != nil {
		d.mover.invitePredecessor(now, ch, m.Head != 0)
	}
}

func (d *Downstream) onBye(now unit.Instant, l *link, m *wire.Bye) {
	wasChild := l.child != nil
	awaited := wasChild && l.child.lease.Successor() != nil
	if wasChild && m.Away != 0 && l.child.settled() && l.child.staying() {
		d.Children.keepFor(now, &l.Peer.Contact, m.Away)
	}
	d.node.Conns.Drop(now, l.Conn)
	if wasChild && m.Failed && d.Children.Staying() == 0 && (d.counterpart == nil || d.counterpart.Children.Staying() == 0) {
		d.source.Deserted(now)
	}
	if wasChild && m.Swap {
		d.Children.keepForExchange(now)
	}
	if awaited || !d.Children.many() {
		d.TellTrials(now)
	}
}

// Closed says that a connection has closed.
func (d *Downstream) Closed(c *conn.Conn) {
	if l, ok := c.Role.(*link); ok && l.child != nil {
		d.Children.remove(l.child)
		d.node.Account.Ledger.Reassign()
	}
}

// Stored offers a new slice to the children.
func (d *Downstream) Stored(now unit.Instant, s *chunk.Slice) { d.scheduler.stored(now, s) }

// Send sends what the uplink allows, and returns when there may be more to send.
func (d *Downstream) Send(now unit.Instant) unit.Instant { return d.scheduler.send(now) }

// TimeProbe takes a probe from a neighbour that is measuring its upload.
func (d *Downstream) TimeProbe(now unit.Instant, c *conn.Conn, m *wire.Probe) {
	d.auditor.timer.Read(now, c.Name(), m, &c.Lane)
}

// FastestTimed returns a rate that the node's downlink surely carries, by the bursts that it has timed.
func (d *Downstream) FastestTimed() unit.Rate {
	if d.node.Uplink.Declared() { // an operator's line receives at least what it sends
		return max(d.auditor.downlink, d.node.Uplink.Line())
	}
	return d.auditor.downlink
}

// AnswerProbes tells peers that are measuring their upload what arrived, and returns when to call it next.
func (d *Downstream) AnswerProbes(now unit.Instant) unit.Instant { return d.auditor.answerProbes(now) }

// Round updates the upload figure, and brings the number of children back to what that feeds.
func (d *Downstream) Round(now unit.Instant) {
	n := d.node
	d.Subtree.Pool.Expire(now)
	d.Children.promises = slices.DeleteFunc(d.Children.promises, func(p promise) bool { return now >= p.until })
	d.Children.noteAbsences(now)
	d.Children.noteCollapse(now)
	n.RendezvousClients = d.requests.clients(wire.Rendezvous)
	d.Subtree.booked = d.requests.booked(wire.Standby, d.Subtree.booked) || d.requests.booked(wire.Rendezvous, d.Subtree.booked)
	d.Subtree.TakesClients = n.MostClients(wire.Rendezvous) > n.Limits.MaxClients && !d.requests.booked(wire.Rendezvous, false)
	d.Late = d.source.Late(now)
	d.tellUplink(now)
	if !n.Position.IsRoot() {
		d.Children.noteUpload(now)
		d.Children.awaited = awaited{} // an origin that now stands by waits for nobody
	} else {
		d.Children.noteOutage(now)
	}
	if d.counterpart != nil {
		d.Children.noteCounterpart(now, &d.counterpart.Children)
	}
	d.Children.updateCredit(now, d.source)
	d.mover.shed(now)
}

// SendHeartbeats sends those that are due. One goes early if it has news of demand or of delay.
func (d *Downstream) SendHeartbeats(now unit.Instant) {
	d.auditor.round(now)
	for _, ch := range d.Children.list {
		demand := d.Subtree.demandFrom(ch)
		news := slices.Max(demand[:]) > 2*ch.told.demand+tuning.UrgentDemand || ch.told.queued != (ch.link.LineQueue(now) > lane.StrainQueue)
		if news || now.Sub(ch.told.at) >= tuning.HeartbeatEvery {
			d.node.Conns.Send(now, ch.link.Conn, d.Subtree.heartbeat(now, ch))
		}
	}
}

// PositionChanged sends every child a heartbeat at once.
func (d *Downstream) PositionChanged(now unit.Instant) {
	for _, ch := range d.Children.list {
		d.node.Conns.Send(now, ch.link.Conn, d.Subtree.heartbeat(now, ch))
	}
}

// HandOver asks all children to find another parent. They are fed meanwhile.
func (d *Downstream) HandOver(now unit.Instant) {
	for _, ch := range d.Children.list {
		if d.node.Quitting {
			ch.lease.Evict(now)
		} else {
			ch.lease.Press(now)
		}
		d.mover.tell(now, ch)
	}
}

// DropAll disconnects all children.
func (d *Downstream) DropAll(now unit.Instant) {
	for _, ch := range slices.Clone(d.Children.list) {
		d.node.Conns.Close(now, ch.link.Conn)
	}
}

// ArchiveShare returns what the archive may send now, out of an uplink of the given capacity: little
// while slices are waiting or messages have filled a declared upload, and nearly all of it otherwise.
func (d *Downstream) ArchiveShare(capacity unit.Rate) unit.Rate {
	share := tuning.ArchiveFill
	if !d.node.Uplink.Ample && (d.scheduler.waiting() || d.counterpart != nil && d.counterpart.scheduler.waiting()) || d.node.Uplink.NearlySpent() {
		share = tuning.ArchiveFloor
	}
	return d.node.Uplink.BesideMessages(max(capacity.Times(share), tuning.ArchiveTrickle, d.node.ArchiveSlot()))
}
