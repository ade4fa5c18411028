package upstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// source is a viewer's downstream.Source.
type source struct{ *Upstream }

func (s source) Flowing(now unit.Instant) bool { return s.monitor.flowing(now) }
func (s source) Late(now unit.Instant) bool    { return s.monitor.late(now) }
func (s source) Fallbacks() []wire.Offer       { return s.parent.fallbacks.All() }

func (s source) Lateness(now unit.Instant) time.Duration { return s.player.Lateness(now) }

func (s source) Congested(now unit.Instant) { s.Meter.UploadFailed(now) }

func (s source) Behind(now unit.Instant) bool {
	return s.node.Store.Head() != 0 && s.finder.farBehind(now)
}

// Deserted forgets an upload figure that has proved too high to feed anyone. Under a limit that feeds nobody, it has proved nothing.
func (s source) Deserted(now unit.Instant) {
	if u := s.node.Uplink; !u.Declared() && (u.Limit == 0 || s.node.SlotsIn(u.Capped(u.Limit), s.node.Tuning.FullCost) > 0) {
		s.node.Uplink.Measured(0, false)
		s.claim.trustedSince = now
		s.Meter.UploadFailed(now)
	}
}

// Advertise lets a peer that has no place yet show its room, because it may be given one for that.
func (s source) Advertise(now unit.Instant) (wire.Contact, bool) {
	self := s.node.Conns.Contact(s.assistant.link.conn(), s.twinsIntroducer().conn(), s.parent.link.conn(), s.standby.link.conn())
	return self, s.detached() || self.Reachable() && s.takesJoiners(now)
}

// detached reports whether the node has neither a parent nor children.
func (u *Upstream) detached() bool { return u.parent.link == nil && u.down.Children.Len() == 0 }

// takesJoiners is true for a node that is waiting for its own first chunk, because joiners can start
// on the same one. It is false for one that is still clearing its first backlog, which they would inherit,
// unless it has just restarted. If other relays have too, they need that backlog, and the tree would otherwise regrow one level at a time.
func (s source) takesJoiners(now unit.Instant) bool {
	l, m := s.parent.link, &s.monitor
	aboutToStart := l != nil && s.node.Store.Head() == 0 && l.feed.head == 0 && m.trouble == healthy && now.Sub(m.since) < time.Second
	return aboutToStart || (m.caughtUp || s.resuming()) && m.flowing(now) && s.player.Lateness(now) < tuning.TooLateToRelay
}

// resuming reports whether the node has just restarted. Its first backlog is then the seconds that orphans have missed.
func (s source) resuming() bool {
	tip, played := s.node.Store.Tip(), s.player.PlayedBefore
	return played != 0 && tip != nil && tip.Seq-played <= tuning.ResumeWithin
}

func (s source) CanServe(now unit.Instant, m *wire.Attach) bool {
	store := s.node.Store
	sameEpoch := m.Head.Epoch() == store.Head().Epoch()
	switch {
	case m.Intent == wire.Join:
		return s.takesJoiners(now) && (!s.Behind(now) || s.Lateness(now) <= tuning.LeafLateness)
	case !s.Flowing(now) || m.Head.Epoch() > store.Head().Epoch():
		return false
	case sameEpoch && m.Head < store.Base():
		return m.MaySkip
	case sameEpoch && m.Tip.Sub(store.Tip().Time) >= tuning.CloseEnough:
		return false // a trial would only send the asker slices that it has, and it would not move
	case m.Intent == wire.Climb:
		return !s.Late(now)
	case m.Intent < wire.Rescue || m.Head == 0:
		return s.player.Lateness(now) < tuning.TooLateToRelay
	}
	// An orphan is served only by a peer that has what it lacks, which none of its own descendants can have.
	return !sameEpoch || m.Head < store.Head() && store.Tip().Time.Sub(store.At(m.Head).Time) >= m.Lead
}
