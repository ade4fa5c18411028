package client

import (
	"slices"
	"strconv"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
)

// withoutOffAir leaves out the chunks that were made off air. An origin that is cut off deposits those before it can hear
// of the end, and an entry cannot be taken back. It names them once it has heard. In case it never does, the chunks from that
// time are left out too if nobody saw them, or if their record shows that they were signed without word of the end. The items must be in order.
func withoutOffAir(items []catalogue.Item, decided offair.Stretches, reports []offair.Report) (_ []catalogue.Item, doubts Doubts) {
	if len(decided) == 0 {
		return items, doubts
	}
	chunks := chunksAmong(items)
	ends := knownEnds{decided, reports, stretchesByClock(items, decided), looseEnds(chunks, reports), chain.ClocksOf(chunks)}
	var before chain.Place
	items = slices.DeleteFunc(items, func(it catalogue.Item) bool {
		if it.Entry.Telescope != catalogue.Stream {
			return false
		}
		at := it.Place()
		length := lengthAfter(before, at)
		before = at
		if ends.surelyTouch(at, length) {
			return true
		}
		inDoubt, seemsOff := ends.mayTouch(at, length)
		if seemsOff {
			doubts.LeftOut = append(doubts.LeftOut, it)
		} else if inDoubt {
			doubts.Kept = append(doubts.Kept, it)
		}
		return seemsOff
	})
	return items, doubts
}

// knownEnds is what the log of decisions and the chunks' records say of the times off air.
type knownEnds struct {
	decided offair.Stretches
	reports []offair.Report
	byClock map[string]offair.Stretches
	loose   []looseEnd
	clocks  chain.Clocks
}

// surelyTouch reports whether a chunk is known to be from off air.
func (e *knownEnds) surelyTouch(at chain.Place, length time.Duration) bool {
	reported := slices.ContainsFunc(e.reports, func(r offair.Report) bool {
		if r.IsUntold() || r.Assumed { // an origin that is told of the end drops the chunk in which it falls
			return chunk.SameOrigin(at.Seq, r.Last) && madeUnaware(at, length, r.End, e.clocks)
		}
		if r.End.LengthUnknown() {
			return r.End.Heard && namesSinceEnd(r, at)
		}
		return r.Has(at.Clock(), at.Moment)
	})
	unaware := slices.ContainsFunc(e.decided, func(off offair.Stretch) bool { return madeUnaware(at, 0, off, e.clocks) })
	unseen := at.Unseen && slices.ContainsFunc(e.byClock[at.Run], func(off offair.Stretch) bool {
		return off.Touches(at.Time, spanOf(at, length)) && !wasJudged(at, off) && !e.hangsOnLength(at, length, off)
	})
	sent := slices.ContainsFunc(e.decided, func(off offair.Stretch) bool {
		within, sure := e.sentFromWithin(at, off)
		return within && sure
	})
	return reported || unaware || unseen || sent
}

// sentFromWithin reports whether a sender's late second began during a stretch that is over, and whether the clocks make that sure.
// Its origin may have missed that end, though its record names a later one.
func (e *knownEnds) sentFromWithin(at chain.Place, off offair.Stretch) (within, sure bool) {
	if !at.Unseen || off.To == unit.Never || !at.SentLate() {
		return false, false
	}
	ahead, compared := e.clocks.Ahead(at, off.Clock)
	if !compared {
		ahead = 0
	}
	return off.Touches(at.Time.Add(-ahead), time.Nanosecond), compared && !off.LengthUnknown()
}

// mayTouch is looseEnd.judge for all of them, and for the stretches whose length is unknown.
func (e *knownEnds) mayTouch(at chain.Place, length time.Duration) (inDoubt, seemsOff bool) {
	for i := range e.loose {
		doubted, off := e.loose[i].judge(at, length, e.clocks)
		inDoubt, seemsOff = inDoubt || doubted, seemsOff || off
	}
	for _, off := range e.decided {
		if within, _ := e.sentFromWithin(at, off); within {
			return true, true
		}
		if e.hangsOnLength(at, length, off) {
			inDoubt, seemsOff = true, seemsOff || e.datedOffAir(at, length, off)
		}
	}
	return inDoubt, seemsOff
}

// wasJudged reports whether a chunk's record shows that it is not from a stretch. Either it follows a reopening, which the log
// may have lost, or a sender brought it to an origin that knew of the stretch.
func wasJudged(at chain.Place, off offair.Stretch) bool {
	later := chain.RecordOf(at.Link).KnownEnd.Sub(off.Version())
	return later > 0 && off.From.Add(later) <= at.Time || later >= 0 && at.SentLate()
}

// lengthAfter returns about how long a chunk lasts. It is under a second if it has fewer pictures than the one before.
func lengthAfter(before, at chain.Place) time.Duration {
	return time.Second * time.Duration(at.Count) / time.Duration(max(before.Count, at.Count, 1))
}

// spanOf returns the time from a chunk's first picture to its last. Its origin kept it if the end came after that,
// and a sender has then deleted its own copy. Timestamps may be rounded to a millisecond.
func spanOf(at chain.Place, length time.Duration) time.Duration {
	if at.Count == 0 {
		return time.Second
	}
	return max(length-length/time.Duration(at.Count)-time.Millisecond, time.Nanosecond)
}

// madeUnaware reports whether a chunk, or the given span after its start, was surely made during a stretch that its origin had not heard of.
func madeUnaware(at chain.Place, span time.Duration, off offair.Stretch, clocks chain.Clocks) bool {
	ahead, compared := clocks.Ahead(at, off.Clock)
	return compared && !off.LengthUnknown() && at.Link != "" && off.Touches(at.Time.Add(-ahead), span+time.Nanosecond) && chain.RecordOf(at.Link).KnownEnd < off.Version()
}

// stretchesByClock gives each stretch to the clock that it names, and to the last that had dated a chunk by its start.
// One from a clock that was set back says nothing of what an earlier one has dated.
func stretchesByClock(items []catalogue.Item, decided offair.Stretches) map[string]offair.Stretches {
	var clocks []string
	began := map[string]unit.Instant{}
	for _, it := range items {
		at := it.Place()
		if _, known := began[at.Run]; !known && it.Entry.Telescope == catalogue.Stream {
			clocks, began[at.Run] = append(clocks, at.Run), at.Time
		}
	}
	slices.Reverse(clocks)
	stretches := map[string]offair.Stretches{}
	for _, off := range decided {
		for _, clock := range clocks {
			if run, _ := strconv.ParseUint(clock, 16, 64); run == off.Clock {
				stretches[clock] = append(stretches[clock], off)
			}
		}
		if i := slices.IndexFunc(clocks, func(clock string) bool { return began[clock] <= off.From }); i >= 0 {
			stretches[clocks[i]] = append(stretches[clocks[i]], off)
		}
	}
	return stretches
}
