package ingest

import (
	"context"
	"time"

	"umbra/internal/base/wait"
	"umbra/internal/stream/media"
)

// maxAhead is how far a source may run ahead of real time. A live encoder never gets there.
const maxAhead = 2 * time.Second

// pace holds a source that is faster than real time, such as a file, to real time. The source's
// own flow control then holds it back. A source that has fallen behind is never held: it would
// stay late for good.
type pace struct {
	running bool
	last    media.Ticks
	due     time.Time // when the picture at last would come from a live source
}

// start notes that video has begun to come. Its first picture may be whole only when the second comes.
func (p *pace) start() {
	if p.due.IsZero() {
		p.due = time.Now()
	}
}

// wait holds the picture at dts. exposed says that a long step to it is no jump of the clock.
func (p *pace) wait(ctx context.Context, dts media.Ticks, exposed bool) {
	now, step := time.Now(), dts-p.last
	p.last = dts
	if !p.running {
		p.start()
		p.running = true
	} else if step > 0 && step <= maxSkew || exposed {
		// The 0.2% lets an encoder's clock run fast for days without building up lag.
		p.due = p.due.Add(step.Duration() * 998 / 1000)
	}
	if early := p.due.Sub(now) - maxAhead; early > 0 {
		wait.For(ctx, early)
	}
}
