package upstream

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// This file has how a viewer keeps its place and its turn while its page is reloaded.

// Resumption returns what the next process needs for that. u is the full picture's node.
func (u *Upstream) Resumption(now unit.Instant) *wire.Resumption {
	r := &wire.Resumption{
		Version: wire.Version, Ticket: u.asker.Ticket(), Waited: u.standing.Waited(now), Upload: u.Meter.Figure(), Small: u.HearsOfSmall(),
	}
	for _, node := range [...]*Upstream{u, u.small()} {
		if node != nil {
			r.Places[node.node.Conns.Picture] = node.heldPlace(now)
		}
	}
	return r
}

// heldPlace returns nil unless the viewer has a place of its own, or is looking for one that it has only just lost.
func (u *Upstream) heldPlace(now unit.Instant) *wire.HeldPlace {
	if u.parent.Last.ID.IsZero() || u.parent.Neighbour || !showing(u.player.State()) && !u.standing.Returns(now) {
		return nil
	}
	fallbacks := u.parent.Fallbacks.Best()
	if l := u.standby.Link; l != nil {
		fallbacks = slices.Insert(fallbacks, 0, l.Peer)
	}
	self, _ := source{u}.Advertise(now)
	return &wire.HeldPlace{
		Rate: u.node.Rate, Parent: u.parent.Last, Fallbacks: fallbacks[:min(len(fallbacks), wire.MaxOffers)],
		Age: u.standing.Rank(now).Age, Relayed: u.down.Children.Len() > 0, Introducer: self.Via,
	}
}

// Resume takes what an earlier process left, which has been away for so long. It is for a node that has just been made, in either picture.
func (u *Upstream) Resume(now unit.Instant, r *wire.Resumption, away time.Duration) {
	n := u.node
	if !n.Small() {
		u.standing.WaitedBefore = r.Waited + away
		u.asker.Resume(r.Ticket, r.Small)
	}
	place := r.Places[n.Conns.Picture]
	if away > tuning.ReturnWithin {
		return
	}
	if !n.Small() && r.Upload != 0 {
		u.Meter.Resume(now, r.Upload)
	}
	if place == nil {
		return
	}
	n.Rate = place.Rate
	u.parent.Fallbacks.Add(now, place.Fallbacks)
	u.standing.Return(now, place.Age)
	u.finder.Return(now, place.Parent)
	if place.Relayed {
		u.down.Children.AwaitChildren(now)
		u.rendezvous.Resume(now, place.Introducer)
	}
}

// MayReturn has a page that is closing ask its parent to keep its slot, in case that is a reload. For most viewers, any small slot will do.
func (u *Upstream) MayReturn(now unit.Instant) {
	n := u.node
	scarce := !n.Small() || nat.NeedsOpen(new(n.Conns.NAT.Self()))
	if l := u.parent.Link; l != nil && n.Conns.NAT.Traits().Browser && scarce && u.player.Admitted() {
		n.Conns.CloseWith(now, l.Conn, &wire.Bye{Away: tuning.ReloadTime})
	}
}
