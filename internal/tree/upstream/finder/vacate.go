package finder

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/reserve"
	"umbra/internal/tuning"
)

// A quarter of a crowd can be fed only by open hosts, so those invite their other children to move. But they know of few places,
// and all their children hear of the same ones. So such a child also asks one of its own servers.

// largestToVacate is the largest subtree that does so. Larger ones stay near the top, which keeps the tree shallow.
const largestToVacate = 64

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
	pressed := n.Bulletins.Signed != nil && reserve.Pressed(&n.Bulletins.Signed.Kept).Has(wire.StrictIPv4)
	return pressed && f.Parent.Link.Peer.Reach == wire.Open && n.Position.Depth() > 1 && !nat.NeedsOpen(new(n.Conns.NAT.Self())) && f.Standing.Size() <= largestToVacate
}

// Vacate tries the places that the server has named, apart from other open hosts'.
func (f *Finder) Vacate(now unit.Instant, offers []wire.Offer) {
	if !f.State.Searches() {
		f.move(now)
	}
	f.Consider(slices.DeleteFunc(slices.Clone(offers), func(o wire.Offer) bool { return o.Room == 0 || o.Reach == wire.Open })...)
}
