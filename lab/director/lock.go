package director

import (
	"math/rand/v2"
	"time"

	"umbra/lab/scenario"
)

// frozenAfter is how long a hidden page goes on running, in seconds. An iPhone freezes one within 5 s.
var frozenAfter = scenario.Range{0, 5}

// lock hides a page, and freezes it for good soon afterwards. It counts as a viewer until then. A program is frozen at once.
func (d *Director) lock(p *peer, rng *rand.Rand) {
	if !p.Kind.InBrowser() {
		d.stop(p, scenario.Lock)
		return
	}
	p.locked = true
	d.updateChurning(p)
	d.world.Hide(p.Process)
	d.ifStillRunning(p, d.now+drawTime(frozenAfter, rng), func() { d.stop(p, scenario.Lock) })
}

// planLock draws when a process that has just started will lock, if its crowd has a lock_per_min.
func (d *Director) planLock(p *peer) {
	rng := d.locks[p.crowd]
	if rng == nil {
		return
	}
	after := min(scenario.Seconds(60*rng.ExpFloat64()/p.crowd.LockPerMin), d.scenario.Duration)
	d.ifStillRunning(p, d.now+after.D(), func() {
		if !p.locked {
			d.lock(p, rng)
			d.replace(p, rng)
		}
	})
}

// ifStillRunning plans an act that is left out if the peer's present process has ended by then.
func (d *Director) ifStillRunning(p *peer, when time.Duration, play func()) {
	id := p.ID
	d.at(when, func() {
		if p.running && p.ID == id {
			play()
		}
	})
}
