package director

import (
	"time"

	"umbra/lab/scenario"
)

// PastWorld is a World whose viewers can watch the past.
type PastWorld interface {
	// GoBack has a viewer that has a picture watch the show from a time on, and return to live after a while.
	GoBack(p Process, to, lasts time.Duration)
	// Replay has a viewer that has just started watch the show from a time to its end.
	Replay(p Process, from time.Duration)
}

// planRewinds draws whether and when a viewer that has just started goes back. One whose time has passed stays live.
func (d *Director) planRewinds(p *peer) {
	if p.crowd == nil || p.Kind == scenario.Relay {
		return
	}
	if from := p.crowd.ReplayFrom; from != nil {
		d.world.(PastWorld).Replay(p.Process, drawTime(*from, draws(d.scenario, drawRewind, -int(p.ID))))
		return
	}
	for i, r := range d.scenario.Rewinds {
		rng := draws(d.scenario, drawRewind, int(p.ID)*len(d.scenario.Rewinds)+i)
		goes, at, to, lasts := rng.Float64() < r.Share, drawTime(r.At, rng), drawTime(r.To, rng), drawTime(r.For, rng)
		if goes && at > d.now {
			d.ifStillRunning(p, at, func() {
				if !p.paused && !p.locked {
					d.world.(PastWorld).GoBack(p.Process, to, lasts)
				}
			})
		}
	}
}
