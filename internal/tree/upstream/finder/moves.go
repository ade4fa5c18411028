package finder

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tree/upstream/state"
	"umbra/internal/tuning"
)

// MayClimb reports whether the viewer is free to move by choice.
func (f *Finder) MayClimb(now unit.Instant) bool {
	return f.State.Is(state.Watching) && now >= f.stayUntil
}

// Stay keeps the viewer from moving by choice for a while.
func (f *Finder) Stay(now unit.Instant) { f.stayUntil = now.Add(tuning.StayAfterMove) }

// OnLeave starts a move that the parent asks for, or ends a trial with a candidate that has run out of room.
func (f *Finder) OnLeave(now unit.Instant, l *parent.Link, m *wire.Leave) {
	mustGo := m.Urgent || m.Search
	if l != f.Parent.Link {
		if mustGo && f.AttemptOn(l) != nil && !f.CutOff() {
			f.abandon(now, l)
		}
		return
	}
	if mustGo && f.mayFailTrial() {
		f.failTrial(now)
		return
	}
	if !f.State.Searches() || mustGo && !f.State.Pressed() && !f.State.Is(state.Orphaned) {
		f.move(now)
	}
	if mustGo {
		f.State.Press(now)
		if f.lead = 0; f.Empty() {
			f.Parent.Forgive(now)
		}
	}
	f.Consider(m.Offers...)
	if !mustGo {
		f.askToVacate(now)
	}
}

// KeepStandby renews the standby, moves to it if it is the better parent, and looks for one.
func (f *Finder) KeepStandby(now unit.Instant) {
	s := f.Standby
	if s.Link != nil && f.AttemptOn(s.Link) == nil {
		s.Renew(now)
	}
	if s.BeatsParent(now) && !f.State.Searches() {
		f.move(now)
		f.Reuse(now, s.Link)
	}
	s.Seek(now)
}

// OnAdvice passes on news of a better place, or climbs to it if the news is for this node.
func (f *Finder) OnAdvice(now unit.Instant, l *parent.Link, m *wire.Advice) {
	position := &f.Node.Position
	switch depth := position.Depth(); {
	case l != f.Parent.Link:
	case m.Route != 0:
		f.Down.Subtree.Advise(now, *m)
	case f.MayClimb(now) && now >= position.CalmUntil && int(m.Depth) == depth && int(m.To.Depth)+1 < depth:
		f.Stay(now)
		f.State.BecomeMoving(now, wire.Climb)
		f.Reset()
		f.Consider(m.To)
	}
}

// MakeRoom moves to a free slot nearby that no scarce class can use, if such a class could use the node's own.
func (f *Finder) MakeRoom(now unit.Instant) {
	n, scarce := f.Node, f.Node.Position.Scarce
	if f.rescuedBy && f.Parent.Link != nil && f.MayClimb(now) && !f.Parent.Late(now) {
		f.askToVacate(now)
	}
	f.leavePhone(now)
	if n.Small() { // those whom few relays can feed have no other picture to turn to
		scarce &^= wire.OverIPv4.Set() | wire.OpenIPv4.Set()
	}
	// The origin is reached at each of the link's addresses, so every class could use a slot there.
	if scarce == 0 || f.Parent.Link == nil || n.BelongsAtTop() || f.Standing.Newcomer() || n.Position.Depth() > 1 && scarce&nat.ServedBy(&f.Parent.Link.Peer.Contact) == 0 {
		f.roomAt = 0
		return
	}
	// A move costs time, which a late viewer does not have.
	if now < f.roomAt || !f.MayClimb(now) || now < n.Position.CalmUntil || f.Parent.Late(now) {
		return
	}
	suits := func(o wire.Offer) bool {
		return o.Free > 0 && scarce&nat.ServedBy(&o.Contact) == 0 && n.Conns.CanReach(&o.Contact)
	}
	if !slices.ContainsFunc(f.Parent.Fallbacks.All(), suits) && !slices.ContainsFunc(n.Position.Outside.All(), suits) {
		return
	}
	// A server stays in the full picture's tree, or it would hang its whole branch on a home's line for the sake of one slot.
	if stays := n.Conns.NAT.Server && n.Uplink.Declared() && !n.Small(); f.roomAt != 0 && !stays {
		offers := slices.DeleteFunc(append(f.Parent.Fallbacks.Best(), n.Position.Outside.Best()...), func(o wire.Offer) bool { return !suits(o) })
		f.move(now)
		f.Consider(offers...)
	}
	// Leaves go first, and a large crowd goes slowly enough for the bulletin to stop it.
	size := time.Duration(f.Standing.Size())
	pause := unit.Jitter(n.Rand, tuning.MakeRoomEvery*min(size, tuning.LargeSubtree/4))
	if !n.Small() || size > 1 { // a small leaf does no harm by going when it need not have
		pause += size * (f.Asker.CrowdDelay() % tuning.LastRetry)
	}
	f.roomAt = now.Add(pause)
}
