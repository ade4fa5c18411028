package sim

import (
	"context"
	"time"

	decider "umbra/internal/app/director"
	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/task"
	"umbra/internal/stream/offair"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
	"umbra/lab/director"
)

// savedDecisions are what an origin's disk had from some time on.
type savedDecisions struct {
	at     time.Duration
	set    decision.Set
	clocks failover.SignedClocks
}

// keepDecisions joins an origin's decisions to its disk and its archive, as the daemon does.
func (p *process) keepDecisions(config *failover.BroadcasterConfig) {
	d := p.disk
	var state savedDecisions
	if n := len(d.decisions); n > 0 {
		state = d.decisions[n-1]
	}
	save := func() {
		state.at = p.host.now
		if !d.full {
			d.decisions = append(d.decisions, state)
		}
	}
	config.Decisions, config.SignedClocks = state.set, state.clocks
	config.OnDecisions = func(set decision.Set) {
		if p.traced {
			p.trace("DECIDED %v", set.All())
		}
		state.set = set
		save()
	}
	config.OnClock = func(c failover.SignedClock) {
		state.clocks = state.clocks.With(c)
		save()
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

// exchangeEvery is how often an origin compares its decisions with the log. The daemon does so at each change too.
const exchangeEvery = 50 * time.Millisecond

// exchangeDecisions joins an origin's decisions to the archive's log, as the daemon's director does.
func (a *archivist) exchangeDecisions(ctx context.Context) {
	var exchange decider.LogExchange
	spreading := task.NewGroup(ctx)
	defer spreading.Wait()
	for task.Sleep(ctx, exchangeEvery) && a.process != nil {
		p := a.process
		log, open := archive.DecisionLogOf(a.registrar)
		if !open {
			continue
		}
		set := p.origin.Full.Decisions()
		if later := exchange.Read(set, log, decider.Flags{}, false); len(later) > 0 {
			p.after(0, func() {
				p.origin.Full.Learn(p.now(), later...)
				p.advance()
			})
		}
		exchange.Write(set, log, func(records ...catalogue.File) error {
			spreading.Go(func() { p.spread(ctx, a, records) })
			return nil
		})
	}
}

// spread signs decisions, and tells the checker once three keepers have them.
func (p *process) spread(ctx context.Context, a *archivist, records []catalogue.File) {
	h, signed := p.host, p.host.now
	err := a.registrar.Decide(ctx, records...)
	if err == nil {
		h.record(func() { h.sim.checker.Logged(signed, p.id) })
	}
}
