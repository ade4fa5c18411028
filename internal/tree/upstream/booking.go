package upstream

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// booking is a connection that carries no stream, and the search for one. The other peer must confirm it every few seconds.
type booking struct {
	search
	link        *link // nil while there is none
	confirmedAt unit.Instant
	onlyToTime  bool // the origin is booked to time the node. It takes too few guests to stay on as its introducer.
}

func (b *booking) advance(now unit.Instant) unit.Instant {
	if !b.active {
		return unit.Never
	}
	b.retryDue(now)
	next := b.proceed(now)
	b.active = len(b.attempts) > 0
	return next
}

func (b *booking) answered(now unit.Instant, l *link, m *wire.Reply) {
	conns := &b.u.node.Conns
	if m.Answer != wire.Granted {
		b.u.parent.fallbacks.Remove(l.Peer.ID)
		conns.Close(now, l.Conn)
		return
	}
	b.forget(l)
	if b.link != nil {
		conns.Close(now, b.link.Conn)
	}
	b.end(now)
	b.link, b.confirmedAt, b.backoff = l, now, 0
}

func (b *booking) renew(now unit.Instant, intent wire.Intent) {
	if since := now.Sub(b.confirmedAt); since > tuning.RenewLimit {
		b.u.node.Conns.Close(now, b.link.Conn)
	} else if since > tuning.RenewEvery {
		b.u.request(now, b.link, intent)
	}
}

func (b *booking) renewed(now unit.Instant, l *link) {
	if b.link == l {
		b.confirmedAt = now
	}
}

// release ends the booking if it is on l.
func (b *booking) release(l *link) {
	if b.link == l {
		b.link = nil
	}
}

// standby is a peer that has agreed to consider taking this node if its parent fails.
type standby struct{ booking }

// maxStandbyCandidates are tried in one search.
const maxStandbyCandidates = 3

func (s *standby) keep(now unit.Instant) {
	u := s.u
	if s.link != nil && u.finder.attemptOn(s.link) == nil {
		s.renew(now, wire.Standby)
	}
	// TCP carries more the shorter the round trip is, so a viewer that it holds back tries standbys until one is nearer than its parent.
	capped := u.downlink.cappedAt > u.monitor.since && now.Sub(u.downlink.cappedAt) < tuning.DownlinkFullFor
	if capped && s.link != nil && u.parent.link != nil && s.link.RTT < u.parent.link.RTT*4/5 && !u.finder.active {
		u.finder.restart(now, wire.Displaced)
		u.finder.reuse(now, s.link)
	}
	if s.active || now < s.retryAt || !u.monitor.flowing(now) || u.finder.active || u.node.Quitting {
		return
	}
	// A large subtree should not land much deeper, so it keeps looking for a higher standby.
	deepest := wire.MaxDepth
	if s.link != nil && !capped {
		if deepest = int(s.link.Peer.Depth) - 1; u.down.Subtree.Totals().Size < tuning.QuickRoundSize || deepest < u.node.Position.Depth()-1 {
			return
		}
	}
	candidates, pause := maxStandbyCandidates, tuning.FirstSearchPause
	if s.mostlyRefused() {
		if u.node.Small() && u.down.Children.Len() == 0 && len(u.node.OwnServers()) > 0 {
			return // it has the time to ask them
		}
		size := time.Duration(max(1, u.down.Subtree.Totals().Size))
		candidates, pause = 1, tuning.LeafStandbyPause/size/size
		if len(u.node.OwnServers()) > 0 {
			pause *= size
		}
	}
	s.begin(now, wire.Standby)
	for _, o := range u.parent.fallbacks.Best() {
		if int(o.Depth) <= deepest && o.Room > 0 && !o.Features.Has(wire.Booked) && o.ID != u.Parent() && o.ID != s.link.id() && len(s.queue) < candidates {
			s.consider(o)
		}
	}
	if len(s.queue) > 0 {
		s.backOff(now, pause, max(pause, tuning.LastStandbyPause))
	}
}

// mostlyRefused reports whether the node carries few others, in a crowd that is short of room. Few relays there can promise a slot,
// and the handshakes of a keen search would keep joiners and orphans from their introducers.
func (s *standby) mostlyRefused() bool {
	n := s.u.node
	short := n.Small() || n.Position.Short.Has(nat.ClassOf(new(n.Conns.NAT.Self())))
	return short && s.u.HearsOfSmall() && s.u.down.Subtree.Totals().Size < tuning.QuickRoundSize && n.Position.Audience > tuning.StandbyCrowd
}

// fedInVain asks the standby again to be only that, if it still sends the stream a round trip after it was told.
func (s *standby) fedInVain(now unit.Instant, l *link) {
	if l == s.link && now.Sub(l.SentAt) > l.RTT+tuning.RequestSlack {
		s.u.request(now, l, wire.Standby)
	}
}

// parentChanged has the standby check that it is outside the new parent's subtree.
// A standby that has become the parent over another connection is let go, because a request on it would replace the feed.
func (s *standby) parentChanged(now unit.Instant) {
	if s.end(now); s.link.id() == s.u.Parent() {
		s.u.node.Conns.Close(now, s.link.Conn)
	} else if s.link != nil {
		s.u.request(now, s.link, wire.Standby)
	}
	s.retryAt = 0
}

// assistant is a peer that keeps a connection to this node (see wire.Guest). A node with no place needs one to time
// its upload and to test its reach, and a relay behind a NAT needs an open one to introduce others to it.
type assistant struct{ booking }

