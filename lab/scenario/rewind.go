package scenario

import "slices"

// Rewind sends a Share of those watching back to a second of the show, each at a time of its own. They return to live after For.
type Rewind struct {
	At    Range   `toml:"at_s"`
	Share float64 `toml:"share"`
	To    Range   `toml:"to_s"`
	For   Range   `toml:"for_s"`
}

func (r *Rewind) validate(p *problems) {
	p.span("at_s", r.At, 0, maxSeconds)
	p.require(r.Share > 0 && r.Share <= 1, "share is %g, and must be over 0 and at most 1", r.Share)
	p.span("to_s", r.To, 0, maxSeconds)
	p.require(r.To[1] < r.At[0], "to_s must end before at_s begins, since nobody can go back to a second that is still to come")
	p.span("for_s", r.For, 1, maxSeconds)
}

// WatchesThePast reports whether anybody in the scenario goes back, or comes for the replay.
func (s *Scenario) WatchesThePast() bool {
	return len(s.Rewinds) > 0 || slices.ContainsFunc(s.Crowds, func(c Crowd) bool { return c.ReplayFrom != nil })
}
