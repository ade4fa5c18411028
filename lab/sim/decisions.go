package sim

import (
	"time"

	"umbra/internal/stream/offair"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
	"umbra/lab/director"
)

// savedDecisions are what an origin's disk had from some time on.
type savedDecisions struct {
	at  time.Duration
	set decision.Set
}

// keepDecisions joins an origin's decisions to its disk and its archive, as the daemon does.
func (p *process) keepDecisions(config *failover.BroadcasterConfig) {
	d := p.disk
	if n := len(d.decisions); n > 0 {
		config.Decisions = d.decisions[n-1].set
	}
	config.OnDecisions = func(set decision.Set) {
		if p.traced {
			p.trace("DECIDED %v", set.All())
		}
		if !d.full {
			d.decisions = append(d.decisions, savedDecisions{p.host.now, set})
		}
	}
	config.OnOffAir = func(off offair.Missed) {
		if a := p.archivist; a != nil {
			a.offAir(off)
		} else {
			p.recalled = append(p.recalled, off)
		}
	}
}

func (s *simulation) SetEnded(spec director.Process, ended bool) {
	s.onProcess(spec, func(p *process) {
		p.origin.Full.SetEnded(p.now(), ended)
		p.advance()
	})
}
