package upstream

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// trial keeps a joiner from playing until it has a place that it can count on. Until its first chunk, it can go back to the queue and lose nothing.
type trial struct {
	u *Upstream
	// After a failed trial the node says that it brings no room, until doubtedUntil or until its reach changes.
	doubtedUntil unit.Instant
	doubted      wire.Reach
	backoff      unit.Backoff
	toldAt       unit.Instant // since when the parent has said that the node is on trial; zero if it does not
}

// follow notes whether the parent has the node on trial, and tells the player whether it may start. A trial outlasts the loss of the parent.
func (t *trial) follow(now unit.Instant) {
	u, l, p := t.u, t.u.parent.link, &t.u.node.Position
	if l != nil && (t.toldAt != 0) != (l.feed.heartbeat.Trial != wire.NoTrial) {
		t.toldAt = 0
		if l.feed.heartbeat.Trial != wire.NoTrial {
			t.toldAt = now
		}
	}
	// No honest trial lasts so long. A joiner then leaves, and a viewer that plays stops holding back the joiners below it.
	overdue := l != nil && t.toldAt != 0 && now.Sub(max(t.toldAt, u.monitor.since)) > tuning.LongestHold
	if onTrial := t.toldAt != 0 && !(overdue && u.player.Admitted()); l != nil && p.OnTrial != onTrial {
		p.OnTrial, p.TrialBegan = onTrial, now
		u.down.TellTrials(now)
	}
	if overdue && p.OnTrial {
		u.finder.avoid(now, l)
		t.fail(now)
		l = nil
	}
	u.player.Held = l == nil || p.OnTrial || u.finder.urgent
}

// mayFail reports whether the node is on trial, and neither it nor any child has anything to lose.
func (t *trial) mayFail() bool {
	return t.u.node.Position.OnTrial && !t.u.player.Admitted() && t.u.down.Children.OnlyHeld()
}

// fail gives up the place, and joins again. So do the joiners below.
func (t *trial) fail(now unit.Instant) {
	u := t.u
	if u.parent.link.feed.heartbeat.Trial == wire.OnTrial {
		t.doubtedUntil, t.doubted = now.Add(t.backoff.Next(u.node.Rand, tuning.FirstTrialRetry, tuning.LastTrialRetry)), u.node.Conns.NAT.Self().Reach
	}
	u.leave(now)
	u.finder.restart(now, wire.Join)
}

// failedLately reports whether others have just been unable to reach the node.
func (t *trial) failedLately(now unit.Instant) bool {
	return now < t.doubtedUntil && t.u.node.Conns.NAT.Self().Reach == t.doubted
}
