package upstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/census"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tuning"
)

// source is a viewer's downstream.Source.
type source struct{ *Upstream }

func (u source) Late(now unit.Instant) bool { return u.parent.Late(now) }
func (u source) Fallbacks() []wire.Offer    { return u.parent.Fallbacks.All() }

func (u source) Flowing(now unit.Instant) bool {
	return u.parent.Flowing(now) && !u.player.HoldsHollow(now)
}

func (u source) InHand(now unit.Instant) time.Duration { return u.player.InHand(now) }

func (u source) Congested(now unit.Instant) { u.Meter.UploadFailed(now) }

func (u source) Behind(now unit.Instant) bool {
	return u.node.Store.Head() != 0 && u.parent.FarBehind(now)
}

// Deserted forgets an upload figure that has proved too high to feed anyone. Under a limit that feeds nobody, it has proved nothing.
func (u source) Deserted(now unit.Instant) {
	if up := u.node.Uplink; !up.Declared() && (up.Limit == 0 || u.node.SlotsIn(up.Capped(up.Limit), u.node.Tuning.FullCost) > 0) {
		u.node.Uplink.Measured(0, false)
		u.standing.FailedChildren(now)
		u.Meter.UploadFailed(now)
	}
}

// Advertise lets a peer that has no place yet show its room, because it may be given one for that.
func (u source) Advertise(now unit.Instant) (wire.Contact, bool) {
	self := u.node.Conns.Contact(u.rendezvous.Link.Connection(), u.rendezvous.CounterpartsIntroducer().Connection(), u.parent.Link.Connection(), u.standby.Link.Connection())
	return self, u.standing.Detached() || self.Reachable() && u.takesJoiners(now)
}

// takesJoiners is true for a node that is waiting for its own first chunk, because joiners can start
// on the same one. It is false for one that is still clearing its first backlog, which they would inherit,
// unless it has just restarted. If other relays have too, they need that backlog, and the tree would otherwise regrow one level at a time.
func (u source) takesJoiners(now unit.Instant) bool {
	l, m := u.parent.Link, &u.parent
	aboutToStart := l != nil && u.node.Store.Head() == 0 && l.Feed.Head == 0 && m.Trouble == parent.Healthy && now.Sub(m.Since) < time.Second
	return aboutToStart || (m.CaughtUp || u.resuming()) && m.Flowing(now) && u.InHand(now) > tuning.Spent && !u.player.HoldsHollow(now)
}

// resuming reports whether the node has just restarted. Its first backlog is then the seconds that orphans have missed.
func (u source) resuming() bool {
	tip, played := u.node.Store.Tip(), u.player.PlayedBefore
	return played != 0 && tip != nil && tip.Seq-played <= tuning.ResumeWithin
}

func (u source) CanServe(now unit.Instant, m *wire.Attach) bool {
	store := u.node.Store
	sameEpoch := m.Head.Epoch() == store.Head().Epoch()
	switch {
	case u.player.HoldsHollow(now):
		return false
	case m.Intent == wire.Join:
		return u.takesJoiners(now) && (!u.Behind(now) || u.InHand(now) >= tuning.EnoughToMove)
	case !u.Flowing(now) || m.Head.Epoch() > store.Head().Epoch():
		return false
	case sameEpoch && m.Head < store.Base():
		return m.MaySkip || store.Bridges(m.Head)
	case sameEpoch && m.Tip.Sub(store.Tip().Time) >= tuning.CloseEnough:
		return false // a trial would only send the asker slices that it has, and it would not move
	case m.Intent == wire.Climb:
		return !u.Late(now)
	case m.Intent < wire.Rescue || m.Head == 0:
		return u.InHand(now) > tuning.Spent
	}
	// An orphan is served only by a peer that has what it lacks, which none of its own descendants can have.
	return !sameEpoch || m.Head < store.Head() && store.Tip().Time.Sub(store.At(m.Head).Time) >= m.Lead
}

func (u source) Count(_ unit.Instant, from *census.Link, m *wire.Count) {
	u.counter.Relay.Receive(from, m)
}

// Source returns the node's stream, as its children depend on it.
func (u *Upstream) Source() downstream.Source { return source{u} }
