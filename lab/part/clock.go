//go:build linux

package part

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// The clock is first trusted after leastExchanges, and follows the best of the
// last keptExchanges: about five seconds' worth, over which drift is slight.
const (
	leastExchanges = 10
	keptExchanges  = 256
)

// clock follows the conductor's, as NTP does: the quickest recent exchange
// gives the offset, to within half its round trip. Wall clocks play no part.
type clock struct {
	start         time.Time
	offset, doubt atomic.Int64
	exchanges     []exchange // only adjust touches them
}

type exchange struct{ roundTrip, offset time.Duration }

func newClock() *clock { return &clock{start: time.Now()} }

func (c *clock) own() time.Duration { return time.Since(c.start) }

func (c *clock) shared() time.Duration { return c.own() + time.Duration(c.offset.Load()) }

// adjust takes in an answer, and reports whether the clock can be trusted.
func (c *clock) adjust(p Pong) bool {
	roundTrip := c.own() - p.Asked
	c.exchanges = append(c.exchanges[max(len(c.exchanges)+1-keptExchanges, 0):], exchange{roundTrip, p.Clock - p.Asked - roundTrip/2})
	best := slices.MinFunc(c.exchanges, func(a, b exchange) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	c.offset.Store(int64(best.offset))
	c.doubt.Store(int64(best.roundTrip / 2))
	return len(c.exchanges) >= leastExchanges
}
