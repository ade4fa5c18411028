package tree

import (
	"time"

	"umbra/internal/lane"
	"umbra/internal/unit"
	"umbra/internal/wire"
)

const (
	// A claim is believed up to auditSlack times what the parent has timed.
	auditSlack = 1.3
	// A child has auditTime to answer. It is a liar if it shows under liarBelow of
	// its claim and of the parent's own upload, which the parent's downlink surely carries.
	auditTime = 5 * time.Second
	liarBelow = 0.55
	// A child that failed is tested again after recheckAfter, because loss or a busy line can fail an honest one.
	recheckAfter = 2 * time.Second
	// A child proves its upload at most this often, whoever asks: its own children wait meanwhile.
	proveEvery = 2 * time.Second
)

// audit is a parent's check of the upload that a child claims.
type audit struct {
	claim    unit.Rate    // in its newest summary
	checked  unit.Rate    // the claim that the last audit was of
	askedAt  unit.Instant // zero unless an audit is open
	liar     bool
	failedAt unit.Instant // when it was last found a liar
}

// proven reports whether the parent has had its chance to test the present claim.
func (a *audit) proven() bool { return a.claim <= a.checked.Times(auditSlack) }

// postpone restarts an open audit's time limit, when the parent was too busy to time the child.
func (a *audit) postpone(now unit.Instant) {
	if a.askedAt != 0 {
		a.askedAt = now
	}
}

// audit opens or closes the check of a child's claim.
func (n *Node) audit(now unit.Instant, ch *child) {
	a, shown := &ch.audit, ch.conn.shown
	if a.liar && now.Sub(a.failedAt) >= recheckAfter {
		a.checked = 0
	}
	switch {
	case ch.summary == nil || !a.liar && ch.summary.Rank.Slots == 0 && ch.summary.Size == 1 || a.proven():
		a.askedAt = 0
	case a.claim <= shown.Times(auditSlack):
		a.checked, a.askedAt, a.liar = a.claim, 0, false
	case a.askedAt == 0:
		// When room is short, a newcomer's uplink is busy starting its own children.
		if now >= max(n.place.calmUntil, n.backloggedUntil) && (!n.place.tight || now.Sub(ch.since) > auditTime) {
			a.askedAt, ch.beatAt = now, 0
		}
	case now.Sub(a.askedAt) > auditTime:
		a.checked, a.askedAt, a.failedAt = a.claim, 0, now
		a.liar = shown < min(a.claim, n.uplink.Capacity()).Times(liarBelow)
	}
}

// believed returns what of a child's summary the node accepts.
func (n *Node) believed(ch *child, s *wire.Summary) *wire.Summary {
	a, most := &ch.audit, ch.conn.shown.Times(auditSlack)
	a.claim = s.Rank.Upload
	if !a.liar && (!a.proven() || a.claim <= most) {
		return s
	}
	kept := *s
	if a.liar {
		kept = wire.Summary{Totals: wire.Totals{Size: 1}, Rank: s.Rank, Self: wire.Offer{Contact: s.Self.Contact, Depth: s.Self.Depth}}
		kept.Rank.Slots = 0
	}
	kept.Rank.Upload = min(a.claim, most)
	kept.Rank.Slots = min(kept.Rank.Slots, uint8(n.slotsIn(most, n.tuning.SlotCost)))
	return &kept
}

// prove answers a parent's audit with a short probe.
func (n *Node) prove(now unit.Instant) {
	m := &n.measure
	if capacity := n.uplink.Capacity(); m.prober == nil && capacity > 0 && now.Sub(m.provedAt) >= proveEvery {
		m.round += 16
		m.prober, m.partner, m.proving, m.provedAt = lane.NewProof(now, m.round, n.probeFloor(), capacity), n.up.parent, true, now
	}
}
