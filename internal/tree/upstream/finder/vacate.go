package finder

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// A quarter of a crowd can be fed only by open hosts, so those invite their other children to move. But they know of few places,
// and all their children hear of the same ones. So such a child also asks one of its own servers.

// askToVacate runs when the parent invites the node to move. One that was taken in as an orphan does not wait for that.
func (f *Finder) askToVacate(now unit.Instant) {
	n := f.Node
	if len(n.OwnServers()) == 0 || now < f.vacateAt || !f.holdsScarceSlot() {
		return
	}
	f.vacateAt = now.Add(tuning.MoveTime - tuning.SlowRound)
	f.Asker.AskToVacate(now)
}

func (f *Finder) holdsScarceSlot() bool {
	n := f.Node
	return n.StrictArePressed() && f.Parent.Link.Peer.Reach == wire.Open && n.Position.Depth() > 1 && !nat.NeedsOpen(new(n.Conns.NAT.Self())) && f.Standing.Size() <= tuning.LargestToVacate
}

// leavePhone looks for a place in which the node can relay, if it is below a phone and has the upload to.
func (f *Finder) leavePhone(now unit.Instant) {
	n := f.Node
	switch {
	case n.WastedSlots() == 0:
		f.vacateBackoff = 0
	case now < f.vacateAt || !f.MayClimb(now) || f.Parent.Late(now):
	default:
		f.vacateAt = now.Add(f.vacateBackoff.Next(n.Rand, tuning.MoveTime, tuning.LastRetry))
		if len(n.OwnServers()) > 0 {
			f.Asker.AskToVacate(now)
		}
		f.Vacate(now, slices.Concat(f.Parent.Fallbacks.Best(), n.Position.Outside.Best()))
	}
}

// Vacate tries the places that the server has named, apart from other open hosts'.
func (f *Finder) Vacate(now unit.Instant, offers []wire.Offer) {
	if !f.State.Searches() {
		f.move(now)
	}
	f.Consider(slices.DeleteFunc(slices.Clone(offers), func(o wire.Offer) bool { return o.Room == 0 || o.Reach == wire.Open })...)
}