func (a *assistant) keep(now unit.Instant) {
	u, n := a.u, a.u.node
	placeless := (u.asker.queued || u.finder.intent == wire.Need) && u.detached() && n.Limits.MaxSlots > 0
	unmeasured := placeless && (n.Uplink.Capacity() == 0 || u.Meter.Due(now))
	// A joiner that has slots and gets no place may be refused only because nobody knows that it is open.
	refused := u.finder.intent == wire.Join && u.detached() && u.asker.answered && (u.asker.queued || now.Sub(u.finder.began) > tuning.QueuedAfter)
	untested := refused && n.SafeSlots() > 0 && n.Conns.NAT.TestDue(now.Add(tuning.RenewEvery))
	hidden := u.parent.link != nil && !n.Conns.NAT.Open() && n.SafeSlots() > 0 && n.Conns.NAT.TestedFor(now) > tuning.IntroducerAfter
	if u.twinsIntroducer() != nil && (a.link == nil || n.Small()) {
		hidden = false
	} else if a.introduces() && n.Twin != nil && !n.Conns.NAT.Open() && a.link.id() != n.Conns.OriginID {
		hidden = hidden || n.SafeSlots()+n.Twin.SafeSlots() > 0 // it is about to have a place, or its twin has one
	}
	needsOrigin := untested && !unmeasured
	if u.Meter.Hemmed(now) && u.Parent() != n.Conns.OriginID {
		needsOrigin, unmeasured, hidden = true, false, false
	}
	if l := a.link; l != nil {
		if unmeasured && !u.sharing.onLAN(l.Conn) || (untested || needsOrigin) && l.id() == n.Conns.OriginID || u.Meter.TimedBy(l.Conn) || hidden && !a.onlyToTime && nat.CanIntroduce(&l.Peer.Contact) {
			a.renew(now, wire.Guest)
			return
		}
		n.Conns.Close(now, l.Conn)
	}
	if a.active || now < a.retryAt || !unmeasured && !needsOrigin && !hidden {
		return
	}
	a.begin(now, wire.Guest)
	a.onlyToTime = u.Meter.Hemmed(now)
	a.backOff(now, tuning.FirstSearchPause, tuning.LastAssistantPause)
	if unmeasured {
		a.consider(u.asker.partners...)
		return
	}
	if needsOrigin { // it is sure to have neighbours, and a wide downlink
		a.consider(wire.Offer{Contact: wire.Contact{ID: n.Conns.OriginID}})
		return
	}
	// Open neighbours come before the neighbours' own introducers, or a whole subtree would come to use the server at its top.
	var near, theirs []wire.Offer
	neighbours := slices.Concat(u.parent.fallbacks.All(), n.Position.Outside.All(), []wire.Offer{u.parent.link.Peer})
	n.Rand.Shuffle(len(neighbours), func(i, j int) { neighbours[i], neighbours[j] = neighbours[j], neighbours[i] })
	for _, o := range neighbours {
		if !nat.CanIntroduce(&o.Contact) {
			theirs = append(theirs, nat.IntroducerAt(o))
		} else if !o.Features.Has(wire.Booked) {
			near = append(near, o)
		}
	}
	for _, addr := range u.asker.introducers {
		near = append(near, openAt(addr))
	}
	u.asker.introducers = nil
	a.consider(append(near, theirs...)...)
}

// twinsIntroducer returns the link to the twin's assistant, if that introduces others to this process, and otherwise nil. It does so for both pictures.
func (u *Upstream) twinsIntroducer() *link {
	if u.node.Twin == nil || u.twin == nil || !u.twin.assistant.introduces() {
		return nil
	}
	return u.twin.assistant.link
}

func (a *assistant) introduces() bool {
	return a.link != nil && !a.onlyToTime && nat.CanIntroduce(&a.link.Peer.Contact)
}

// measured is the node as its Meter sees it.
type measured struct{ *Upstream }

func (m measured) Partners() [3]*conn.Conn {
	usable := m.sharing.beyondLine
	return [3]*conn.Conn{usable(m.parent.link.conn()), usable(m.standby.link.conn()), usable(m.assistant.link.conn())}
}

func (m measured) Origin() *conn.Conn {
	for _, l := range [...]*link{m.parent.link, m.assistant.link} {
		if l != nil && l.id() == m.node.Conns.OriginID {
			return m.sharing.beyondLine(l.Conn)
		}
	}
	return nil
}

func (m measured) FullLoad(now unit.Instant) ([]*conn.Conn, bool) {
	children, full := m.down.Children.FullLoad(now)
	children = slices.DeleteFunc(children, func(c *conn.Conn) bool { return m.sharing.beyondLine(c) == nil })
	return children, full && m.monitor.flowing(now) && m.monitor.trouble == healthy
}

func (m measured) HasChildren() bool { return m.down.Children.Staying() > 0 }

// MeasureMissed replaces a queued joiner's assistant when measuring against it keeps failing.
func (m measured) MeasureMissed(now unit.Instant, partner *conn.Conn, misses int) {
	m.asker.expectedSlots = 0
	if partner != nil && partner == m.assistant.link.conn() && m.parent.link == nil && !m.Meter.Hemmed(now) && misses%tuning.MissesPerAssistant == 0 {
		m.node.Conns.Close(now, partner)
		m.assistant.retryAt = now
	}
}

func (m measured) MeasuredAtLeast(now unit.Instant, upload unit.Rate) {
	m.asker.expectSlots(now, m.node.SlotsIn(upload, m.node.Tuning.SafeCost))
}

func (m measured) Measured(now unit.Instant) { m.asker.slotsKnown(now) }
