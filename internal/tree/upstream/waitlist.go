package upstream

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tree/waitlist"
	"umbra/internal/tuning"
)

// listing is a viewer's place in the waitlist for the full picture. It belongs to the full picture's node, and the small counterpart speaks for it.
type listing struct {
	// A viewer that has had an opening is off the list until backAt, and for longer each time that it has to come back.
	backAt   unit.Instant
	backoff  unit.Backoff
	metPhone bool // one of its openings was at a phone
}

// listed reports whether the small tree speaks for the viewer, or is likely to in a moment.
func (u *Upstream) listed(now unit.Instant) bool {
	small := u.small()
	return small != nil && (showing(small.player.State()) || small.standing.Newcomer() && now.Sub(small.standing.Born) < tuning.SmallJoinPatience)
}

// waitlisted reports whether the viewer asks nobody for a place. One that brings room goes on asking, because it needs no free slot.
// So does one that has lost its parent, until it has lost the picture too.
func (u *Upstream) waitlisted(now unit.Instant) bool {
	waits := u.state.Intent() == wire.Join || u.state.Intent() == wire.Need && u.player.State() == playout.Behind
	if !waits || !u.listed(now) || u.asker.Bringing(now) > 0 {
		return false
	}
	// An opening is chosen for a whole class, and may not suit this viewer. A small audience can afford to ask for one that does.
	return u.listing.backoff == 0 && u.state.Intent() == wire.Join || u.counterpart.node.Position.Audience >= tuning.SmallAudience
}

// Waitlisted implements ask.Viewer.
func (u viewer) Waitlisted(now unit.Instant) bool { return u.waitlisted(now) }

// wantsPlace reports whether the viewer would take an opening now.
func (u *Upstream) wantsPlace(now unit.Instant) bool {
	switch {
	case !u.state.Searches() || u.node.Quitting || u.indoors.StayIn || now < u.listing.backAt:
		return false
	case u.state.Joins():
		return u.finder.Empty()
	}
	return u.state.InNeed() && u.finder.CutOff()
}

// goesFirst reports whether the viewer comes before those who have waited longer: it has lost its place, it brings room, or it is a building's head.
func (u *Upstream) goesFirst(now unit.Instant) bool {
	return u.state.Intent() == wire.Need || u.asker.Bringing(now) > 0 || u.feedsOpenViewers() || u.indoors.screen.LeadsBuilding()
}

// feedsOpenViewers reports whether the viewer is a strong relay behind a symmetric NAT, in a crowd so large that it has viewers with open ports.
// Only those can use its slots, so it cannot win a place by adopting the holder. But each that it feeds leaves a slot for somebody else.
func (u *Upstream) feedsOpenViewers() bool {
	n := u.node
	return u.counterpart.node.Position.Audience > tuning.LargeCrowd && n.SafeSlots() >= tuning.SymmetricSlots && nat.NeedsOpen(new(n.Conns.NAT.Self()))
}

// waitlistFigures returns the viewer's own part of the waitlist, or nil.
func (u *Upstream) waitlistFigures(now unit.Instant) *waitlist.Figures {
	if !u.state.Searches() && u.player.Admitted() {
		u.listing.backoff = 0
	}
	if !u.wantsPlace(now) || u.spoilsOpenings(now) {
		return nil
	}
	waited := u.standing.Waited(now)
	self := wire.Waiters{Count: 1, Longest: waited, Mean: waited}
	if u.goesFirst(now) {
		self.First = 1
	}
	var own waitlist.Figures
	own[nat.ClassOf(new(u.node.Conns.NAT.Self()))] = self
	return &own
}

// spoilsOpenings reports whether the viewer stays off the list, because it would be first for the slots of phones and can use none. It asks for a place instead.
func (u *Upstream) spoilsOpenings(now unit.Instant) bool {
	return (u.listing.metPhone || u.node.IsPhone()) && u.role().Has(wire.Branch) && (!u.waitlisted(now) || u.node.Uplink.Capacity() == 0)
}

// onOpenings passes on what the parent in the small picture's tree has sent, and gives the full picture's node those that are for it.
func (u *Upstream) onOpenings(now unit.Instant, l *parent.Link, m *wire.Openings) {
	if l != u.parent.Link || !u.node.Small() {
		return
	}
	u.counterpart.TakeOpenings(now, u.down.Subtree.PassOpenings(now, m.List))
}

func (u *Upstream) sendOpenings(now unit.Instant, m *wire.Openings) {
	if u.parent.Link != nil {
		u.node.Conns.Send(now, u.parent.Link.Conn, m)
	}
}

// TakeOpenings has a viewer that waits try the offers.
func (u *Upstream) TakeOpenings(now unit.Instant, offers []wire.Offer) {
	if len(offers) > 0 && u.wantsPlace(now) {
		l := &u.listing
		l.metPhone = l.metPhone || offers[0].Features.Has(wire.FeedsLeaves)
		l.backAt = now.Add(l.backoff.Next(u.node.Rand, tuning.FirstOpeningPause, tuning.LastOpeningPause))
		u.finder.TakeOffers(offers)
	}
}
