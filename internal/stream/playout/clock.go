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
	// Slices show the time once they have not gained on the local clock for steadyFor. Until then they may be a backlog.
	steadyFor = 500 * time.Millisecond
)

// Clock reads the origin's time. It may run ahead but never behind, so it can make a viewer
// seem further from live than it is, but not nearer. The zero value is unset.
//
// Each run (start) of the origin has a clock of its own, which may be hours off the
// last one's. After a restart, answers come from the new run while slices of the old
// one are still arriving, so Clock keeps a separate offset for each of the two.
type Clock struct {
	// Run is the run that last answered.
	Run    uint64
	offset time.Duration // its clock less the local one, at most
	least  time.Duration // and at least
	set    bool
	setAt  unit.Instant // local

	stream runClock
}

// runClock times the run whose slices are coming.
type runClock struct {
	run         uint64
	offset      time.Duration
	set         bool
	told        bool          // offset is from its own answer
	sliceOffset time.Duration // the largest by which a slice's time has led its arrival
	gainedAt    unit.Instant  // local; when that last grew by a large step, until it is steady
	replacedAt  unit.Instant  // local; zero unless another run has answered since this one's slices began
}

// Set takes the origin's signed time, from its answer to a request that was sent at asked.
// It reports false if the answer took too long to be of use.
func (c *Clock) Set(now, asked, origin unit.Instant, run uint64) bool {
	if now.Sub(asked) > maxClockError {
		return false
	}
	// The true offset lies between these two. A slow answer gives a wide range, so an
	// earlier figure from the same run is kept if it falls inside.
	least, offset := origin.Sub(now), origin.Sub(asked)
	if earlier := c.offset + now.Sub(c.setAt)/driftParts; c.set && c.Run == run && earlier >= least {
		least, offset = max(least, min(c.least-now.Sub(c.setAt)/driftParts, offset)), min(offset, earlier)
	}
	c.Run, c.offset, c.least, c.set, c.setAt = run, offset, least, true, now
	if s := &c.stream; s.run == run {
		*s = runClock{run: run, offset: c.offset, set: true, told: true}
	} else if s.replacedAt == 0 {
		s.replacedAt = now
	}
	return true
}

// Keep sets the clock of a machine that has been the origin of the given run. Its local time is that run's.
func (c *Clock) Keep(now unit.Instant, run uint64) {
	c.stream.run = run
	c.Set(now, now, now, run)
}

// SetBy takes the time from another clock on the same machine, which must be set.
func (c *Clock) SetBy(other *Clock) {
	at := other.setAt
	c.Set(at, at.Add(-other.Margin()), at.Add(other.least), other.Run)
}

// Unset forgets the origin's time.
func (c *Clock) Unset() { *c = Clock{stream: runClock{run: c.stream.run}} }

// SetAt returns the local time at which the clock was last set, or zero if it is unset.
func (c *Clock) SetAt() unit.Instant { return c.setAt }

// Now returns the time of the run that last answered, or zero if the clock is unset.
func (c *Clock) Now(now unit.Instant) unit.Instant {
	if !c.set {
		return 0
	}
	return now.Add(c.offset)
}

// Margin returns by how much the clock may be ahead, which is about the quickest round trip that it was set by.
func (c *Clock) Margin() time.Duration { return c.offset - c.least }

// Reached returns a time that the newest run's clock has already passed, or zero if the clock is unset.
// A new run that feeds the stream before it has answered is timed by its slices.
func (c *Clock) Reached(now unit.Instant) unit.Instant {
	switch s := &c.stream; {
	case s.set && s.run != c.Run && s.replacedAt == 0 && now.Sub(s.gainedAt) >= steadyFor:
		return now.Add(s.sliceOffset)
	case c.set:
		return now.Add(c.least)
	}
	return 0
}

// noteSlice takes the signed time of a slice of the stream, which cannot lie in the
// future. Until a new run answers, its clock is taken to be the last one's.
func (c *Clock) noteSlice(now, signed unit.Instant, run uint64) {
	s := &c.stream
	if run != s.run {
		*s = runClock{run: run, offset: c.offset, set: c.set, told: run == c.Run, sliceOffset: signed.Sub(now), gainedAt: now}
	}
	if now.Sub(s.gainedAt) < steadyFor && signed.Sub(now) > s.sliceOffset+steadyFor/10 {
		s.gainedAt = now
	}
	s.sliceOffset = max(s.sliceOffset, signed.Sub(now))
	s.offset = max(s.offset, signed.Sub(now))
}

// signedAfter takes the time of a new run's slice, and a local time before which it cannot have been signed. That
// bounds a clock which has been set back, until the run answers. With one origin, a run begins after the last one's slices.
func (c *Clock) signedAfter(local, signed unit.Instant) {
	if s := &c.stream; s.run != c.Run {
		s.offset = min(s.offset, signed.Sub(local))
	}
}

// age returns how long ago the stream's clock read t.
func (c *Clock) age(now, t unit.Instant) time.Duration {
	s := &c.stream
	if !s.set {
		return unknownAge
	}
	age := now.Add(s.offset).Sub(t)
	if s.replacedAt != 0 {
		return max(age, now.Sub(s.replacedAt))
	}
	return age
}
