package tree

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/identity"
	"umbra/internal/lane"
	"umbra/internal/unit"
	"umbra/internal/wire"
)

const (
	beatEvery = 950 * time.Millisecond
	// Each level asks for wantMargin times the offers that it passes on, so that it can choose.
	wantMargin = 1.25
	// A subtree that is asked for hurriedWant slots a second reports in quick rounds.
	hurriedWant = 4
)

// position is what the node knows of its place, from its parent's beats.
type position struct {
	path      []identity.ID // from the origin to this node; shared with beats, so never changed in place
	audience  uint32
	want      float64
	tight     bool
	calmUntil unit.Instant
	queue     time.Duration    // on the way to the parent
	outside   offerList        // peers outside this node's subtree
	keepers   []netip.AddrPort // keepers.go; shared with beats, so never changed in place
}

// depth is the node's, or that which an orphan last had.
func (n *Node) depth() int { return max(0, len(n.place.path)-1) }

func (n *Node) validPath(from *conn, path []identity.ID) bool {
	return len(path) > 0 && len(path) < wire.MaxDepth && path[len(path)-1] == from.peer.ID && !slices.Contains(path, n.cfg.Self)
}

func (n *Node) onBeat(now unit.Instant, c *conn, m *wire.Beat) {
	if c.feed == nil {
		return
	}
	if !n.validPath(c, m.Path) {
		n.hangUp(now, c) // two moves at once have made a loop
		return
	}
	if c.feed.beat = m; c != n.up.parent {
		return
	}
	p := &n.place
	moved := !slices.Equal(p.path[:n.depth()], m.Path)
	if moved {
		p.path = append(slices.Clip(m.Path), n.cfg.Self)
		p.outside.clear()
	}
	news := moved || m.Tight != p.tight || float64(m.Want) > 2*p.want+hurriedWant
	p.audience, p.want, p.tight, p.queue = m.Audience, float64(m.Want), m.Tight, m.Queue
	p.calmUntil = max(p.calmUntil, now.Add(min(m.Calm, calmFor)))
	n.up.patience = max(0, n.up.patience-patienceFade)
	n.up.refuges.add(now, m.Refuges)
	p.outside.add(now, m.Outside)
	n.SetKeepers(m.Keepers)
	if m.Prove {
		n.prove(now)
	}
	if news {
		for _, ch := range n.children {
			n.send(now, ch.conn, n.beat(now, ch))
		}
	}
}

// sendBeats sends the beats that are due. One goes early if it has news of demand or of delay.
func (n *Node) sendBeats(now unit.Instant) {
	for _, ch := range n.children {
		n.audit(now, ch)
		if now.Sub(ch.beatAt) >= beatEvery || n.wantFrom(ch) > 2*ch.want+hurriedWant || ch.queued != (ch.conn.Queue() > lane.StrainQueue) {
			n.send(now, ch.conn, n.beat(now, ch))
		}
	}
}

// wantFrom shares the demand for slots among the children, by the room that each has below it.
func (n *Node) wantFrom(ch *child) uint16 {
	if ch.summary == nil {
		return 0
	}
	share := float64(n.spare(&ch.summary.Totals)) / float64(max(1, n.spare(&n.digest.totals)))
	return uint16(min(n.place.want*wantMargin*min(share, 1), math.MaxUint16/4))
}

// spare estimates the free slots in a subtree.
func (n *Node) spare(t *wire.Totals) int64 {
	slots := t.Slots
	if n.place.tight {
		slots = t.Safe
	}
	return max(0, int64(slots)-int64(t.Size)+1)
}

func (n *Node) beat(now unit.Instant, ch *child) *wire.Beat {
	p := &n.place
	m := &wire.Beat{Path: p.path, Audience: p.audience, Want: n.wantFrom(ch), Tight: p.tight, Calm: max(0, p.calmUntil.Sub(now))}
	m.Prove, m.Keepers = ch.audit.askedAt != 0, n.keepersForBeat()
	m.Queue = ch.conn.Feedback(now).Queue
	ch.beatAt, ch.want, ch.queued = now, m.Want, m.Queue > lane.StrainQueue
	if n.root != nil {
		m.Refuges = n.around(now, ch)[1:]
	} else {
		m.Refuges = p.outside.sample(n.rand, 3)
	}
	if ch.rank.Slots > 0 || ch.rank.Size > 1 || ch.summary == nil {
		m.Outside = n.around(now, ch)
	}
	return m
}

// around returns peers near a child but outside its subtree: this node, a sibling
// or two, one from further down or further out. Drawing them from close by keeps
// orphans at their depth, and spreads standbys over the whole tree.
func (n *Node) around(now unit.Instant, ch *child) []wire.Offer {
	offers := append(make([]wire.Offer, 0, wire.MaxOffers), n.selfOffer(now))
	offers[0].Room++ // the child's own slot, if it is the one that fails
	var below []wire.Offer
	start := n.rand.IntN(len(n.children))
	for i := range n.children {
		sibling := n.children[(start+i)%len(n.children)]
		if sibling == ch || sibling.summary == nil || !sibling.staying() {
			continue
		}
		if sibling.summary.Self.Room > 0 && len(offers) < wire.MaxOffers-1 {
			offers = append(offers, sibling.summary.Self)
		}
		if len(below) == 0 {
			below = sibling.summary.Refuges
		}
	}
	if len(below) > 0 && (n.root != nil || len(offers) < wire.MaxOffers-1 || n.rand.IntN(3) > 0) {
		below = below[n.rand.IntN(len(below)):]
		offers = append(offers, below[:min(len(below), wire.MaxOffers-len(offers))]...)
	}
	return append(offers, n.place.outside.sample(n.rand, wire.MaxOffers-len(offers))...)
}
