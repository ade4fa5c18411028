package playout

import (
	"time"

	"umbra/internal/base/unit"
)

const (
	// maxClockError is the longest round trip from which a Clock is set.
	maxClockError = 2500 * time.Millisecond
	// unknownAge is how old everything is while a Clock is unset.
	unknownAge = time.Hour
	// Two clocks drift apart by at most one part in driftParts.
	driftParts = 2000
)

// Clock reads the origin's time. It errs only forward, so it can make a viewer
// seem further from live than it is, but not nearer. The zero value is unset.
//
// Each run of the origin has a clock of its own, which may be hours off the last
// one's. So the run that answers and the run whose slices are coming are timed
// apart, and neither's times are ever read on the other's clock once both are known.
type Clock struct {
	// Run is the run that last answered.
	Run    uint64
	offset time.Duration // its clock less the local one
	set    bool
	setAt  unit.Instant // local

	stream streamClock
}

// streamClock times the run whose slices are coming.
type streamClock struct {
	run    uint64
	offset time.Duration
	set    bool
	overBy unit.Instant // local; zero unless another run has answered since this one's slices began
}

// Set takes the origin's signed time, from its answer to a question that left at asked.
// It reports false if the answer took too long to be of use.
func (c *Clock) Set(now, asked, origin unit.Instant, run uint64) bool {
	if now.Sub(asked) > maxClockError {
		return false
	}
	// The true offset lies between these two. A slow answer gives a wide range, so an
	// earlier figure from the same run is kept if it falls inside.
	least, offset := origin.Sub(now), origin.Sub(asked)
	if earlier := c.offset + now.Sub(c.setAt)/driftParts; c.set && c.Run == run && earlier >= least {
		offset = min(offset, earlier)
	}
	c.Run, c.offset, c.set, c.setAt = run, offset, true, now
	if s := &c.stream; s.run == run {
		*s = streamClock{run: run, offset: c.offset, set: true}
	} else if s.overBy == 0 {
		s.overBy = now
	}
	return true
}

// Unset forgets the origin's time.
func (c *Clock) Unset() { *c = Clock{stream: streamClock{run: c.stream.run}} }

// Now returns the time of the run that last answered, or zero if the clock is unset.
func (c *Clock) Now(now unit.Instant) unit.Instant {
	if !c.set {
		return 0
	}
	return now.Add(c.offset)
}

// saw takes the signed time of a slice of the stream, which cannot lie in the
// future. Until a new run answers, its clock is taken to be the last one's.
func (c *Clock) saw(now, signed unit.Instant, run uint64) {
	s := &c.stream
	if run != s.run {
		*s = streamClock{run: run, offset: c.offset, set: c.set}
	}
	s.offset = max(s.offset, signed.Sub(now))
}

// age returns how long ago the stream's clock read t.
func (c *Clock) age(now, t unit.Instant) time.Duration {
	s := &c.stream
	if !s.set {
		return unknownAge
	}
	age := now.Add(s.offset).Sub(t)
	if s.overBy != 0 {
		return max(age, now.Sub(s.overBy))
	}
	return age
}
