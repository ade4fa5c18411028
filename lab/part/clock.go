//go:build linux

package part

import (
	"sync/atomic"
	"time"
)

const (
	// The clock is first trusted after leastExchanges.
	leastExchanges = 10
	// Two machines' clocks drift apart by at most one part in driftParts.
	driftParts = 10_000
)

// clock follows the conductor's, as NTP does: an exchange gives the offset to within half its round trip,
// plus the drift since then. The surest one counts, so a busy conductor cannot move the clock. Wall clocks play no part.
type clock struct {
	start         time.Time
	offset, doubt atomic.Int64

	// Only adjust touches these.
	exchanges int
	best      exchange
}

type exchange struct{ at, roundTrip, offset time.Duration }

func (e exchange) doubt(now time.Duration) time.Duration {
	return e.roundTrip/2 + (now-e.at)/driftParts
}

func newClock() *clock { return &clock{start: time.Now()} }

func (c *clock) own() time.Duration { return time.Since(c.start) }

func (c *clock) shared() time.Duration { return c.own() + time.Duration(c.offset.Load()) }

// adjust takes in an answer, and reports whether the clock can be trusted.
func (c *clock) adjust(p Pong) bool {
	now := c.own()
	roundTrip := now - p.Asked
	latest := exchange{now, roundTrip, p.Clock - p.Asked - roundTrip/2}
	if c.exchanges == 0 || latest.doubt(now) < c.best.doubt(now) {
		c.best = latest
	}
	c.exchanges++
	c.offset.Store(int64(c.best.offset))
	c.doubt.Store(int64(c.best.doubt(now)))
	return c.exchanges >= leastExchanges
}
