package upstream

import (
	"bytes"

	"umbra/internal/base/unit"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// parent receives the stream and heartbeats, and reports back. A candidate that is on trial sends and gets the same.
type parent struct {
	u         *Upstream
	link      *link        // nil while there is no parent
	last      wire.Contact // the present parent, or the one that was lost
	others    otherSenders
	fallbacks local.OfferList // peers outside the parent's subtree
	ticket    *wire.Ticket    // the newest from an origin that fed this node
}

// feed is the state of a connection on which the stream has been asked for.
type feed struct {
	lane.Receiver
	head      chunk.Pos       // the first slice that the sender says it lacks
	heartbeat *wire.Heartbeat // its newest
	swap      bool            // one of its children gives way to this node
	fed       bool            // some data has come

	reportedAt unit.Instant
	got, lost  uint32 // the connection's counts at that report
}

func (p *parent) onHead(now unit.Instant, l *link, head chunk.Pos) {
	if l.feed == nil {
		return
	}
	l.feed.head = head
	p.reportStrain(now, l)
}

// reportStrain tells the sender at once of delay or loss. A slice that has just come must be stored first, or the report would show it as lost.
func (p *parent) reportStrain(now unit.Instant, l *link) {
	if got, lost := l.Counts(); now.Sub(l.feed.reportedAt) >= tuning.ReportGap && !l.Busy(now) &&
		(l.Queue() > lane.StrainQueue || lane.Lossy(got-l.feed.got, lost-l.feed.lost)) {
		p.report(now, l, nil)
	}
}

func (p *parent) onData(now unit.Instant, l *link, d *wire.Data) {
	if l.feed == nil {
		p.u.standby.fedInVain(now, l)
		return
	}
	u, store := p.u, p.u.node.Store
	l.feed.fed, l.feed.head = true, d.Head
	if l != p.link {
		p.others.heard(now, l.Peer.ID)
	}
	raw := l.feed.Assemble(d)
	if raw == nil {
		p.reportStrain(now, l)
		return
	}
	slice := store.At(d.Pos)
	if slice == nil || !bytes.Equal(slice.Raw, raw) {
		var err error
		if slice, err = u.verifier.Slice(raw); err != nil {
			u.node.Counters.Forged++
			u.finder.avoid(now, l)
			u.node.Conns.CloseWith(now, l.Conn, &wire.Bye{Failed: true})
			return
		}
	}
	head := store.Head()
	if u.player.Add(now, slice) {
		if u.monitor.newSliceAt = now; slice.Pos+1 >= store.End() { // a repair may be from before the rate changed
			u.node.Rate = slice.Rate
		}
		u.down.Stored(now, slice)
		u.indoors.feeder.Stored(now, slice)
	}
	if beat := l.feed.heartbeat; beat != nil && beat.Base > store.Head() && u.finder.maySkip(now) {
		u.player.SkipTo(beat.Base)
	}
	p.reportStrain(now, l)
	progress := store.Head() != head
	if progress {
		if u.monitor.progressAt == 0 && l.feed.swap {
			u.node.Rounds.Now(now) // the child whose place it takes can move to it now
		}
		u.monitor.progressed(now)
	}
	if l != p.link {
		sparesLine := l.Indoors() && store.Behind(slice) < tuning.FarBehind
		u.finder.judgeTrial(now, l, slice, progress || sparesLine)
	}
}

func (p *parent) onHeartbeat(now unit.Instant, l *link, m *wire.Heartbeat) {
	if l.feed == nil {
		return
	}
	u, n := p.u, p.u.node
	if !u.validPath(l, m.Path) {
		n.Conns.Close(now, l.Conn) // two moves at once have made a loop
		return
	}
	if l.feed.heartbeat = m; l != p.link {
		return
	}
	if m.Ticket != nil && l.Peer.ID == n.Conns.OriginID {
		p.ticket = m.Ticket
	}
	if m.Sibling != 0 {
		u.down.Children.Promise(now, m.Sibling)
	}
	news := n.Follow(now, m)
	// In a large crowd, only those who carry much of it keep the origin to fall back on. It could not answer everyone's dials.
	if p.fallbacks.Add(now, m.Fallbacks); n.Position.Audience/tuning.CrowdRate > u.down.Subtree.Totals().Size {
		p.fallbacks.Remove(n.Conns.OriginID)
	}
	if m.Prove {
		u.Meter.Prove(now, l.Conn, n)
	}
	if u.onBulletin(m.Bulletin) || news {
		u.down.PositionChanged(now)
	}
}

// replace makes l the parent, and returns the old one or nil.
func (p *parent) replace(l *link) (old *link) {
	old, p.link, p.last, l.Peer.Permit = p.link, l, l.Peer.Contact, wire.Permit{}
	p.fallbacks.Clear()
	if old != nil {
		p.others.heard(old.HeardAt, old.Peer.ID)
	}
	return old
}

// reportAll reports to the parent, and to any candidate that is on trial.
func (p *parent) reportAll(now unit.Instant) {
	u := p.u
	if p.link != nil {
		p.link.feed.DropBefore(u.node.Store.Head())
		p.report(now, p.link, u.down.Subtree.Summary(now, u.claim.rank(now)))
	}
	for _, a := range u.finder.attempts {
		if a.granted != 0 {
			p.report(now, a.link, nil)
		}
	}
}

func (p *parent) report(now unit.Instant, l *link, summary *wire.Summary) {
	l.feed.reportedAt = now
	l.feed.got, l.feed.lost = l.Counts()
	m := &wire.Report{Feedback: l.Feedback(now), Nacks: l.feed.Nacks(now), Summary: summary}
	m.Head, m.Want = p.want(now)
	m.Settled = l.feed.Settled(&l.Lane)
	p.u.node.Conns.Send(now, l.Conn, m)
}

// want returns the first slice that the node needs, and what else a parent must know to send it nothing in vain.
func (p *parent) want(now unit.Instant) (chunk.Pos, wire.Want) {
	head, store := p.u.player.Want(now), p.u.node.Store
	if head == 0 {
		return 0, wire.Want{From: p.u.player.WantFrom(now)}
	}
	return head, wire.Want{Held: wire.HeldOf(head, store.End(), store.Has)}
}

// sendNacks asks for lost datagrams again, and returns when that is next due.
func (p *parent) sendNacks(now unit.Instant) unit.Instant {
	next := p.nack(now, p.link)
	for _, a := range p.u.finder.attempts {
		next = min(next, p.nack(now, a.link))
	}
	return next
}

func (p *parent) nack(now unit.Instant, l *link) unit.Instant {
	if l == nil || l.feed == nil {
		return unit.Never
	}
	if now >= l.feed.NackDue() {
		p.report(now, l, nil)
	}
	return l.feed.NackDue()
}
