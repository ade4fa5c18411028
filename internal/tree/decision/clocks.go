package decision

import (
	"fmt"
	"time"

	"umbra/internal/base/unit"
)

// A decision of endClockKind compares the clock that dated an end with one that the other origin knows.
const endClockKind = "end-clock"

// endClockFormat is its value: the end's clock, the other clock, and how far that is ahead.
const endClockFormat = "%x-%x-%d"

// WithEndClock returns the set with word of how far another clock is ahead of one that dated an end, unless it has compared the two already.
func (s Set) WithEndClock(now unit.Instant, end, other uint64, ahead time.Duration) Set {
	key := KeyOf(endClockKind, fmt.Sprint(end, other))
	if s.Get(key).Value != "" {
		return s
	}
	return s.Merge(s.Next(now, key, fmt.Sprintf(endClockFormat, end, other, ahead)))
}

// Comparison says how far a clock is ahead of one that dated an end.
type Comparison struct {
	Clock uint64
	Ahead time.Duration
}

// ComparedWith returns the comparisons with a clock that dated an end, the earliest first.
func (s Set) ComparedWith(end uint64) (all []Comparison) {
	for _, value := range s.Values(endClockKind) {
		var of uint64
		var c Comparison
		_, err := fmt.Sscanf(value, endClockFormat, &of, &c.Clock, &c.Ahead)
		if err == nil && of == end {
			all = append(all, c)
		}
	}
	return all
}
