package upstream

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tuning"
)

// Receive handles a packet on a connection that this node has dialled.
func (u *Upstream) Receive(now unit.Instant, c *conn.Conn, p *wire.Packet) {
	l := c.Role.(*parent.Link)
	if l == u.parent.Link {
		u.line.Heard(now, now.Sub(l.HeardAt))
	}
	_, lostBefore := l.Counts()
	skipped, late := c.Arrived(now, p)
	if l.Feed != nil {
		l.Feed.Note(now, &l.Lane, p.Num, skipped, late)
	}
	switch m := p.Msg.(type) {
	case nil:
		u.measureLine(now, l, p, lostBefore)
		u.onData(now, l, &p.Data)
	case *wire.Pulse:
		if l.Feed != nil {
			l.Feed.Head = m.Head
			u.parent.ReportStrain(now, l)
		}
	case *wire.Heartbeat:
		viewer{u}.OnHeartbeat(now, l, m)
	case *wire.Reply:
		u.onReply(now, l, m)
	case *wire.Stamp:
		u.onStamp(now, m)
	case *wire.Leave:
		u.finder.OnLeave(now, l, m)
	case *wire.Advice:
		u.finder.OnAdvice(now, l, m)
	case *wire.Openings:
		u.onOpenings(now, l, m)
	case *wire.Probe:
		if l == u.parent.Link {
			u.down.TimeProbe(now, c, m)
		}
	case *wire.Bye:
		u.node.Conns.Drop(now, c)
	}
}

// measureLine takes a packet of the stream. The link had lost so many datagrams before it.
func (u *Upstream) measureLine(now unit.Instant, l *parent.Link, p *wire.Packet, lostBefore uint32) {
	n := u.node
	// A queue in TCP may come from a window that is too small for the full picture, and a nearer parent would cure that.
	mayBeWindow := n.Conns.NAT.Traits().OverTCP && !n.Small()
	u.line.Downlink.Arrived(now, p.Size(), l.NewestQueue(), n.Rate, mayBeWindow)
	if n.Small() {
		u.line.AcquitIfWide(&u.counterpart.line, u.counterpart.parent.Link != nil)
		u.counterpart.line.CarriedBeside(now, p.Size())
	}
	if _, lost := l.Counts(); !mayBeWindow || u.rest.HasSmall { // a mistake then costs only the full picture, until the next try
		u.line.Shortfall.Met(l.NewestQueue()-n.Stall, p.Datagrams(), max(0, int(int32(lost-lostBefore))))
	}
	u.line.Shortfall.Arrived(now, l.Peer.ID, p, n.Store.Head(), n.Rate)
	quick := l.Indoors() || l.Feed == nil || l.Feed.Heartbeat == nil || l.Feed.Heartbeat.Quick
	u.line.Judge(now, p.Waited > lane.StrainQueue || n.Rounds.Stalled(now), quick)
}

func (u *Upstream) onData(now unit.Instant, l *parent.Link, d *wire.Data) {
	if l.Feed == nil {
		u.standby.FedInVain(now, l)
		return
	}
	slice, store := u.parent.Assemble(now, l, d), u.node.Store
	if slice == nil {
		return
	}
	head := store.Head()
	if u.player.Add(now, slice) {
		if u.parent.NewSliceAt = now; slice.Pos+1 >= store.End() { // a repair may be from before the rate changed
			u.node.Rate = slice.Rate
		}
		u.down.Stored(now, slice)
		u.indoors.feeder.Stored(now, slice)
	}
	if beat := l.Feed.Heartbeat; beat != nil && beat.Base > store.Head() && u.finder.MaySkip(now) {
		u.player.SkipTo(beat.Base)
	}
	u.parent.ReportStrain(now, l)
	progress := store.Head() != head
	if progress {
		if u.parent.ProgressAt == 0 && l.Feed.Swap {
			u.node.Rounds.Now(now) // the child whose place it takes can move to it now
		}
		u.parent.Progressed(now)
	}
	if l != u.parent.Link {
		sparesLine := l.Indoors() && playout.MostInHand-store.Behind(slice) > tuning.Low
		u.finder.JudgeTrial(now, l, slice, progress || sparesLine)
	}
}

// OnHeartbeat takes one from the parent, or from a candidate that is on trial.
func (u viewer) OnHeartbeat(now unit.Instant, l *parent.Link, m *wire.Heartbeat) {
	if l.Feed == nil {
		return
	}
	n := u.node
	if !l.ValidPath(m.Path, n.ID) {
		n.Conns.Close(now, l.Conn) // two moves at once have made a loop
		return
	}
	if l.Feed.Heartbeat = m; l != u.parent.Link {
		return
	}
	if m.Ticket != nil && l.Peer.ID == n.Conns.OriginID {
		u.parent.Ticket = m.Ticket
	}
	if m.Sibling != 0 {
		u.down.Children.Promise(now, m.Sibling)
	}
	news := n.Follow(now, m)
	// In a large crowd, only those who carry much of it keep the origin to fall back on. It could not answer everyone's dials.
	if u.parent.Fallbacks.Add(now, m.Fallbacks); n.Position.Audience/tuning.CrowdRate > u.standing.Size() {
		u.parent.Fallbacks.Remove(n.Conns.OriginID)
	}
	if m.Prove {
		u.Meter.Prove(now, l.Conn, n)
	}
	if u.onBulletin(m.Bulletin) || news {
		u.down.PositionChanged(now)
	}
}

func (u *Upstream) onReply(now unit.Instant, l *parent.Link, m *wire.Reply) {
	if !l.Answered(now, m, &u.line) {
		return
	}
	if !l.Indoors() {
		u.asker.SeenBy(now, l.Peer.Addr, m.Observed)
	}
	switch {
	case u.finder.Awaits(l):
		u.finder.Answered(now, l, m)
	case u.standby.Awaits(l):
		u.standby.Answered(now, l, m)
	case u.rendezvous.Awaits(l):
		u.rendezvous.Answered(now, l, m)
	case m.Answer != wire.Granted:
		u.node.Conns.Close(now, l.Conn)
	default:
		u.standby.Renewed(now, l)
		u.rendezvous.Renewed(now, l)
	}
}

// Closed takes a connection that has closed out of every role that it had.
func (u *Upstream) Closed(now unit.Instant, c *conn.Conn) {
	l, ok := c.Role.(*parent.Link)
	if !ok {
		return
	}
	u.finder.Forget(l)
	u.standby.Release(l)
	u.rendezvous.Release(l)
	if u.parent.Closed(now, l) {
		u.finder.ParentLost(now)
	}
}
