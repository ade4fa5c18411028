package finder

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tuning"
)

// A trial keeps a joiner from playing until it has a place that it can count on. Until its first chunk, it can go back to the queue and lose nothing.

// FollowTrial notes whether the parent has the node on trial, and tells the player whether it may start. A trial outlasts the loss of the parent.
func (f *Finder) FollowTrial(now unit.Instant) {
	if l := f.Parent.Link; l != nil {
		f.followTrial(now, l)
	}
	f.Player.Held = f.Parent.Link == nil || f.Node.Position.OnTrial || f.State.Pressed()
}

func (f *Finder) followTrial(now unit.Instant, l *parent.Link) {
	if l.Feed.Heartbeat.Trial == wire.NoTrial {
		f.onTrialAt = 0
	} else if f.onTrialAt == 0 {
		f.onTrialAt = now
	}
	// No honest trial lasts so long. A joiner then leaves, and a viewer that plays stops holding back the joiners below it.
	overdue := f.onTrialAt != 0 && now.Sub(max(f.onTrialAt, f.Parent.Since)) > tuning.LongestHold
	onTrial := f.onTrialAt != 0 && !(overdue && f.Player.Admitted())
	if p := &f.Node.Position; p.OnTrial != onTrial {
		p.OnTrial, p.TrialBegan = onTrial, now
		if !f.State.Searches() {
			f.State.BecomePlaced(onTrial)
		}
		f.Down.TellTrials(now)
	}
	if overdue && onTrial {
		f.Parent.Avoid(now, l)
		f.failTrial(now)
	}
}

// mayFailTrial reports whether the node is on trial, and neither it nor any child has anything to lose.
func (f *Finder) mayFailTrial() bool {
	return f.Node.Position.OnTrial && !f.Player.Admitted() && f.Down.Children.OnlyHeld()
}

// failTrial gives up the place, and joins again. So do the joiners below.
func (f *Finder) failTrial(now unit.Instant) {
	if f.Parent.Link.Feed.Heartbeat.Trial == wire.OnTrial {
		f.Standing.FailedTrial(now)
	}
	f.leave(now)
	f.Join(now)
}
