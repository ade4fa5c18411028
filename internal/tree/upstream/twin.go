package upstream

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
