package downstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/tree/ledger"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// auditor times the bursts with which children and rendezvous clients measure their upload, and holds each child's claim against what it has shown.
type auditor struct {
	node     *local.Node
	children *Children
	timer    lane.Timer
	downlink unit.Rate // the most that a burst has shown it to carry
}

// audit is the check of one child's claim.
type audit struct {
	claim    unit.Rate    // in its newest summary
	checked  unit.Rate    // the claim that the last audit was of
	askedAt  unit.Instant // zero unless an audit is open
	openedAt unit.Instant // askedAt before any postponement
	failed   bool
	closedAt unit.Instant // when an audit last ran out of time
	vacancy  vacancy
}

// tested reports whether the parent has had its chance to test the present claim.
func (a *audit) tested() bool { return a.claim <= a.checked.Times(tuning.AuditSlack) }

// postponable reports whether an audit is open and may still be given more time.
func (a *audit) postponable(now unit.Instant) bool {
	return a.askedAt != 0 && now.Sub(a.openedAt) < tuning.PostponeAuditFor
}

func (au *auditor) answerProbes(now unit.Instant) unit.Instant {
	n := au.node
	for now >= au.timer.Due() {
		from, answer := au.timer.Answer(now, n.Rate)
		au.noteDownlink(answer)
		c := n.Conns.Named(from)
		if c == nil {
			continue
		}
		l, incoming := c.Role.(*link)
		if incoming {
			l.shown = max(l.shown, lane.Shown(answer, n.Rate))
		}
		answer.Busy = answer.Busy || n.Narrow && answer.Count < lane.FirstCount && lane.Shown(answer, n.Rate) >= n.Rate
		if incoming && answer.Busy && l.child != nil && l.child.audit.postponable(now) {
			l.child.audit.askedAt = now // it is not the child's fault that this node was timing someone else
		}
		answer.Outpaced = answer.Outpaced || au.queuedElsewhere(now, c, answer.Queue)
		n.Conns.Send(now, c, answer)
	}
	return au.timer.Due()
}

// noteDownlink believes half of a burst's rate, or less if a stall of the node's own line may have bunched the burst up.
func (au *auditor) noteDownlink(m *wire.Probed) {
	if m.Span > 0 {
		share := m.Span.Seconds() / (m.Span + max(m.Span, au.node.Stall)).Seconds()
		au.downlink = max(au.downlink, lane.Shown(m, au.node.Rate).Times(share))
	}
}

// queuedElsewhere reports whether the given delay of a round's last probe arose before this node's downlink.
// A queue there would also have held up what came from the node's parent or children at that moment.
func (au *auditor) queuedElsewhere(now unit.Instant, prober *conn.Conn, queue time.Duration) bool {
	if queue < tuning.TellingQueue {
		return false
	}
	for c := range au.node.Conns.All() {
		if c != prober && au.steady(c) && now.Sub(c.HeardAt) <= au.node.Tuning.Pulse && c.NewestQueue() < queue/tuning.TellingRatio {
			return true
		}
	}
	return false
}

// steady reports whether c leads to the parent or to a settled child, so that its usual delay is known.
func (au *auditor) steady(c *conn.Conn) bool {
	if l, incoming := c.Role.(*link); incoming {
		return l.child != nil && l.child.summary != nil
	}
	p := &au.node.Position
	return p.Depth() > 0 && c.Peer.ID.Tag() == p.Path[p.Depth()-1]
}

// round opens and closes audits, the largest subtrees' first. It keeps no more open than the node can time at once,
// because a child whose burst goes unanswered would fail, and its whole subtree would then be left out of the summaries.
func (au *auditor) round(now unit.Instant) {
	if au.node.Uplink.Declared() { // an operator's line receives at least what it sends
		au.timer.Carries(au.node.Uplink.Capacity())
	}
	open := au.children.count(func(ch *child) bool { return ch.audit.askedAt != 0 })
	contested := au.children.count(func(ch *child) bool {
		return ch.lease.State() == ledger.Pressed && ch.lease.Left(now) < tuning.MoveTime*2/3
	}) > 0
	for _, ch := range au.children.list {
		au.audit(now, ch, open < lane.TimedAtOnce, contested)
		if ch.audit.openedAt == now {
			open++
		}
	}
}

// audit opens or closes the check of a child's claim. A claim is contested once a sibling has searched in vain for a moment, and may soon be evicted for it.
func (au *auditor) audit(now unit.Instant, ch *child, mayOpen, contested bool) {
	a, shown, position := &ch.audit, ch.link.shown, &au.node.Position
	if a.failed && now.Sub(a.closedAt) >= tuning.AuditAgainAfter {
		a.checked = 0
	}
	switch {
	case ch.summary == nil || au.node.Narrow || !a.failed && ch.summary.Rank.Slots == 0 && ch.summary.Size == 1 || a.tested():
		a.askedAt = 0
	case a.claim <= shown.Times(tuning.AuditSlack):
		a.checked, a.askedAt, a.failed = a.claim, 0, false
	case a.askedAt == 0:
		// When room is short, a newcomer's uplink is busy starting its own children.
		calm := now >= position.CalmUntil && !au.children.backlogged(now) && (!position.Tight || now.Sub(ch.lease.Since()) > tuning.AuditTime)
		if mayOpen && (calm || contested && shown == 0) {
			a.askedAt, a.openedAt, ch.told.at = now, now, 0
		}
	case now.Sub(a.askedAt) > tuning.AuditTime:
		a.checked, a.askedAt, a.closedAt = a.claim, 0, now
		// A child can show no more than this node's downlink carries.
		carried := max(au.timer.Fastest(), au.node.Rate)
		if au.node.Uplink.Declared() {
			carried = au.node.Uplink.Capacity()
		}
		a.failed = shown < min(a.claim, carried).Times(tuning.AuditFailsBelow)
	}
}

// believe returns what of a child's summary the node accepts. A child that failed its audit counts as a leaf.
func (au *auditor) believe(now unit.Instant, ch *child, s *wire.Summary) *wire.Summary {
	a, most := &ch.audit, ch.link.shown.Times(tuning.AuditSlack)
	a.claim = min(s.Rank.Upload, au.node.Rate.Times(au.node.Tuning.SafeCost*tuning.ProbedSlots)) // no burst shows more
	doubted := a.vacancy.doubts(now, s.Self.Free, au.node.Position.Tight, a.claim <= most)
	if doubted {
		s = withoutBoast(s)
	}
	if !a.failed && (!a.tested() || a.claim <= most) {
		return s
	}
	kept := *s
	if a.failed {
		kept = wire.Summary{Totals: wire.Totals{Size: 1}, Rank: s.Rank, Self: wire.Offer{Contact: s.Self.Contact, Depth: s.Self.Depth}}
		kept.Rank.Slots = 0
		kept.LagSum, kept.Depths = s.LagSum/time.Duration(s.Size), s.Depths/s.Size // or it would pull the means down
	}
	kept.Rank.Upload = min(a.claim, most)
	kept.Rank.Slots = min(kept.Rank.Slots, uint16(au.node.SlotsIn(most, au.node.Tuning.SlotCost)))
	return &kept
}
