package upstream

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/waitlist"
	"umbra/internal/tuning"
)

// standing is a viewer's place in the waitlist for the full picture. It belongs to the full picture's node, and the small twin speaks for it.
type standing struct {
	u *Upstream
	// A viewer that has had an opening is off the list until backAt, and for longer each time that it has to come back.
	backAt  unit.Instant
	backoff unit.Backoff
}

// small returns the process's node in the small picture's tree, or nil if it has none or u is that node.
func (u *Upstream) small() *Upstream {
	if u.node.Twin == nil || u.node.Small() {
		return nil
	}
	return u.twin
}

// HearsOfSmall reports whether the origin sends a small picture. Until a bulletin has come, an entry peer's word is enough.
func (u *Upstream) HearsOfSmall() bool {
	if bulletin := u.node.Bulletins.Signed; bulletin != nil {
		return bulletin.Small
	}
	return u.asker.toldOfSmall || u.indoors.offersSmall()
}

// showing reports whether a state is that of a viewer who has the picture.
func showing(state playout.State) bool {
	return state == playout.Live || state == playout.SourceIdle || state == playout.Ended
}

// listed reports whether the small tree speaks for the viewer, or is likely to in a moment.
func (s *standing) listed(now unit.Instant) bool {
	small := s.u.small()
	return small != nil && (showing(small.player.State()) || small.claim.newcomer() && now.Sub(small.asker.born) < tuning.SmallJoinPatience)
}

// quiet reports whether the viewer asks nobody for a place. One that brings room goes on asking, because it needs no free slot.
// So does one that has lost its parent, until it has lost the picture too.
func (s *standing) quiet(now unit.Instant) bool {
	u := s.u
	waits := u.finder.intent == wire.Join || u.finder.intent == wire.Need && u.player.State() == playout.Behind
	if !waits || !s.listed(now) || u.asker.bringing(now) > 0 {
		return false
	}
	// An opening is chosen for a whole class, and may not suit this viewer. A small audience can afford to ask for one that does.
	return s.backoff == 0 && u.finder.intent == wire.Join || u.twin.node.Position.Audience >= tuning.SmallAudience
}

// wantsPlace reports whether the viewer would take an opening now.
func (u *Upstream) wantsPlace(now unit.Instant) bool {
	f := &u.finder
	switch {
	case !f.active || u.node.Quitting || u.indoors.StayIn || now < u.standing.backAt:
		return false
	case f.intent == wire.Join:
		return len(f.attempts)+len(f.queue) == 0
	}
	return f.intent == wire.Need && f.cutOff()
}

// goesFirst reports whether the viewer comes before those who have waited longer: it has lost its place, it brings room, or it is a building's head.
func (u *Upstream) goesFirst(now unit.Instant) bool {
	return u.finder.intent == wire.Need || u.asker.bringing(now) > 0 || u.feedsOpenViewers() || u.indoors.screen.LeadsBuilding()
}

// feedsOpenViewers reports whether the viewer is a strong relay behind a symmetric NAT, in a crowd so large that it has viewers with open ports.
// Only those can use its slots, so it cannot win a place by adopting the holder. But each that it feeds leaves a slot for somebody else.
func (u *Upstream) feedsOpenViewers() bool {
	n := u.node
	return u.twin.node.Position.Audience > tuning.LargeCrowd && n.SafeSlots() >= tuning.SymmetricSlots && nat.NeedsOpen(new(n.Conns.NAT.Self()))
}

// figures returns the viewer's own part of the waitlist, or nil.
func (s *standing) figures(now unit.Instant) *waitlist.Figures {
	u := s.u
	if !u.finder.active && u.player.Admitted() {
		s.backoff = 0
	}
	if !u.wantsPlace(now) {
		return nil
	}
	waited := now.Sub(u.asker.born)
	self := wire.Waiters{Count: 1, Longest: waited, Mean: waited}
	if u.goesFirst(now) {
		self.First = 1
	}
	var own waitlist.Figures
	own[nat.ClassOf(new(u.node.Conns.NAT.Self()))] = self
	return &own
}

// onOpenings passes on what the parent in the small picture's tree has sent, and gives the full picture's node those that are for it.
func (u *Upstream) onOpenings(now unit.Instant, l *link, m *wire.Openings) {
	if l != u.parent.link || !u.node.Small() {
		return
	}
	u.twin.TakeOpenings(now, u.down.Subtree.PassOpenings(now, m.List))
}

func (u *Upstream) sendOpenings(now unit.Instant, m *wire.Openings) {
	if u.parent.link != nil {
		u.node.Conns.Send(now, u.parent.link.Conn, m)
	}
}

// TakeOpenings has a viewer that waits try the offers.
func (u *Upstream) TakeOpenings(now unit.Instant, offers []wire.Offer) {
	if len(offers) > 0 && u.wantsPlace(now) {
		s := &u.standing
		s.backAt = now.Add(s.backoff.Next(u.node.Rand, tuning.FirstOpeningPause, tuning.LastOpeningPause))
		u.finder.takeOffers(offers)
	}
}

// countsInSmall reports whether the small node counts the person, and not u, which is the full one.
// A joiner that is on its way to the small picture is in no count yet.
func (u *Upstream) countsInSmall(now unit.Instant) bool {
	small := u.small()
	switch {
	case small == nil:
		return u.claim.newcomer() && u.HearsOfSmall() && now.Sub(u.asker.born) < tuning.QueuedAfter
	case !u.player.Admitted():
		return u.player.State() != playout.Ended || showing(small.player.State())
	}
	return small.player.Admitted() && (!showing(u.player.State()) || u.rest.resting())
}

// NewestNotes returns the operator's notes, from whichever picture has brought them last.
func (u *Upstream) NewestNotes() []byte {
	if u.twin != nil {
		own, theirs := u.player.NotesSlice(), u.twin.player.NotesSlice()
		if theirs != nil && (own == nil || u.signedLater(theirs, own)) {
			return u.twin.player.Notes()
		}
	}
	return u.player.Notes()
}

// signedLater reports whether slice a is newer than b, which may be of the other picture. Two runs' clocks cannot be compared,
// so the run that last told the time comes first, and then the higher epoch.
func (u *Upstream) signedLater(a, b *chunk.Slice) bool {
	switch present := u.Clock().Run; {
	case a.Run == b.Run:
		return a.Time > b.Time
	case a.Run == present || b.Run == present:
		return a.Run == present
	}
	return a.Pos.Epoch() > b.Pos.Epoch()
}
