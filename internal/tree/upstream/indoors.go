package upstream

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/building"
	"umbra/internal/tree/census"
	"umbra/internal/tuning"
)

// indoors follows the building's guide: it takes the stream from the neighbour that has it, and keeps the viewer's searches off the line meanwhile.
type indoors struct {
	building.Guide
	u      *Upstream
	screen *building.Screen
	feeder building.Feeder
	dialAt unit.Instant
	fed    bool // the present parent, or the last one, is a neighbour
}

// Enter makes the viewer part of a screen, which may be nil. It returns what feeds the screen's children.
func (u *Upstream) Enter(screen *building.Screen) *building.Feeder {
	u.indoors = indoors{u: u, screen: screen, feeder: building.NewFeeder(u.node, screen, source{u})}
	screen.Attach(u.node.Conns.Picture, &u.indoors)
	return &u.indoors.feeder
}

// Reception implements building.Receiver.
func (in *indoors) Reception(now unit.Instant) building.Reception {
	u, l := in.u, in.u.parent.link
	r := building.Reception{
		Wanted: !u.node.Quitting && !in.declines(), Depends: u.claim.standsIn, Played: u.player.Admitted(), Parent: u.parent.last.ID, Indoors: wire.IsIndoors(u.parent.last.Addr),
		Flowing: u.monitor.flowing(now), Silent: l != nil && u.monitor.trouble == silent, Relays: u.down.Children.Len() > 0,
		Healthy:  l != nil && u.monitor.trouble == healthy && now.Sub(u.monitor.progressAt) < tuning.StarvedAfter && u.player.Lateness(now) < tuning.TooLateToRelay,
		Strained: u.shortfall.choked > 0 || u.shortfall.full(), Late: u.monitor.late(now), Fitted: u.shortfall.carried > 2*tuning.LevelFor,
		Choked: u.shortfall.choked > 0, Busy: l != nil && l.Busy(now), Forged: u.node.Counters.Forged,
		SlowLine: u.shortfall.proven() || u.rest.resting() && !u.rest.forgone, HasSmall: u.HearsOfSmall(),
	}
	// The last verdict on the line stands until more comes, but a parent that has nothing to send fills no line.
	if l != nil && l.feed.head <= u.node.Store.Head() && now.Sub(u.shortfall.arrivedAt) > tuning.DownlinkInterval {
		r.Strained, r.Choked = false, false
	}
	if tip := u.node.Store.Tip(); tip != nil {
		r.Tip = tip.Time
	}
	if u.downlink.fullAt != 0 {
		r.Downlink = u.downlink.most()
	}
	if l != nil {
		r.Introducer = u.node.Conns.Contact(u.assistant.link.conn(), l.Conn, u.standby.link.conn()).Via
	}
	return r
}

// declines reports whether the viewer wants the stream from nobody. A line that was too slow is no reason to refuse a neighbour.
func (in *indoors) declines() bool { return in.u.rest.forgone || in.u.rest.resting() && in.fed }

func (in *indoors) advance(now unit.Instant) {
	u, was := in.u, in.Guide
	in.Guide = in.screen.Guide(u.node.Conns.Picture)
	l := u.parent.link
	if l != nil && l.Indoors() != in.fed { // what was found out about the one network says nothing of the other
		in.fed, u.shortfall = l.Indoors(), shortfall{}
	}
	if in.Member {
		u.finder.restUntil = now.Add(tuning.RestAfterMove)
	}
	switch {
	case in.StayIn:
		in.keepOffLine(now)
	case was.Pause && !in.Pause:
		u.finder.retryAt, u.asker.rescueAt = now, now
		if in.Downlink != 0 && !u.node.Small() { // or its first parent outside would flood the line with the backlog
			u.downlink = downlink{fullAt: now, rate: in.Downlink, since: now}
		}
	case !in.Pause && !in.Member && l != nil && in.fed:
		u.finder.onLeave(now, l, &wire.Leave{Search: true})
	}
	if !in.Feeder.IsZero() && !in.declines() && !u.node.Quitting {
		in.dialFeeder(now)
	}
}

// keepOffLine gives up the places outside that the viewer does not depend on.
func (in *indoors) keepOffLine(now unit.Instant) {
	u, f := in.u, &in.u.finder
	f.clearQueue()
	for _, a := range slices.Backward(f.attempts) {
		if !a.link.Indoors() && (a.requests == 0 || in.Shared || in.Barred) {
			f.abandon(now, a.link)
		}
	}
	if u.standby.link != nil && in.bars(&u.standby.search) {
		u.node.Conns.Close(now, u.standby.link.Conn)
	}
	if in.Shared && u.parent.link != nil && !in.fed && u.monitor.trouble != healthy {
		u.node.Conns.Close(now, u.parent.link.Conn)
	}
	if in.Barred && u.parent.link != nil {
		u.leave(now)
		f.restart(now, wire.Join)
		u.shortfall = shortfall{}
	}
	if u.player.Waiting == playout.Joining && in.Feeder.IsZero() && (in.Barred || in.offersSmall()) {
		u.player.Waiting = playout.Queued
	}
}

func (in *indoors) offersSmall() bool { return !in.screen.Guide(chunk.Small).Feeder.IsZero() }

func (in *indoors) dialFeeder(now unit.Instant) {
	u, f := in.u, &in.u.finder
	if u.Parent() == in.Feeder && in.fed && u.monitor.trouble != silent || now < in.dialAt {
		return
	}
	if slices.ContainsFunc(f.attempts, func(a attempt) bool { return a.link.Indoors() && a.link.id() == in.Feeder }) {
		return
	}
	c := u.node.Conns.Dial(now, wire.Offer{Contact: wire.Contact{ID: in.Feeder, Way: wire.Way{Addr: wire.IndoorAddr(in.Feeder)}}})
	if c == nil {
		return
	}
	switch {
	case f.active:
	case u.parent.link != nil:
		f.restart(now, wire.Displaced)
	default:
		f.restart(now, wire.Join)
	}
	l := &link{Conn: c}
	c.Role, f.attempts = l, slices.Insert(f.attempts, 0, attempt{link: l, began: now})
	in.dialAt, f.pauseUntil = now.Add(tuning.RedialAfter), 0
}

// mustSkip reports whether the viewer has come indoors far behind. Its neighbours may have begun later than it stopped, and nobody else is asked.
func (in *indoors) mustSkip(now unit.Instant) bool {
	return in.StayIn && !in.fed && in.u.finder.active && in.u.finder.farBehind(now)
}

// waitCause returns why a viewer that is kept off the line has no picture.
func (in *indoors) waitCause() WaitCause {
	if in.Barred || in.SlowLine {
		return ForDownload
	}
	return ForRoom
}

// bars reports whether a search must not look outside.
func (in *indoors) bars(s *search) bool {
	switch {
	case !in.StayIn:
		return false
	case s == &in.u.standby.search:
		return in.fed && !in.Heir || in.Barred
	case s == &in.u.assistant.search:
		return in.u.down.Children.Len() == 0
	}
	return true
}

// holds reports whether a search must wait before it asks a peer outside for the stream.
func (in *indoors) holds(s *search, l *link) bool {
	return in.Pause && s.intent.Feeds() && !l.Indoors()
}

// counted yields what each child, indoors or outside, has passed on of the count of people.
func (in *indoors) counted(yield func(*census.Link) bool) {
	for link := range in.u.down.Children.Counted {
		if !yield(link) {
			return
		}
	}
	in.feeder.Counted(yield)
}

// Screen returns the one that the viewer has entered.
func (u *Upstream) Screen() *building.Screen { return u.indoors.screen }
