// Package standing is what a viewer tells others of itself: whether it is a joiner, what room it brings, and how it ranks.
package standing

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/local"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tuning"
)

// Config is what a Standing is worked out from.
type Config struct {
	Node   *local.Node
	Player *playout.Player
	Down   *downstream.Downstream
	Line   *line.Line
	Parent *parent.Parent
	// Neighbours are the screens that the viewer feeds in its building.
	Neighbours interface{ Len() int }
}

// Standing is a viewer's claim to a place.
type Standing struct {
	Born unit.Instant // when its user began to wait
	// WaitedBefore is how long that user had been here before the page was last reloaded.
	WaitedBefore time.Duration
	Person       bool // it is not a server
	// StandsIn says that this is the small picture's node of a viewer that has been watching, and lacks the full one.
	StandsIn    bool
	Counterpart *Standing // the other picture's, or nil

	c            Config
	trustedSince unit.Instant // when it started playing, or last failed its children
	returnsUntil unit.Instant
	// After a failed trial the node says that it brings no room, until doubtedUntil or until its reach changes.
	doubtedUntil unit.Instant
	doubted      wire.Reach
	backoff      unit.Backoff
}

// New returns the standing of a viewer that starts now.
func New(now unit.Instant, c Config, person bool) Standing {
	return Standing{Born: now, Person: person, c: c, trustedSince: now}
}

// Newcomer reports whether the node has yet to start playing.
func (s *Standing) Newcomer() bool {
	shown := s.c.Player.State()
	return shown == playout.Joining || shown == playout.Queued
}

// Joiner reports whether the node must wait behind those who are watching. A viewer that has played either picture is one of those in both trees.
func (s *Standing) Joiner() bool { return s.Newcomer() && !s.SpeaksForViewers() }

// Waited returns how long the user has been here, which decides the viewer's turn for the full picture.
func (s *Standing) Waited(now unit.Instant) time.Duration { return now.Sub(s.Born) + s.WaitedBefore }

// Return says that the node had a place until its page was reloaded, and had been playing for so long.
func (s *Standing) Return(now unit.Instant, age time.Duration) {
	s.returnsUntil, s.trustedSince = now.Add(tuning.ReturnFor), now.Add(-age)
}

// Returns reports whether the node still has the claim of that place. It may then have any free slot, but takes none from a viewer.
func (s *Standing) Returns(now unit.Instant) bool { return now < s.returnsUntil }

// SpeaksForViewers reports whether somebody who has been watching depends on the node, whatever it has played itself:
// the same viewer in the other picture, or a screen that it has been feeding indoors.
func (s *Standing) SpeaksForViewers() bool {
	return s.StandsIn || s.c.Neighbours.Len() > 0 && s.c.Parent.CaughtUp && !s.c.Node.Position.OnTrial
}

// Detached reports whether the node has neither a parent nor children.
func (s *Standing) Detached() bool { return s.c.Parent.Link == nil && s.c.Down.Children.Len() == 0 }

// Size returns how many peers the node's subtree has, itself included.
func (s *Standing) Size() uint32 { return s.c.Down.Subtree.Totals().Size }

// Reported returns how many of its slots a joiner can say that it brings. A relay
// behind a symmetric NAT reports only what it feeds, because few joiners can reach it. So does one whose trial has just failed.
func (s *Standing) Reported(now unit.Instant, slots int) int {
	if self := s.c.Node.Conns.NAT.Self(); nat.NeedsOpen(&self) || now < s.doubtedUntil && self.Reach == s.doubted || s.SettlesForLeaf(now) {
		return min(slots, s.c.Down.Children.Staying())
	}
	return slots
}

// SettlesForLeaf reports whether the node is a phone that has asked in vain for a place in which it could relay. Only other devices can
// give it one, and a crowd may have too few of those. It then waits like any leaf, and asks again for a part of each minute.
func (s *Standing) SettlesForLeaf(now unit.Instant) bool {
	const asksFor = 20 * time.Second
	return s.c.Node.IsPhone() && !s.c.Node.Small() && s.c.Parent.Link == nil && s.Newcomer() && now.Sub(s.Born)%time.Minute > asksFor
}

// FailedTrial notes that the viewer whose place this one was to take could not reach it.
func (s *Standing) FailedTrial(now unit.Instant) {
	n := s.c.Node
	s.doubtedUntil, s.doubted = now.Add(s.backoff.Next(n.Rand, tuning.FirstTrialRetry, tuning.LastTrialRetry)), n.Conns.NAT.Self().Reach
}

// HasFailedTrial reports whether that has ever happened.
func (s *Standing) HasFailedTrial() bool { return s.doubtedUntil != 0 }

// FailedChildren takes away the node's seniority.
func (s *Standing) FailedChildren(now unit.Instant) { s.trustedSince = now }

// age returns how long the node has been playing and has not failed its children.
// Time in the queue does not count, so that it gives no seniority over those who were watching.
func (s *Standing) age(now unit.Instant) time.Duration {
	if s.Newcomer() && !s.Returns(now) {
		s.trustedSince = now
	}
	return now.Sub(s.trustedSince)
}

// Rank returns the node's claim to a place near the origin.
func (s *Standing) Rank(now unit.Instant) wire.Rank {
	n := s.c.Node
	slots := n.Slots()
	if n.Counterpart != nil { // slots that are now the other picture's count for as long as children hold them
		slots = max(slots, min(n.Account.Counted(), n.SafeSlots()))
	}
	if s.c.Parent.Last.ID.IsZero() {
		slots = s.Reported(now, n.SafeSlots()) // a joiner's rank matters only when room is short
		if n.Small() && s.Counterpart.Newcomer() && len(n.OwnServers()) > 0 && !n.Conns.NAT.Open() && n.Bulletins.Newest.Enough.Has(wire.OverIPv4) {
			slots = 0 // a trial for another's place would delay its first picture by seconds
		}
	}
	hop := s.c.Line.RoundTrip()
	if n.Narrow { // it makes up each delay slowly, and passes that on
		hop += tuning.MostQueueAllowed
	}
	return wire.Rank{Upload: n.Uplink.Capacity(), Slots: uint16(slots), Size: s.c.Down.Subtree.Dependants(), Age: s.age(now), Hop: hop}
}

// Attach returns the next request on l, with all that it says of the viewer whatever the intent is.
func (s *Standing) Attach(now unit.Instant, l *parent.Link, intent wire.Intent) *wire.Attach {
	return &wire.Attach{Intent: intent, Try: l.Ask(now, intent), Rank: s.Rank(now), Self: s.c.Down.Subtree.SelfOffer(now), Parent: s.c.Parent.Last}
}

// Totals returns the node's own part of its subtree's figures.
func (s *Standing) Totals(now unit.Instant) wire.Totals {
	n, player := s.c.Node, s.c.Player
	depth, lag := n.Position.Depth(), min(player.Lag(now), time.Minute)
	t := wire.Totals{
		Size: 1, Depths: uint32(depth), MaxDepth: uint8(depth), LagSum: lag, MaxLag: lag,
	}
	if player.State() == playout.Behind {
		t.Behind = 1
	}
	return t
}
