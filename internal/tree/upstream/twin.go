package upstream

import "umbra/internal/stream/playout"

// Pair has u, which is new and gets the small picture, use what the process's node in the full tree has found out, and will.
func (u *Upstream) Pair(full *Upstream) {
	u.twin, full.twin = full, u
	u.down.Subtree.SendUp, u.down.Subtree.TakeOwn = u.sendOpenings, full.TakeOpenings
	u.Meter = full.Meter
	u.Meter.SetTwin(measured{u})
	u.asker.observer, u.asker.compared = full.asker.observer, full.asker.compared
	u.asker.followTwin(&full.asker)
	u.node.Position.Audience = full.node.Position.Audience
	u.counter.passedAt = u.asker.born
}

// Clock returns the viewer's clock: that of the picture in whose tree the origin last told the time.
func (u *Upstream) Clock() *playout.Clock {
	if u.twin != nil && u.twin.player.Clock.SetAt() > u.player.Clock.SetAt() {
		return &u.twin.player.Clock
	}
	return &u.player.Clock
}

// Watching returns how many people watch the broadcast, by the newest bulletin of either picture. It is zero if that is not known.
func (u *Upstream) Watching() int {
	newest := &u.node.Bulletins.Newest
	if u.twin != nil {
		if theirs := &u.twin.node.Bulletins.Newest; theirs.Run == u.Clock().Run && (theirs.Run != newest.Run || theirs.Time > newest.Time) {
			newest = theirs
		}
	}
	return int(newest.Watching)
}
