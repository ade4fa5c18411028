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

// A decision of clockSetKind says how far an origin's computer has been set from a clock of the broadcast. Chunks say that too, but none may follow.
const clockSetKind, clockSetFormat = "clock-set", "%x %d"

// NextClockSet returns the decisions which say that the computer is now so far ahead of a clock, if that is over a second from what the set says.
func (s Set) NextClockSet(now unit.Instant, clock uint64, ahead time.Duration) []Decision {
	if (s.ClockSettings()[clock] - ahead).Abs() <= time.Second {
		return nil
	}
	return []Decision{s.Next(now, KeyOf(clockSetKind, fmt.Sprint(clock)), fmt.Sprintf(clockSetFormat, clock, ahead))}
}

// ClockSettings returns what those decisions say, by clock.
func (s Set) ClockSettings() map[uint64]time.Duration {
	settings := map[uint64]time.Duration{}
	for _, value := range s.Values(clockSetKind) {
		var clock uint64
		var ahead time.Duration
		if _, err := fmt.Sscanf(value, clockSetFormat, &clock, &ahead); err == nil {
			settings[clock] = ahead
		}
	}
	return settings
}
