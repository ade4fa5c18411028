package upstream

import (
	"time"

	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/upstream/state"
)

// A phone may be locked at any moment, so it feeds only leaves. Two rules make that so: a viewer that is a wire.Branch
// never goes to a phone, and one that is below a phone has no slots. journal/phones-that-relay.md has the measurements.

// measuredWithin is how long a viewer whose upload is not known yet stays away from phones. So does a page that is still busy with its own start.
const measuredWithin = 10 * time.Second

// role returns the features that depend on the node's part in its tree.
func (u *Upstream) role() (features wire.Features) {
	if u.node.IsPhone() && u.node.MayRelay() {
		features |= wire.FeedsLeaves
	}
	if u.down.Children.Len() > 0 || u.wantsToRelay() {
		features |= wire.Branch
	}
	return features
}

// wantsToRelay reports whether a node that has no children would lose slots below a phone, and can afford to look elsewhere.
func (u *Upstream) wantsToRelay() bool {
	n := u.node
	switch {
	case !n.MayRelay() || u.state.InNeed():
		return false
	case n.BelowPhone:
		return n.WastedSlots() > 0 && !u.finder.CutOff() && !u.state.Is(state.Orphaned)
	case n.Small():
		return !u.standing.StandsIn && !u.counterpart.standing.Newcomer()
	}
	now := n.Rounds.WakeAt()
	measuring := (n.Uplink.Capacity() == 0 || n.TooBusyToRelay()) && now.Sub(u.standing.Born) < measuredWithin
	return (measuring || n.SafeSlots() > 0) && !u.standing.SettlesForLeaf(now) && !nat.NeedsOpen(new(n.Conns.NAT.Self()))
}

func (u *Upstream) belowPhone() bool {
	return u.parent.Link != nil && u.parent.Link.Peer.Features.Has(wire.FeedsLeaves)
}
