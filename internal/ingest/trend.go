package ingest

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A trend is judged by the least lateness in each of trendBlocks stretches of steadySeconds.
	trendBlocks = 4
	// It is level if those are within levelWithin. A backlog stays so only on a line within 0.2% of the stream's rate.
	levelWithin = 25 * time.Millisecond
	// mostSwing is more than large pictures add to the lateness for a moment.
	mostSwing = 2500 * time.Millisecond
)

// trend is a source's lateness over a longer time, which tells what a few seconds on a nearly full line cannot.
// After a pause of the clock, the lateness keeps falling back to one level. A backlog has no such floor.
type trend struct {
	seconds  []lateSecond // oldest first; the last is not over
	secondAt time.Time
	now      time.Duration
	forgiven time.Duration // so far; it is added back, so that it does not look like a change
}

type lateSecond struct{ least, most time.Duration }

func (t *trend) add(now time.Time, late time.Duration) {
	t.now = late + t.forgiven
	if n := len(t.seconds); n > 0 && now.Sub(t.secondAt) < time.Second {
		t.seconds[n-1] = lateSecond{min(t.seconds[n-1].least, t.now), max(t.seconds[n-1].most, t.now)}
		return
	}
	t.seconds, t.secondAt = append(t.seconds[max(0, len(t.seconds)-trendBlocks*steadySeconds):], lateSecond{t.now, t.now}), now
}

// floors returns the least lateness of each stretch, or nil if it is too soon.
func (t *trend) floors() (floors []time.Duration) {
	if len(t.seconds) <= trendBlocks*steadySeconds {
		return nil
	}
	for block := range slices.Chunk(t.seconds[:trendBlocks*steadySeconds], steadySeconds) {
		floors = append(floors, slices.MinFunc(block, func(a, b lateSecond) int { return cmp.Compare(a.least, b.least) }).least)
	}
	return floors
}

// level returns the lateness that the source keeps falling back to, if there is one.
func (t *trend) level() (late time.Duration, found bool) {
	floors := t.floors()
	if floors == nil || slices.Max(floors)-slices.Min(floors) > levelWithin {
		return 0, false
	}
	return max(0, slices.Min(floors)-t.forgiven), true
}

// moves reports whether the lateness has gone on rising, or with a sign of -1 falling.
func (t *trend) moves(sign time.Duration) bool {
	floors := t.floors()
	for i := 1; i < len(floors); i++ {
		if sign*(floors[i]-floors[i-1]) < levelWithin/2 {
			return false
		}
	}
	return floors != nil
}

// catchesUp reports whether the source has made up time, which only one with a backlog can.
func (t *trend) catchesUp() bool {
	return t.moves(-1) || slices.ContainsFunc(t.seconds, func(s lateSecond) bool { return s.most-t.now > mostSwing })
}
