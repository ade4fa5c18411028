package upstream

// Pair has u, which is new and gets the small picture, use what the process's node in the full tree has found out, and will.
func (u *Upstream) Pair(full *Upstream) {
	u.Meter = full.Meter
	u.Meter.SetTwin(measured{u})
	u.asker.observer, u.asker.compared = full.asker.observer, full.asker.compared
}
