package tree

import (
	"slices"
	"time"

	"umbra/internal/lane"
	"umbra/internal/unit"
	"umbra/internal/wire"
)

const (
	// A child that is asked to move has moveTime to do it. Then it is cut off if the
	// request was urgent, and stays otherwise.
	moveTime = 3 * time.Second
	// Borrowed room is taken back after borrowFor, when the branch has calmed down.
	borrowFor = calmFor + time.Second
	// While a child is catching up, and for backlogLingers more, the headroom is its own.
	backlogLingers = time.Second
	// catchUpRate is how many seconds of handicap such a child loses in a second.
	catchUpRate = 0.4
	// A child that has not settled within settleTime has gone elsewhere.
	settleTime = 3 * time.Second
)

// dismiss asks a child to move: to the given places, or else to whatever this node knows of.
func (n *Node) dismiss(now unit.Instant, ch *child, urgent bool, first []wire.Offer) {
	if ch.urgent {
		return
	}
	offers := append(first, n.suggest(now, &ch.rank, ch.conn.peer.Reach, ch)...)
	if len(offers) == 0 && !urgent {
		ch.leaveBy = 0
		return
	}
	ch.leaveBy, ch.urgent = now.Add(moveTime), urgent
	n.send(now, ch.conn, &wire.Leave{Urgent: urgent, Offers: offers[:min(len(offers), wire.MaxOffers)]})
}

// displace moves a newcomer's victim on, now that the newcomer is in place: to
// under the newcomer, or to the slot that the newcomer left.
func (n *Node) displace(now unit.Instant, newcomer *child) {
	var offers []wire.Offer
	self, victim := newcomer.summary.Self, newcomer.victim
	if newcomer.intent == wire.Climb && newcomer.came.ID != victim.conn.peer.ID {
		offers = append(offers, newcomer.came)
	}
	if self.Room > 1 || self.Room > 0 && n.place.tight || victim.rank.Size >= newcomer.rank.Size {
		offers = slices.Insert(offers, 0, self)
	} else if self.Room > 0 {
		offers = append(offers, self)
	}
	n.dismiss(now, victim, false, offers)
}

// shed brings the number of children back to what the upload feeds.
func (n *Node) shed(now unit.Instant) {
	for i := len(n.children) - 1; i >= 0; i-- {
		n.followUp(now, n.children[i])
	}
	n.noteBacklog(now)
	anyone := func(*child) bool { return true }
	for n.staying() > n.pinchSlots() {
		n.dismiss(now, n.weakest(anyone), true, nil)
	}
	switch {
	case n.staying() <= n.slots():
		n.overfullSince = 0
	case now < n.backloggedUntil && n.countChildren(func(ch *child) bool { return ch.leaveBy != 0 }) == 0 && n.shedLightest(now):
	case n.overfullSince == 0:
		n.overfullSince = now
	case now.Sub(n.overfullSince) > borrowFor && now >= n.place.calmUntil:
		n.overfullSince = now.Add(moveTime - borrowFor)
		if ch := n.weakest(func(ch *child) bool { return ch.movable(wire.Cone) }); ch != nil {
			n.dismiss(now, ch, false, nil)
		}
	}
}

// shedLightest takes borrowed room back at once, for a subtree that needs it to catch up.
func (n *Node) shedLightest(now unit.Instant) bool {
	lightest := n.children[len(n.children)-1]
	if now.Sub(lightest.since) < moveTime || !lightest.movable(wire.Cone) {
		return false
	}
	n.dismiss(now, lightest, false, nil)
	return true
}

// noteBacklog looks for a child that is far from what this node has. A newcomer's
// first chunk does not count, nor does a child whose own downlink holds it back.
// Such a child is close to losing chunks and its siblings are not, so its handicap
// wears off: they fall up to rushedBacklog behind, and it catches up that much sooner.
func (n *Node) noteBacklog(now unit.Instant) {
	store := &n.player.Store
	for _, ch := range n.children {
		limit := rushedBacklog
		if ch.rank.Size <= 1 {
			limit *= 2
		}
		if next := ch.out.Next(store); next != nil && ch.staying() && !ch.path.Limited() && store.Tip().Time.Sub(next.Time) > limit {
			n.backloggedUntil = now.Add(backlogLingers)
			ch.handicap -= time.Duration(catchUpRate * float64(min(now.Sub(ch.easedAt), slowRound)))
			ch.easedAt = now
		}
	}
}

// followUp deals with a child that has not done what it was to do.
func (n *Node) followUp(now unit.Instant, ch *child) {
	switch {
	case ch.summary == nil && now.Sub(ch.since) > settleTime, ch.urgent && now >= ch.leaveBy:
		n.hangUp(now, ch.conn)
	case ch.urgent:
		n.send(now, ch.conn, &wire.Leave{Urgent: true, Offers: n.suggest(now, &ch.rank, ch.conn.peer.Reach, ch)})
	case ch.leaveBy != 0 && now >= ch.leaveBy:
		// It found no other place. Whoever came to take this one goes instead, unless more depend on it by now.
		ch.leaveBy = 0
		for _, other := range n.children {
			if other.victim == ch {
				if other.victim = nil; other.rank.Size > 2*ch.rank.Size {
					return
				}
				n.promote.distrusted.add(other.conn.peer.ID, now.Add(distrustFor))
				n.dismiss(now, other, n.staying() > n.pinchSlots(), nil)
			}
		}
	}
}

// onStrain acts on a child's report of delay or loss. If most children say the
// same, or the parent sees it too, the narrow part is this node's uplink.
func (n *Node) onStrain(now unit.Instant, reporter *child) {
	strained, heard := 0, 0
	var delivered unit.Rate
	for _, ch := range n.children {
		if !ch.suspect() {
			heard++
			delivered += ch.path.Delivered
		}
		if ch.path.Strained(now) {
			strained++
		}
	}
	if strained >= 2 && 2*strained > heard || n.place.queue > lane.StrainQueue && 2*strained >= heard {
		n.congested(now, delivered)
	} else {
		reporter.path.Slow(n.rate)
	}
}

func (n *Node) congested(now unit.Instant, delivered unit.Rate) {
	if n.uplink.Congested(now, delivered) {
		n.counters.Congestions++
		n.roundAt = now
		n.measure.failedAt = now
		n.remeasureLater(now)
	}
}

// childFled runs when a child has left because it was not being fed. When the
// last one has, the upload figure is not to be trusted.
func (n *Node) childFled(now unit.Instant) {
	if n.root == nil && n.cfg.Upload == 0 && n.staying() == 0 {
		n.uplink.Measured(0, false)
		n.trustedSince = now
		n.measure.failedAt = now
		n.remeasureLater(now)
	}
}
