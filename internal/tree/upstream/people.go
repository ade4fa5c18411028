package upstream

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/census"
	"umbra/internal/tree/upstream/state"
	"umbra/internal/tuning"
)

// Speaks implements count.Viewer.
func (u viewer) Speaks(now unit.Instant) bool {
	if u.node.Small() {
		return u.counterpart.countsInSmall(now)
	}
	return !u.countsInSmall(now)
}

// countsInSmall reports whether the small node counts the person, and not u, which is the full one.
// A joiner that is on its way to the small picture is in no count yet.
func (u *Upstream) countsInSmall(now unit.Instant) bool {
	small := u.small()
	switch {
	case small == nil:
		return u.standing.Newcomer() && u.HearsOfSmall() && now.Sub(u.standing.Born) < tuning.QueuedAfter
	case !u.player.Admitted():
		return u.player.State() != playout.Ended || showing(small.player.State())
	}
	return small.player.Admitted() && (!showing(u.player.State()) || u.state.Is(state.Resting))
}

// Stuck implements count.Viewer.
func (u viewer) Stuck(now unit.Instant) (why wire.Stuck) {
	bulletin := &u.node.Bulletins.Newest
	cause := u.WaitCause(now)
	// The free slots do not suit its kind of network, or it has had a place on trial and no other viewer could connect to it.
	unsuited := bulletin.Full.Has(nat.ClassOf(new(u.node.Conns.NAT.Self()))) || u.standing.HasFailedTrial()
	switch {
	case cause == ForDownload:
		why.TooSlow = 1
	case now.Sub(u.standing.Born) < playout.MaxLag:
	case cause == ForConnection, cause == ForRoom && bulletin.Room > 0 && unsuited:
		why.OutOfReach = 1
	}
	return why
}

// NeedsSmall implements count.Viewer.
func (u viewer) NeedsSmall(now unit.Instant) bool {
	return u.node.Small() && (u.counterpart.rest.Forgone || u.counterpart.LineIsSlow(now))
}

// Children implements count.Viewer, for those indoors and outside.
func (u viewer) Children(yield func(*census.Link) bool) {
	for link := range u.down.Children.Counted {
		if !yield(link) {
			return
		}
	}
	u.indoors.feeder.Counted(yield)
}
