package upstream

import (
	"cmp"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/upstream/state"
	"umbra/internal/tuning"
)

// lateness puts viewers that are falling behind before joiners. Such a viewer tells the origin, long before it loses a chunk.
// While the bulletin says so, a joiner that brings no room does not start to play, even if it has a slot already.
type lateness struct {
	used   time.Duration // the least of its time in hand that it has lately used up
	seenAt unit.Instant
	since  unit.Instant // zero unless the viewer is falling behind
	toldAt unit.Instant
	// needyAt is when the viewer next tells the origin of a crowd that it has found no place. It is zero while it has one.
	needyAt unit.Instant
}

// tellLate needs no deadline of its own, because a viewer that is falling behind is either being fed or is searching.
func (u *Upstream) tellLate(now unit.Instant) {
	l, n := &u.lateness, u.node
	if !u.player.Admitted() {
		return
	}
	inHand := u.player.InHand(now)
	l.used, l.seenAt = min(playout.MostInHand-inHand, l.used+now.Sub(l.seenAt)/(tuning.UsedToAfter/time.Second)), now
	switch {
	case inHand < tuning.Spent && u.state.Searches() && !u.state.Rests():
		l.since = now // TellLateFor does not run while the viewer is losing seconds for want of a parent
	case inHand > max(min(tuning.Dipping, playout.MostInHand-l.used-tuning.FallingBy), tuning.Spent):
		l.since = 0
		return
	case l.since == 0:
		l.since = now
	}
	useless := u.inCrowd() || n.Quitting || u.indoors.Member || n.Bulletins.Newest.Ended || u.line.Shortfall.Proven() || u.parent.Last.ID.IsZero()
	if to := u.asker.OriginAddr(); !useless && to.IsValid() && now.Sub(l.since) < tuning.TellLateFor && now.Sub(l.toldAt) >= tuning.TellLateEvery {
		l.toldAt = now
		m := &wire.Ask{Version: wire.Version, Purpose: wire.ToBeCounted, Late: true}
		u.counter.AddTo(now, m) // its line may be losing much, so each datagram repeats the counts that have no parent to go to
		n.Conns.SendPlain(now, to, m)
	}
}

// inCrowd reports whether so many watch this picture that somebody is always late.
func (u *Upstream) inCrowd() bool {
	n := u.node
	return min(cmp.Or(n.Bulletins.Newest.Watching, n.Position.Audience), n.Position.Audience) >= tuning.SmallAudience // the bulletin counts both pictures
}

// findsNoPlace reports whether a viewer that has been watching is without a parent for longer than a repair usually takes, or is losing seconds under its own.
func (u *Upstream) findsNoPlace(now unit.Instant) bool {
	if !u.state.Is(state.Orphaned) || u.standing.Joiner() || now.Sub(u.state.Began()) < tuning.NeedyAfter {
		return false
	}
	return u.finder.CutOff() && !u.parent.Flowing(now) || u.state.InNeed() && u.player.InHand(now) < tuning.Spent
}

// tellNeedy is tellLate for a crowd. Only a viewer that has found no place tells, and the more seldom the larger the crowd is.
// So the origin gets as many words from a given share of any crowd.
func (u *Upstream) tellNeedy(now unit.Instant) {
	l, n := &u.lateness, u.node
	if !u.findsNoPlace(now) || !u.inCrowd() || n.Full().Bulletins.Newest.Tight|n.Bulletins.Newest.Tight == 0 || n.Tuning.NeedyWords == 0 || n.Quitting || u.indoors.Member || n.Bulletins.Newest.Ended || u.line.Shortfall.Proven() {
		l.needyAt = 0
		return
	}
	if l.needyAt == 0 {
		l.needyAt = now.Add(u.asker.CrowdDelay() / 2)
	}
	if to := u.asker.OriginAddr(); to.IsValid() && now >= l.needyAt {
		l.needyAt = now.Add(tuning.TellLateEvery + u.asker.CrowdDelay()/2)
		m := &wire.Ask{Version: wire.Version, Purpose: wire.ToBeCounted, Broadcast: n.Broadcast, Needy: nat.ClassOf(new(n.Conns.NAT.Self())).Set()}
		n.Conns.SendPlain(now, to, m)
	}
}

// heldForLate reports whether a joiner must wait for those who are watching.
func (u *Upstream) heldForLate(now unit.Instant) bool {
	bulletin, l := &u.node.Bulletins.Newest, u.parent.Link
	held := bulletin.Late || bulletin.Needy != 0 && l != nil && bulletin.Needy&nat.ServedBy(&l.Peer.Contact) != 0
	return held && u.standing.Joiner() && !u.standing.Returns(now) && u.standing.Person && u.node.SafeSlots() == 0 && !u.parent.Neighbour
}
