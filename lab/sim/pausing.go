package sim

import (
	"time"

	"umbra/lab/director"
)

// Pausing is a computer that withholds part of every period from a process, as a quota or a busy host does.
type Pausing struct {
	From          time.Duration // the time of the first pause
	Pause, Period time.Duration
}

// tellEvery is how often a node on such a computer hears of its load, as from the daemon.
const tellEvery = 250 * time.Millisecond

// pauser makes the pauses of one process.
type pauser struct {
	Pausing
	dueAt  time.Duration // when the first event of this pause was due
	toldAt time.Duration
}

func (p *process) startPausing(spec director.Process) {
	if p.host.sim.Pausing == nil {
		return
	}
	if how := p.host.sim.Pausing(spec); how.Pause > 0 {
		p.pauser = &pauser{Pausing: how, toldAt: max(how.From, p.host.now)}
		p.whileItLives(p.pauser.toldAt, p.holdUp)
	}
}

func (p *process) whileItLives(at time.Duration, act func()) {
	p.host.after(at, func() {
		if p.host.seats[p.seat] == p {
			p.host.active = p
			act()
		}
	})
}

func (p *process) holdUp() {
	p.pauser.dueAt = max(p.wake, p.host.now)
	p.pause(true)
	p.whileItLives(p.host.now+p.pauser.Pause, p.letGo)
}

func (p *process) letGo() {
	s, now := p.pauser, p.host.now
	p.node.HeldUp(max(0, now-s.dueAt))
	if span := now - s.toldAt; span >= tellEvery {
		p.node.Worked(0, span)
		s.toldAt = now
	}
	p.pause(false)
	p.whileItLives(now+s.Period-s.Pause, p.holdUp)
}

// waited returns what the daemon would know of a packet's time in the socket, if it came during a pause.
func (s *pauser) waited(came, now time.Duration) time.Duration {
	if s == nil {
		return 0
	}
	return now - came
}

// came notes that a packet has come during a pause. s may be nil.
func (s *pauser) came(now time.Duration) {
	if s != nil {
		s.dueAt = min(s.dueAt, now)
	}
}
