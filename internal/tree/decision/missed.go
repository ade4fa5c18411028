package decision

import (
	"fmt"
	"strings"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
)

// A decision of missedKind is an origin's word that it heard of an end late.
const missedKind = "missed-end"

// missedFormat begins its value: the End's date, a clock, how far that is ahead of the End's, and the last chunk signed before word came.
const missedFormat = "%d-%x-%d-%d"

// The value may go on with a space, and one of these. They give the fields of offair.Report with those names.
const assumedWord, beforeFormat = "assumed", "before-%d"

// WithMissed returns the set with an origin's word that it had signed up to chunk last when it heard of a stretch.
// Its clock gave that stretch the dates in dated.
func (s Set) WithMissed(now unit.Instant, off, dated offair.Stretch, last uint64) Set {
	return s.WithReport(now, offair.Report{Missed: offair.Missed{Stretch: dated, Last: last}, End: off})
}

// WithReport is WithMissed with all that can be said.
func (s Set) WithReport(now unit.Instant, r offair.Report) Set {
	value := fmt.Sprintf(missedFormat, r.End.From, r.Clock, r.From-r.End.From, r.Last)
	if r.Assumed {
		value += " " + assumedWord
	} else if r.Before != 0 {
		value += " " + fmt.Sprintf(beforeFormat, r.Before)
	}
	return s.Merge(s.Next(now, KeyOf(missedKind, value), value))
}

// Missed returns what the origins signed before they heard of each stretch, the latest word first.
func (s Set) Missed() []offair.Missed { return s.MissedOf(s.OffAir()) }

// HeardOnlyBy returns the value that EndHeard has while the origin with numbers like the given one is alone in knowing of its end.
func HeardOnlyBy(origin uint64) string {
	if chunk.SameOrigin(origin, chunk.Number(1, 0)) {
		return "first"
	}
	return "backup"
}

// Unheard reports whether the origin with numbers like the given one has yet to follow the end that stands.
func (s Set) Unheard(origin uint64) bool {
	end, heard := s.Get(End), s.Get(EndHeard)
	ended, _ := s.Ended()
	return ended && end.Value != "" && heard.At >= end.At && heard.Value != "" && heard.Value != HeardOnlyBy(origin)
}

// MissedOf is Missed for some of the stretches.
func (s Set) MissedOf(stretches offair.Stretches) (missed []offair.Missed) {
	for _, r := range s.ReportsOf(stretches) {
		r.Assumed = r.Assumed || r.End.LengthUnknown()
		missed = append(missed, r.Missed)
	}
	return missed
}

// ReportsOf is MissedOf with all that was said.
func (s Set) ReportsOf(stretches offair.Stretches) (reports []offair.Report) {
	for _, d := range s.all {
		if d.Key.Kind() != missedKind {
			continue
		}
		var from, ahead unit.Instant
		var clock uint64
		numbers, more, _ := strings.Cut(d.Value, " ")
		r := offair.Report{Missed: offair.Missed{Assumed: more == assumedWord}}
		fmt.Sscanf(more, beforeFormat, &r.Before) // which most values lack
		_, err := fmt.Sscanf(numbers, missedFormat, &from, &clock, &ahead, &r.Last)
		for _, off := range stretches {
			if err == nil && off.From == from {
				r.End, r.Stretch = off, off.On(clock, ahead.Sub(0))
				reports = append(reports, r)
			}
		}
	}
	return reports
}
