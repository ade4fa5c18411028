package decision

import (
	"fmt"

	"umbra/internal/base/unit"
	"umbra/internal/stream/offair"
)

// A decision of missedKind is an origin's word that it heard of an end late.
const missedKind = "missed-end"

// missedFormat is its value: the End's date, a clock, how far that is ahead of the End's, and the last chunk signed before word came.
const missedFormat = "%d-%x-%d-%d"

// WithMissed returns the set with an origin's word that it had signed up to chunk last when it heard of a stretch.
// Its clock gave that stretch the dates in dated.
func (s Set) WithMissed(now unit.Instant, off, dated offair.Stretch, last uint64) Set {
	value := fmt.Sprintf(missedFormat, off.From, dated.Clock, dated.From-off.From, last)
	return s.Merge(s.Next(now, KeyOf(missedKind, value), value))
}

// Missed returns what the origins signed before they heard of each stretch, the latest word first.
func (s Set) Missed() []offair.Missed { return s.MissedOf(s.OffAir()) }

// MissedOf is Missed for some of the stretches.
func (s Set) MissedOf(stretches offair.Stretches) (missed []offair.Missed) {
	for _, d := range s.all {
		if d.Key.Kind() != missedKind {
			continue
		}
		var from, ahead unit.Instant
		var clock, last uint64
		_, err := fmt.Sscanf(d.Value, missedFormat, &from, &clock, &ahead, &last)
		for _, off := range stretches {
			if err == nil && off.From == from {
				missed = append(missed, offair.Missed{Stretch: off.On(clock, ahead.Sub(0)), Last: last})
			}
		}
	}
	return missed
}
