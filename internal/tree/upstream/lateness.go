package upstream

import (
	"cmp"
	"time"

	"umbra/internal/base/unit"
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
	case inHand < tuning.Spent && u.state.Searches() && !u.state.Is(state.Resting):
		l.since = now // TellLateFor does not run while the viewer is losing seconds for want of a parent
	case inHand > max(min(tuning.Dipping, playout.MostInHand-l.used-tuning.FallingBy), tuning.Spent):
		l.since = 0
		return
	case l.since == 0:
		l.since = now
	}
	watchingHere := min(cmp.Or(n.Bulletins.Newest.Watching, n.Position.Audience), n.Position.Audience) // the bulletin counts both pictures
	useless := watchingHere >= tuning.SmallAudience || n.Quitting || u.indoors.Member || n.Bulletins.Newest.Ended || u.line.Shortfall.Proven() || u.parent.Last.ID.IsZero()
	if to := u.asker.OriginAddr(); !useless && to.IsValid() && now.Sub(l.since) < tuning.TellLateFor && now.Sub(l.toldAt) >= tuning.TellLateEvery {
		l.toldAt = now
		m := &wire.Ask{Version: wire.Version, Purpose: wire.ToBeCounted, Late: true}
		u.counter.AddTo(now, m) // its line may be losing much, so each datagram repeats the counts that have no parent to go to
		n.Conns.SendPlain(now, to, m)
	}
}

// heldForLate reports whether a joiner must wait for those who are watching.
func (u *Upstream) heldForLate() bool {
	return u.node.Bulletins.Newest.Late && u.standing.Joiner() && u.standing.Person && u.node.SafeSlots() == 0 && !u.parent.Neighbour
}
