package peer

import (
	"time"

	"umbra/internal/base/unit"
)

// leastSleep is the shortest sleep worth telling the node of.
const leastSleep = 500 * time.Millisecond

// clock is the node's: the wall clock at the start, and elapsed time from
// there, sleep included. Setting the wall clock later does not move it.
type clock struct {
	start time.Time
	base  unit.Instant // the reading at start, plus each sleep since

	// The runtime's clock stops during sleep on some systems. uptime does not,
	// but costs a system call, so it is read only when the wall clock has jumped.
	uptime     func() time.Duration
	uptimeLead time.Duration // over the runtime's clock
	wallLead   time.Duration
}

func newClock(uptime func() time.Duration) *clock {
	start := time.Now()
	return &clock{start: start, base: unit.Instant(Wall(start).UnixNano()), uptime: uptime, uptimeLead: uptime()}
}

// read converts a reading of time.Now, and reports whether the machine has slept since the last.
func (c *clock) read(t time.Time) (now unit.Instant, slept bool) {
	return c.advance(t.Sub(c.start), time.Duration(Wall(t).UnixNano()-c.start.UnixNano()))
}

// advance takes the time since the start by the runtime's clock and by the wall clock.
func (c *clock) advance(elapsed, wallElapsed time.Duration) (now unit.Instant, slept bool) {
	if lead := wallElapsed - elapsed; (lead - c.wallLead).Abs() >= leastSleep {
		c.wallLead = lead
		if sleep := c.uptime() - elapsed - c.uptimeLead; sleep >= leastSleep/2 {
			c.uptimeLead += sleep
			c.base, slept = c.base.Add(sleep), true
		}
	}
	return c.base.Add(elapsed), slept
}

// peek is a cheaper read that leaves any sleep for the next read to find.
func (c *clock) peek() unit.Instant { return c.base.Add(time.Since(c.start)) }
