package upstream

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/building"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tuning"
)

// indoors follows the building's guide: it takes the stream from the neighbour that has it, and keeps the viewer's searches off the line meanwhile.
type indoors struct {
	building.Guide
	screen *building.Screen
	feeder building.Feeder
}

// Enter makes the viewer part of a screen, which may be nil. It returns what feeds the screen's children.
func (u *Upstream) Enter(screen *building.Screen) *building.Feeder {
	u.indoors = indoors{screen: screen, feeder: building.NewFeeder(u.node, screen, source{u})}
	screen.Attach(u.node.Conns.Picture, viewer{u})
	return &u.indoors.feeder
}

// Reception implements building.Receiver.
func (u viewer) Reception(now unit.Instant) building.Reception {
	l := u.parent.Link
	r := building.Reception{
		Wanted: !u.node.Quitting && !u.declines(), Depends: u.standing.StandsIn, Played: u.player.Admitted(), Parent: u.parent.Last.ID, Indoors: wire.IsIndoors(u.parent.Last.Addr),
		Flowing: u.Source().Flowing(now), Silent: l != nil && u.parent.Trouble == parent.Silent, Relays: u.down.Children.Len() > 0,
		Healthy:  l != nil && u.parent.Trouble == parent.Healthy && now.Sub(u.parent.ProgressAt) < tuning.StarvedAfter && u.player.InHand(now) > tuning.Spent,
		Strained: u.line.Shortfall.Choked > 0 || u.line.Shortfall.Full(), Late: u.parent.Late(now), Fitted: u.line.Shortfall.Carried > 2*tuning.LevelFor,
		Choked: u.line.Shortfall.Choked > 0, Busy: l != nil && l.Busy(now), Forged: u.node.Counters.Forged, Spent: playout.MostInHand - u.player.InHand(now),
		SlowLine: u.line.Shortfall.Proven() || u.state.Rests() && !u.rest.Forgone, HasSmall: u.HearsOfSmall(),
	}
	r.Unproven = r.SlowLine && u.Blame() != line.OwnLine
	// The last verdict on the line stands until more comes, but a parent that has nothing to send fills no line.
	if l != nil && !u.parent.Ahead(0) && now.Sub(u.line.Shortfall.ArrivedAt) > tuning.DownlinkInterval {
		r.Strained, r.Choked = false, false
	}
	if tip := u.node.Store.Tip(); tip != nil {
		r.Tip = tip.Time
	}
	if u.line.Downlink.EverFull() {
		r.Downlink = u.line.Downlink.Most()
	}
	if l != nil {
		r.Introducer = u.node.Conns.Contact(u.rendezvous.Link.Connection(), l.Conn, u.standby.Link.Connection()).Via
	}
	return r
}

// declines reports whether the viewer wants the stream from nobody. A line that was too slow is no reason to refuse a neighbour.
func (u *Upstream) declines() bool { return u.rest.Forgone || u.state.Rests() && u.parent.Neighbour }

func (u *Upstream) followGuide(now unit.Instant) {
	in, l := &u.indoors, u.parent.Link
	was := in.Guide
	in.Guide = in.screen.Guide(u.node.Conns.Picture)
	if l != nil && l.Indoors() != u.parent.Neighbour { // what was found out about the one network says nothing of the other
		u.parent.Neighbour, u.line.Shortfall = l.Indoors(), line.Shortfall{}
	}
	if in.Member {
		u.finder.Stay(now)
	}
	switch {
	case in.StayIn:
		u.finder.KeepOffLine(now)
		if u.player.Waiting == playout.Joining && in.Feeder.IsZero() && (in.Barred || in.offersSmall()) {
			u.player.Waiting = playout.Queued
		}
	case was.Pause && !in.Pause:
		u.finder.Resume(now)
		if in.Downlink != 0 && !u.node.Small() { // or its first parent outside would flood the line with the backlog
			u.line.Downlink.AssumeFull(now, in.Downlink)
		}
	case !in.Pause && !in.Member && l != nil && u.parent.Neighbour:
		u.finder.OnLeave(now, l, &wire.Leave{Search: true})
	}
	if !in.Feeder.IsZero() && !u.declines() && !u.node.Quitting {
		u.finder.DialNeighbour(now, in.Feeder)
	}
}

func (in *indoors) offersSmall() bool { return !in.screen.Guide(chunk.Small).Feeder.IsZero() }

// waitCause returns why a viewer that is kept off the line has no picture.
func (in *indoors) waitCause() WaitCause {
	if in.Barred || in.SlowLine {
		return ForDownload
	}
	return ForRoom
}

// Screen returns the one that the viewer has entered.
func (u *Upstream) Screen() *building.Screen { return u.indoors.screen }
