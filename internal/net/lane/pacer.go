package lane

import (
	"time"

	"umbra/internal/base/unit"
)

const (
	// A pacer runs at most paceAhead in front of its rate. Up to 280 Mbps that is one train at a time, which a policer's bucket holds.
	paceAhead = 250 * time.Microsecond
	// A sender that is woken late makes up at most mostLate of the time, so that a busy machine does not slow it.
	mostLate = 10 * time.Millisecond
)

// pacer spreads what is sent evenly over time. Unlike a token bucket, it saves
// nothing up while there is nothing to send, so a new slice does not begin with a burst.
type pacer struct {
	idleAt  unit.Instant
	holding bool // data has been waiting since before idleAt
}

// charge counts bytes that are sent. bursts says that the time of a pause is to be made up too.
func (p *pacer) charge(now unit.Instant, rate unit.Rate, bytes int, bursts bool) {
	switch {
	case p.holding && bursts:
		now = now.Add(-mostMadeUp)
	case p.holding:
		now = now.Add(-mostLate)
	}
	p.idleAt = max(p.idleAt, now).Add(rate.Time(bytes))
}

// readyAt returns when waiting data may be sent: now, or later.
func (p *pacer) readyAt(now unit.Instant) unit.Instant {
	if p.idleAt.Sub(now) <= paceAhead {
		return now
	}
	p.holding = true
	return p.idleAt
}
