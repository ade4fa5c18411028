package upstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tuning"
)

// maxRoundTrips is how many round trips the mean is over.
const maxRoundTrips = 16

// claim is what a viewer tells others of itself.
type claim struct {
	u *Upstream
	// trustedSince is when it started playing, or last failed its children.
	trustedSince unit.Instant
	roundTrip    time.Duration // the mean, to peers that were not chosen for being near
	roundTrips   int
	// standsIn says that this is the small picture's node of a viewer that has been watching, and lacks the full one.
	standsIn bool
}

func (c *claim) noteRoundTrip(rtt time.Duration) {
	c.roundTrips = min(c.roundTrips+1, maxRoundTrips)
	c.roundTrip += (min(rtt, time.Second) - c.roundTrip) / time.Duration(c.roundTrips)
}

// reported returns how many of its slots a joiner can say that it brings. A relay
// behind a symmetric NAT reports only what it feeds, because few joiners can reach it. So does one whose trial has just failed.
func (c *claim) reported(now unit.Instant, slots int) int {
	if self := c.u.node.Conns.NAT.Self(); nat.NeedsOpen(&self) || c.u.trial.failedLately(now) {
		return min(slots, c.u.down.Children.Staying())
	}
	return slots
}

// newcomer reports whether the node has yet to start playing.
func (c *claim) newcomer() bool {
	state := c.u.player.State()
	return state == playout.Joining || state == playout.Queued
}

// joiner reports whether the node must wait behind those who are watching. A viewer that has played either picture is one of those in both trees.
func (c *claim) joiner() bool { return c.newcomer() && !c.speaksForViewers() }

// speaksForViewers reports whether somebody who has been watching depends on the node, whatever it has played itself:
// the same viewer in the other picture, or a screen that it has been feeding indoors.
func (c *claim) speaksForViewers() bool {
	return c.standsIn || c.u.indoors.feeder.Len() > 0 && c.u.monitor.caughtUp && !c.u.node.Position.OnTrial
}

// StandsIn says whether the viewer has been watching and now depends on u, which gets the small picture.
func (u *Upstream) StandsIn(standsIn bool) { u.claim.standsIn = standsIn }

// age returns how long the node has been playing and has not failed its children.
// Time in the queue does not count, so that it gives no seniority over those who were watching.
func (c *claim) age(now unit.Instant) time.Duration {
	if c.newcomer() {
		c.trustedSince = now
	}
	return now.Sub(c.trustedSince)
}

// rank returns the node's claim to a place near the origin.
func (c *claim) rank(now unit.Instant) wire.Rank {
	n := c.u.node
	slots := n.Slots()
	if n.Twin != nil { // slots that are now the other picture's count for as long as children hold them
		slots = max(slots, min(n.Account.Counted(), n.SafeSlots()))
	}
	if c.u.parent.last.ID.IsZero() {
		slots = c.reported(now, n.SafeSlots()) // a joiner's rank matters only when room is short
		if n.Small() && c.u.twin.claim.newcomer() && len(n.OwnServers()) > 0 && !n.Conns.NAT.Open() && n.Bulletins.Newest.Enough.Has(wire.OverIPv4) {
			slots = 0 // a trial for another's place would delay its first picture by seconds
		}
	}
	size := c.u.down.Subtree.Dependants()
	hop := c.roundTrip
	if n.Narrow { // it makes up each delay slowly, and passes that on
		hop += tuning.MostQueueAllowed
	}
	return wire.Rank{Upload: n.Uplink.Capacity(), Slots: uint16(slots), Size: size, Age: c.age(now), Hop: hop}
}

// totals returns the node's own part of its subtree's figures.
func (c *claim) totals(now unit.Instant) wire.Totals {
	n, player := c.u.node, c.u.player
	depth, lag := n.Position.Depth(), min(player.Lag(now), time.Minute)
	t := wire.Totals{
		Size: 1, Depths: uint32(depth), MaxDepth: uint8(depth), LagSum: lag, MaxLag: lag,
	}
	if player.State() == playout.Behind {
		t.Behind = 1
	}
	return t
}
