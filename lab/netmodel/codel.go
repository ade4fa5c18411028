package netmodel

import (
	"math"
	"time"
)

// CoDel's defaults, from RFC 8289.
const (
	codelTarget   = 5 * time.Millisecond
	codelInterval = 100 * time.Millisecond
)

// codel keeps a queue short by dropping packets, ever more often, while they all wait too long.
type codel struct {
	above    bool
	dropFrom time.Duration // if the wait stays above the target until then, dropping begins
	dropping bool
	dropAt   time.Duration
	// count is the drops that set the present pace, and lastCount what it was when this spell of them began.
	count, lastCount int
}

// drops judges a packet that gets to the head of the queue at a time, after a wait.
// A wait of less than one full packet's sending time is never too long.
func (c *codel) drops(at, wait, onePacket time.Duration) bool {
	if wait < max(codelTarget, onePacket) {
		c.above, c.dropping = false, false
		return false
	}
	switch {
	case !c.above:
		c.above, c.dropFrom = true, at+codelInterval
		return false
	case at < c.dropFrom, c.dropping && at < c.dropAt:
		return false
	case c.dropping:
		c.count++
	default:
		// A queue that is back soon gets the pace that controlled it last time.
		if c.count -= c.lastCount; c.count < 1 || at-c.dropAt >= 16*codelInterval {
			c.count = 1
		}
		c.dropping, c.dropAt, c.lastCount = true, at, c.count
	}
	c.dropAt += time.Duration(float64(codelInterval) / math.Sqrt(float64(c.count)))
	return true
}
