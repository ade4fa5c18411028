package director

// TelescopeCount returns how many telescopes the operator has named. Unlike Telescopes, it works before the director is attached.
func (d *Director) TelescopeCount() int { return len(telescopesOf(d.Decisions())) }
