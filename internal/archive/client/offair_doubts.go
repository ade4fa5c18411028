package client

import (
	"fmt"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
	"umbra/internal/tree/decision"
)

// Doubts are the chunks of which nobody can know whether they were on air. Their origin had not heard of an end, and their clock was
// never compared with the one that dated it, or only across a restart. They are sorted by their dates, which is right if the clocks were.
type Doubts struct {
	Kept, LeftOut []catalogue.Item
	// Reopening has the first chunk that is kept after each time off air.
	Reopening []catalogue.Item
}

// Notes names them.
func (d Doubts) Notes() []chain.Note {
	return append(chain.NotesOn(chain.MaybeOffAir, d.Kept), chain.NotesOn(chain.MaybeOnAir, d.LeftOut)...)
}

// Caveat tells the user of those that a filter picks, or is empty if it picks none.
func (d Doubts) Caveat(filter catalogue.Filter) string {
	matcher, err := filter.Matcher()
	if err != nil {
		return ""
	}
	count := func(items []catalogue.Item) int {
		return len(slices.DeleteFunc(slices.Clone(items), func(it catalogue.Item) bool { return !matcher.Matches(it) }))
	}
	kept, leftOut := count(d.Kept), count(d.LeftOut)
	if kept+leftOut == 0 {
		return ""
	}
	return fmt.Sprintf("For some chunks, nobody knows whether the show was on air. By their dates, %d of them are included and %d are left out. 'umbra archive export' names them.", kept, leftOut)
}

// A looseEnd is a stretch that may have no sure place among one origin's chunks.
type looseEnd struct {
	offair.Stretch
	log     decision.Set
	origin  uint64          // a number like that origin's
	reports []offair.Report // of this stretch, about that origin
	before  uint64          // its chunks with lower numbers are from before the end
	// lastOnAir has the last chunk on each clock that the origin which made the end had signed before that.
	lastOnAir map[string]chain.Place
}

// looseEnds returns one for each origin that was not told of a stretch, or has only assumed where that lies.
func looseEnds(chunks []catalogue.Item, reports []offair.Report, log decision.Set) (ends []looseEnd) {
	for _, r := range reports {
		e := looseEnd{Stretch: r.End, log: log, origin: r.Last}
		isKnown := slices.ContainsFunc(ends, func(known looseEnd) bool { return known.concerns(r) })
		if isKnown || !r.IsUntold() && !r.Assumed {
			continue
		}
		for _, other := range reports {
			if e.concerns(other) {
				e.reports, e.before = append(e.reports, other), max(e.before, other.Before)
			}
		}
		e.lastOnAir = map[string]chain.Place{}
		for _, it := range chunks {
			if at := it.Place(); !chunk.SameOrigin(at.Seq, e.origin) && unknownTo(at, e.Stretch) {
				e.lastOnAir[at.Run] = at
			}
		}
		ends = append(ends, e)
	}
	return ends
}

func (e *looseEnd) concerns(r offair.Report) bool {
	return r.End == e.Stretch && chunk.SameOrigin(r.Last, e.origin)
}

// judge goes by a chunk's date, unless something surer is known of it.
func (e *looseEnd) judge(at chain.Place, length time.Duration, clocks chain.Clocks) offair.Verdict {
	_, compared := clocks.Ahead(at, e.Clock)
	if compared || !chunk.SameOrigin(at.Seq, e.origin) || !mayBeUnknownTo(at, e.Stretch, e.log) || e.comesAfter(at, clocks) {
		return offair.OnAir
	}
	dated := e.Stretch
	for _, r := range e.reports {
		switch {
		case r.IsUntold() || r.Clock != at.Clock():
		case r.Assumed:
			dated = r.Stretch
		default:
			return offair.OnAir
		}
	}
	return dated.Judge(offair.GuessedAt(at.Time, length+time.Nanosecond))
}

// comesAfter reports whether the end is known to have been made after a chunk.
func (e *looseEnd) comesAfter(at chain.Place, clocks chain.Clocks) bool {
	for _, last := range e.lastOnAir {
		if ahead, compared := clocks.Ahead(at, last.Clock()); compared && at.Time.Add(-ahead) <= last.Time {
			return true
		}
	}
	return at.Seq < e.before
}
