package ingest

import (
	"time"

	"umbra/internal/stream/media"
)

const (
	// maxAhead is how far a source may run ahead of real time.
	maxAhead = 2 * time.Second
	// maxQueued is the longest backlog that an encoder is taken to bring when it connects again.
	maxQueued = time.Minute
)

// pace says how long to hold the pictures of a source that is faster than real time, such as a file.
// A source that has fallen behind is never held: it would stay late for good.
type pace struct {
	lastHeld time.Time

	running bool
	ahead   time.Duration // how far it may get ahead, if that is more than maxAhead, because it may have more in its queue
	last    media.Ticks
	due     time.Time // when the picture at last would come from a live source
}

// start notes that video has begun to come. Its first picture may be whole only when the second comes.
func (p *pace) start() {
	if p.due.IsZero() {
		p.due = time.Now()
	}
}

// early returns how long to hold the picture at dts. exposed says that a long step to it is no jump of the clock.
func (p *pace) early(dts media.Ticks, exposed bool) time.Duration {
	now, step := time.Now(), dts-p.last
	p.last = dts
	if !p.running {
		p.start()
		p.running = true
	} else if step >= -maxStepBack && step <= maxSkew || exposed {
		// A small step back counts too, or the next step would count that time again.
		// The 0.2% lets an encoder's clock run fast for days without building up lag.
		p.due = p.due.Add(step.Duration() * 998 / 1000)
	}
	early := max(0, p.due.Sub(now)-max(p.ahead, maxAhead))
	if early > 0 {
		p.lastHeld = now
	}
	return early
}
