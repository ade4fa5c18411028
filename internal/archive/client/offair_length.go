package client

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
)

// This file judges chunks by a stretch whose length is unknown, because two clocks that never met have dated its end and its reopening.

// hangsOnLength reports whether a chunk is from off air if such a stretch was long enough, and otherwise not.
func (e *knownEnds) hangsOnLength(at chain.Place, length time.Duration, off offair.Stretch) bool {
	if !off.LengthUnknown() || e.sentBeforeEnd(at, off) {
		return false
	}
	if chain.RecordOf(at.Link).KnownEnd > off.Version() { // it was signed after the reopening, but may have been made before
		return at.SentLate() && at.Time < max(off.From, off.To) || at.Unseen && off.Touches(at.Time, time.Second) && !wasJudged(at, off)
	}
	since := offair.Stretch{From: off.From, To: unit.Never, Clock: off.EndClock}.WithVersion(off.Version())
	madeSince := func(span time.Duration) bool { return e.judgeUnaware(at, span, since) == offair.OffAir }
	return madeSince(0) || slices.ContainsFunc(e.reports, func(r offair.Report) bool {
		return r.End == off && (namesSinceEnd(r, at) || chunk.SameOrigin(at.Seq, r.Last) && madeSince(length))
	})
}

// sentBeforeEnd reports whether a sender's late second began before such a stretch, by the clock that dated its end.
// It does so only if its origin knew of that end, and so has found that the second was over by then.
func (e *knownEnds) sentBeforeEnd(at chain.Place, off offair.Stretch) bool {
	if !off.LengthUnknown() || !at.SentLate() || unknownTo(at, off) {
		return false
	}
	made, compared := dateOn(off.EndClock, at, e.clocks)
	return compared && !offair.Stretch{From: off.From, To: unit.Never}.Touches(made, time.Nanosecond)
}

// namesSinceEnd reports whether an origin has named a chunk as made after an end, and before word of that came.
func namesSinceEnd(r offair.Report, at chain.Place) bool {
	r.To = unit.Never
	return r.Has(at.Clock(), at.Moment)
}

// judgeByGuessedLength judges a chunk by such a stretch as if its two clocks were right.
func (e *knownEnds) judgeByGuessedLength(at chain.Place, length time.Duration, off offair.Stretch) offair.Verdict {
	if !e.hangsOnLength(at, length, off) {
		return offair.OnAir
	} else if wasJudged(at, off) {
		return offair.SeemsOnAir
	}
	for _, r := range e.reports {
		if r.End == off && namesSinceEnd(r, at) {
			return r.Judge(offair.GuessedAt(at.Time, time.Second))
		}
	}
	made, _ := dateOn(off.EndClock, at, e.clocks)
	return off.Judge(offair.GuessedAt(made, length+time.Nanosecond))
}
