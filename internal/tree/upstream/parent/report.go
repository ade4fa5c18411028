package parent

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
)

// ReportStrain tells the sender at once of delay or loss. A slice that has just come must be stored first, or the report would show it as lost.
func (p *Parent) ReportStrain(now unit.Instant, l *Link) {
	if got, lost := l.Counts(); now.Sub(l.Feed.reportedAt) >= tuning.ReportGap && !l.Busy(now) &&
		(l.Queue() > lane.StrainQueue || lane.Lossy(got-l.Feed.got, lost-l.Feed.lost)) {
		p.Report(now, l, nil)
	}
}

// Report tells a sender what has come and what is missing. The summary may be nil.
func (p *Parent) Report(now unit.Instant, l *Link, summary *wire.Summary) {
	l.Feed.reportedAt = now
	l.Feed.got, l.Feed.lost = l.Counts()
	m := &wire.Report{Feedback: l.Feedback(now), Nacks: l.Feed.Nacks(now), Summary: summary}
	m.Head, m.Want = p.Want(now)
	m.Settled = l.Feed.Settled(&l.Lane)
	p.node.Conns.Send(now, l.Conn, m)
}

// Want returns the first slice that the node needs, and what else a parent must know to send it nothing in vain.
func (p *Parent) Want(now unit.Instant) (chunk.Pos, wire.Want) {
	head, store := p.player.Want(now), p.node.Store
	if head == 0 {
		return 0, wire.Want{From: p.player.WantFrom(now)}
	}
	return head, wire.Want{Held: wire.HeldOf(head, store.End(), store.Has)}
}

// Nack asks for lost datagrams again, and returns when that is next due. l may be nil.
func (p *Parent) Nack(now unit.Instant, l *Link) unit.Instant {
	if l == nil || l.Feed == nil {
		return unit.Never
	}
	if now >= l.Feed.NackDue() {
		p.Report(now, l, nil)
	}
	return l.Feed.NackDue()
}
