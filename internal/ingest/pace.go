package ingest

import (
	"context"
	"time"

	"umbra/internal/base/wait"
	"umbra/internal/stream/media"
)

const (
	// maxAhead is how far a source may run ahead of real time.
	maxAhead = 2 * time.Second
	// maxQueued is the longest backlog that an encoder is taken to bring when it connects again.
	maxQueued = time.Minute
	// A source that creeps ahead gains under creepingGain seconds in each. One that comes evenly may gain spareGain more than it was seen to.
	creepingGain, spareGain = 0.5, 0.05
)

// pace holds a source that is faster than real time, such as a file, to real time. The source's
// own flow control then holds it back. A source that has fallen behind is never held: it would
// stay late for good.
type pace struct {
	// reconnects says that the protocol's timestamps count from the encoder's start. One whose first picture is not
	// its very first may have queued the others while it connected, and is no file. It is let catch up.
	reconnects bool

	// creeps says that the source has got ahead so slowly that it may be a live one with a fast clock, or as evenly as only a clock
	// makes it. gain is then the most by which its pictures can get older in a second, in seconds.
	creeps bool
	gain   float64
	lead   lead // until it is first held

	lastHeld time.Time

	running bool
	began   time.Time
	heldAt  time.Time // when it was first held
	waited  time.Duration
	ahead   time.Duration
	last    media.Ticks
	due     time.Time // when the picture at last would come from a live source
}

// start notes that video has begun to come. Its first picture may be whole only when the second comes.
func (p *pace) start() {
	if p.due.IsZero() {
		p.due, p.began = time.Now(), time.Now()
	}
}

// wait holds the picture at dts. exposed says that a long step to it is no jump of the clock.
func (p *pace) wait(ctx context.Context, dts media.Ticks, exposed bool) (held bool) {
	now, step := time.Now(), dts-p.last
	p.last = dts
	if !p.running {
		p.start()
		if p.running, p.ahead = true, maxAhead; p.reconnects && dts.Duration() > maxAhead {
			p.ahead = maxQueued
		}
	} else if step >= -maxStepBack && step <= maxSkew || exposed {
		// A small step back counts too, or the next step would count that time again.
		// The 0.2% lets an encoder's clock run fast for days without building up lag.
		p.due = p.due.Add(step.Duration() * 998 / 1000)
	}
	early := p.due.Sub(now) - p.ahead
	if took := now.Sub(p.began); p.heldAt.IsZero() && took <= 2*maxAhead {
		p.lead.add(p.due.Sub(p.began), took)
	}
	if early > 0 && p.heldAt.IsZero() {
		p.heldAt, p.creeps, p.gain = now, now.Sub(p.began) > 2*p.ahead, creepingGain
		if gain, even := p.lead.even(); even && !p.creeps && p.ahead == maxAhead {
			p.creeps, p.gain = true, max(creepingGain, gain+spareGain)
		}
		p.lead = nil
	}
	if early > 0 {
		p.lastHeld = now
		wait.For(ctx, early)
	}
	return early > 0
}

// age returns how long a picture of a source that creeps has been held, given how long its bytes have waited and the step from the last picture.
// One that gains more than it should has proved to be a file, whose pictures have no age.
func (p *pace) age(waited, step time.Duration) time.Duration {
	p.creeps = p.creeps && waited < maxAhead+time.Duration(float64(time.Since(p.heldAt))*p.gain)
	if p.waited = min(waited, p.waited+max(0, step)*2/5); !p.creeps { // the dates must go on rising
		p.waited = 0
	}
	return p.waited
}
