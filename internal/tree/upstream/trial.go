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
}

// follow notes whether the parent has the node on trial, and tells the player whether it may start.
func (t *trial) follow(now unit.Instant) {
	u, l := t.u, t.u.parent.link
	was := u.node.Position.OnTrial
	u.node.Position.OnTrial = l != nil && l.feed.heartbeat.Trial
	u.player.Held = l == nil || u.node.Position.OnTrial || u.finder.urgent
	if was && !u.player.Held {
		u.node.Rounds.Hurry(now) // it can offer its slots now
	}
}

// fail gives up a place whose holder could not move below this node, and joins again.
func (t *trial) fail(now unit.Instant) {
	u := t.u
	t.doubtedUntil, t.doubted = now.Add(t.backoff.Next(u.node.Rand, tuning.FirstTrialRetry, tuning.LastTrialRetry)), u.node.Conns.NAT.Self().Reach
	u.monitor.trouble = silent // so the parent is not reported as having failed
	u.node.Conns.Close(now, u.parent.link.Conn)
	u.parent.last = wire.Contact{}
	u.finder.end(now)
	u.finder.urgent = false
	u.finder.restart(now, wire.Join)
}

// failedLately reports whether others have just been unable to reach the node.
func (t *trial) failedLately(now unit.Instant) bool {
	return now < t.doubtedUntil && t.u.node.Conns.NAT.Self().Reach == t.doubted
}
