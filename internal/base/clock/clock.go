// Package clock tells the time in a way that accounts for the computer's sleep.
package clock

import (
	"time"

	"umbra/internal/base/unit"
)

// leastSleep is the shortest sleep that a Clock is sure to report.
const leastSleep = 500 * time.Millisecond

// Clock starts at the wall clock's time, and from there counts elapsed time,
// sleep included. Setting the wall clock later does not move it.
//
// It runs on the Go runtime's clock, which is cheap to read but cannot show a
// sleep: on Linux and macOS it stops, and on Windows it runs on. Uptime does show
// one, but costs system calls. So Uptime is read only when the wall clock has
// jumped against the runtime's, or the last reading is older than leastSleep.
type Clock struct {
	wall   func(time.Time) time.Time
	uptime func() (sinceBoot, awake time.Duration)
	start  time.Time
	base   unit.Instant // the time at start, plus the sleep that the runtime's clock has missed

	// These are as of the last reading.
	elapsed    time.Duration // since start, by the runtime's clock
	wallLead   time.Duration // how far the wall clock is ahead of elapsed
	uptimeLead time.Duration // the same for the time since boot
	asleep     time.Duration // all sleep since boot
}

// New starts a Clock. wall turns a reading of time.Now into the wall clock's time.
func New(wall func(time.Time) time.Time) *Clock { return newClock(wall, Uptime) }

func newClock(wall func(time.Time) time.Time, uptime func() (sinceBoot, awake time.Duration)) *Clock {
	start := time.Now()
	sinceBoot, awake := uptime()
	return &Clock{
		wall: wall, uptime: uptime, start: start, base: unit.Instant(wall(start).UnixNano()),
		uptimeLead: sinceBoot, asleep: sinceBoot - awake,
	}
}

// Read converts a reading of time.Now, and reports whether the computer has slept since the last Read.
func (c *Clock) Read(t time.Time) (now unit.Instant, slept bool) {
	return c.advance(t.Sub(c.start), time.Duration(c.wall(t).UnixNano()-c.start.UnixNano()))
}

// advance takes the time since the start by the runtime's clock and by the wall clock.
func (c *Clock) advance(elapsed, wallElapsed time.Duration) (now unit.Instant, slept bool) {
	if lead := wallElapsed - elapsed; (lead-c.wallLead).Abs() >= leastSleep || elapsed-c.elapsed >= leastSleep {
		c.wallLead = lead
		sinceBoot, awake := c.uptime()
		slept = sinceBoot-awake-c.asleep >= leastSleep/2
		c.asleep = sinceBoot - awake
		if missed := sinceBoot - elapsed - c.uptimeLead; slept && missed >= leastSleep/2 {
			c.uptimeLead += missed
			c.base = c.base.Add(missed)
		}
	}
	c.elapsed = elapsed
	return c.base.Add(elapsed), slept
}

// Peek returns the time without checking for sleep, which the next Read still reports.
func (c *Clock) Peek() unit.Instant { return c.base.Add(time.Since(c.start)) }
