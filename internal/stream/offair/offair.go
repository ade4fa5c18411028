// Package offair says whether a second of video belongs to the broadcast. Stretches.Judge decides that for all who ask:
// the origin before it signs or archives a second, a viewer before it plays one, and the archive's readers.
package offair

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// Stretch is a time for which the operator ended the broadcast. To is unit.Never while it lasts.
type Stretch struct {
	From, To unit.Instant
	// Clock is the chunk.Header.Run of the clock that gave those dates, or zero if that is not known.
	Clock uint64
	// EndClock is zero unless To is a guess, because the reopening's clock was never compared for sure with this one, which gave From.
	EndClock uint64
	// Heard says of such a stretch that both origins had heard of the end before the reopening.
	Heard bool
	// raised is how much later than From the end's version is.
	raised time.Duration
}

// LengthUnknown reports whether To is a guess. It is right if both clocks were.
func (s Stretch) LengthUnknown() bool { return s.EndClock != 0 }

// Version returns that of the end among the operator's decisions. It is the end's date, unless it had to outrank something from a clock that is ahead.
func (s Stretch) Version() unit.Instant { return s.From.Add(s.raised) }

// WithVersion returns the stretch with another Version.
func (s Stretch) WithVersion(version unit.Instant) Stretch {
	s.raised = version.Sub(s.From)
	return s
}

// On returns the stretch with the dates of a clock that is so far ahead of its own. It keeps nothing else.
func (s Stretch) On(clock uint64, ahead time.Duration) Stretch {
	if s.To != unit.Never {
		s.To = s.To.Add(ahead)
	}
	return Stretch{From: s.From.Add(ahead), To: s.To, Clock: clock}
}

// InSmallPicture returns the stretch in which small chunks may have sound of it.
func (s Stretch) InSmallPicture() Stretch {
	if s.From < s.To && s.To != unit.Never {
		s.To = s.To.Add(time.Second)
	}
	return s
}

// Stretches are in any order, and may overlap.
type Stretches []Stretch

// DateOnAir returns the date for a second that came on air, from a source whose clock may have lost time. If its own date is off air,
// readers would leave it out. It then gets that of the reopening, which is nearer the truth and keeps the dates in their order.
func (all Stretches) DateOnAir(made, came unit.Instant) unit.Instant {
	for _, s := range all {
		if s.To <= came && s.Touches(made, time.Second) {
			return all.DateOnAir(s.To, came)
		}
	}
	return made
}

// Missed is a stretch that an origin heard of only when it had signed its chunks up to Last.
// If the place in Last is zero, it is the other origin's word that the one with such numbers could not be told.
type Missed struct {
	Stretch
	Last uint64
	// Assumed says that two clocks were compared across a restart. The dates are wrong if that computer's clock was set meanwhile.
	Assumed bool
}

// Has reports whether a chunk is one of those, and was made during the stretch.
func (m Missed) Has(clock uint64, at chunk.Moment) bool {
	return clock == m.Clock && at.Seq <= m.Last && chunk.SameOrigin(at.Seq, m.Last) && m.Touches(at.Time, time.Second)
}

// IsUntold reports whether it names no chunks, but only an origin that could not be told.
func (m Missed) IsUntold() bool { return chunk.PlaceOf(m.Last) == 0 }

// InSmallPicture returns the small chunks that may have something of those. Each begins with the last sound of the second before it.
func (m Missed) InSmallPicture() Missed {
	if m.Last != 0 {
		m.Stretch, m.Last = m.Stretch.InSmallPicture(), m.Last+1
	}
	return m
}

// Report is all that the log of decisions says of one Missed.
type Report struct {
	Missed
	// End is the stretch as it was decided.
	End Stretch
	// Before is for an origin that could not be told. Its chunks with lower numbers had been signed by the time of the end.
	Before uint64
}
