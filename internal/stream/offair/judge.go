package offair

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/sent"
)

// A Reading is one account of when a second was made. Its last picture was made Span after Made.
type Reading struct {
	Made unit.Instant
	Span time.Duration
}

// Timing is what is known of when a second was made, on the clock of the stretches that judge it.
type Timing struct {
	// Dated follows from its timestamps, and is the earliest that can be true. Came is its arrival, and the latest.
	Dated, Came Reading
	// Delay says which of the two is true, if that is known.
	Delay sent.Delay
	// Guessed says that both are true only if two clocks that were never compared for sure were right.
	Guessed bool
}

// At returns the timing of a second that has only one reading.
func At(made unit.Instant, span time.Duration) Timing {
	return Timing{Dated: Reading{made, span}, Came: Reading{made, span}}
}

// GuessedAt is At for a date on a clock that was never compared for sure.
func GuessedAt(made unit.Instant, span time.Duration) Timing {
	t := At(made, span)
	t.Guessed = true
	return t
}

// Bounds returns the earliest and the latest reading that may be true.
func (t Timing) Bounds() (earliest, latest Reading) {
	switch t.Delay {
	case sent.InTransit:
		return t.Dated, t.Dated
	case sent.AtSource:
		return t.Came, t.Came
	}
	return t.Dated, t.Came
}

// Explained returns the timing with another Delay.
func (t Timing) Explained(why sent.Delay) Timing {
	t.Delay = why
	return t
}

// A Verdict says whether a second was on air. Of several on one second, the highest holds.
type Verdict int

// The verdicts.
const (
	OnAir Verdict = iota
	// SeemsOnAir and SeemsOffAir say that nobody can be sure. They go by the latest reading.
	SeemsOnAir
	SeemsOffAir
	OffAir
)

// Unsure reports whether the verdict may be wrong.
func (v Verdict) Unsure() bool { return v == SeemsOnAir || v == SeemsOffAir }

// Judge says whether a second was on air. It was not if any part of it was made during a stretch.
func (all Stretches) Judge(t Timing) Verdict {
	isOff := func(r Reading) bool {
		return slices.ContainsFunc(all, func(s Stretch) bool { return s.From < s.To && r.Made.Add(r.Span) > s.From && r.Made < s.To })
	}
	earliest, latest := t.Bounds()
	off := isOff(latest)
	switch sure := len(all) == 0 || !t.Guessed && (earliest == latest || isOff(earliest) == off); {
	case sure && off:
		return OffAir
	case sure:
		return OnAir
	case off:
		return SeemsOffAir
	}
	return SeemsOnAir
}

// Judge is that of Stretches, for one.
func (s Stretch) Judge(t Timing) Verdict { return Stretches{s}.Judge(t) }

// Touch reports whether Judge finds a second with a sure date off air.
func (all Stretches) Touch(made unit.Instant, span time.Duration) bool {
	return all.Judge(At(made, span)) == OffAir
}

// Touches is Touch for one stretch.
func (s Stretch) Touches(made unit.Instant, span time.Duration) bool {
	return Stretches{s}.Touch(made, span)
}
