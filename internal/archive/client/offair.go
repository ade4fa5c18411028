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
	"umbra/internal/tree/decision"
)

// withoutOffAir leaves out the chunks that were made off air. An origin that is cut off deposits those before it can hear
// of the end, and an entry cannot be taken back. It names them once it has heard. In case it never does, the chunks from that
// time are left out too if nobody saw them, or if their record shows that they were signed without word of the end. The items must be in order.
func withoutOffAir(items []catalogue.Item, log decision.Set) (_ []catalogue.Item, doubts Doubts) {
	decided := log.OffAir()
	if len(decided) == 0 {
		return items, doubts
	}
	chunks, reports := chunksAmong(items), log.ReportsOf(decided)
	ends := knownEnds{log, decided, reports, stretchesByClock(items, decided), looseEnds(chunks, reports, log), chain.ClocksOf(chunks), stoppedAtEnd(chunks, reports)}
	var before, kept chain.Place
	items = slices.DeleteFunc(items, func(it catalogue.Item) bool {
		if it.Entry.Telescope != catalogue.Stream {
			return false
		}
		at := it.Place()
		length := lengthAfter(before, at)
		before = at
		verdict := ends.judge(at, length)
		switch verdict {
		case offair.SeemsOnAir:
			doubts.Kept = append(doubts.Kept, it)
		case offair.SeemsOffAir:
			doubts.LeftOut = append(doubts.LeftOut, it)
		}
		if verdict >= offair.SeemsOffAir {
			return true
		}
		if slices.ContainsFunc(decided, func(off offair.Stretch) bool { return kept.Time < off.From && off.From < at.Time }) {
			doubts.Reopening = append(doubts.Reopening, it)
		}
		kept = at
		return false
	})
	return items, doubts
}

// knownEnds is what the log of decisions and the chunks' records say of the times off air.
type knownEnds struct {
	log     decision.Set
	decided offair.Stretches
	reports []offair.Report
	byClock map[string]offair.Stretches
	loose   []looseEnd
	clocks  chain.Clocks
	stopped map[offair.Report]bool
}

// stoppedAtEnd picks the reports that name all of an earlier process's numbers, though it began no chunk during the stretch.
// That process may well have known of the end. The report's author cannot tell, since its disk may be an older copy.
func stoppedAtEnd(chunks []catalogue.Item, reports []offair.Report) map[offair.Report]bool {
	stopped := map[offair.Report]bool{}
	for _, r := range reports {
		stopped[r] = chunk.PlaceOf(r.Last) == chunk.Places-1 && !slices.ContainsFunc(chunks, func(it catalogue.Item) bool {
			at := it.Place()
			return at.Time >= r.From && r.Has(at.Clock(), at.Moment)
		})
	}
	return stopped
}

// judge puts a chunk on the clock of each stretch that its origin may not have judged it by, and returns the highest verdict.
func (e *knownEnds) judge(at chain.Place, length time.Duration) (verdict offair.Verdict) {
	for _, r := range e.reports {
		verdict = max(verdict, e.judgeByReport(at, length, r))
	}
	for _, off := range e.decided {
		verdict = max(verdict, e.judgeUnaware(at, 0, off), e.judgeSent(at, off), e.judgeByGuessedLength(at, length, off))
	}
	for _, off := range e.byClock[at.Run] {
		if at.Unseen && !wasJudged(at, off) && !e.hangsOnLength(at, length, off) {
			verdict = max(verdict, off.Judge(offair.At(at.Time, spanOf(at, length))))
		}
	}
	for i := range e.loose {
		verdict = max(verdict, e.loose[i].judge(at, length, e.clocks))
	}
	return verdict
}

// judgeByReport goes by the chunks that an origin has named.
func (e *knownEnds) judgeByReport(at chain.Place, length time.Duration, r offair.Report) offair.Verdict {
	named := r.Has(at.Clock(), at.Moment)
	if r.End.LengthUnknown() {
		named = r.End.Heard && namesSinceEnd(r, at)
	}
	switch loose := r.IsUntold() || r.Assumed; {
	case loose && chunk.SameOrigin(at.Seq, r.Last): // an origin that is told of the end drops the chunk in which it falls
		return e.judgeUnaware(at, length, r.End)
	case !loose && named && e.stopped[r] && at.Time < r.From:
		return r.Judge(offair.At(at.Time, spanOf(at, length)))
	case !loose && named:
		return offair.OffAir
	}
	return offair.OnAir
}

// judgeSent finds a sender's late second that began during a stretch which is over. Its origin may have missed that end, though its record names a later one.
func (e *knownEnds) judgeSent(at chain.Place, off offair.Stretch) offair.Verdict {
	if !at.Unseen || off.To == unit.Never || !at.SentLate() || e.sentBeforeEnd(at, off) {
		return offair.OnAir
	}
	made, compared := dateOn(off.Clock, at, e.clocks)
	if known := chain.RecordOf(at.Link).KnownEnd; !compared && !off.LengthUnknown() && known != 0 && known == e.log.ReopenedBy(off) {
		return offair.OnAir // its origin had this very stretch, and knew better than these dates where that lies
	}
	timing := offair.At(made, time.Nanosecond)
	timing.Guessed = !compared || off.LengthUnknown()
	if verdict := off.Judge(timing); verdict != offair.SeemsOnAir {
		return verdict
	}
	return offair.OnAir // as its origin has found, and nothing speaks against that
}

// dateOn returns a chunk's date on another clock, or its own if the two were never compared.
func dateOn(clock uint64, at chain.Place, clocks chain.Clocks) (_ unit.Instant, compared bool) {
	if ahead, compared := clocks.Ahead(at, clock); compared {
		return at.Time.Add(-ahead), true
	}
	return at.Time, false
}

// wasJudged reports whether a chunk's record shows that it is not from a stretch. Either it follows a reopening, which the log
// may have lost, or a sender brought it to an origin that knew of the stretch. On another clock than the stretch's, its date cannot speak against that.
func wasJudged(at chain.Place, off offair.Stretch) bool {
	known := chain.RecordOf(at.Link).KnownEnd
	later, onOtherClock := known.Sub(off.Version()), off.Clock != 0 && off.Clock != at.Clock()
	return later > 0 && (off.From.Add(later) <= at.Time || onOtherClock && known >= off.To) || later >= 0 && at.SentLate()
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

// judgeUnaware judges a chunk's start, and the given span after it, by a stretch that its origin had not heard of. It does so only if both have sure dates.
func (e *knownEnds) judgeUnaware(at chain.Place, span time.Duration, off offair.Stretch) offair.Verdict {
	made, compared := dateOn(off.Clock, at, e.clocks)
	if !compared || off.LengthUnknown() || !mayBeUnknownTo(at, off, e.log) {
		return offair.OnAir
	}
	return off.Judge(offair.At(made, span+time.Nanosecond))
}

// unknownTo reports whether a chunk's record shows that its origin had not heard of a stretch.
func unknownTo(at chain.Place, off offair.Stretch) bool {
	return at.Link != "" && chain.RecordOf(at.Link).KnownEnd < off.Version()
}

// mayBeUnknownTo is unknownTo, or the record proves nothing. An origin that missed an end can be told to reopen the broadcast all the same.
// If it then takes over, it signs seconds from before that reopening, with a record which is later than the end that it never had.
func mayBeUnknownTo(at chain.Place, off offair.Stretch, log decision.Set) bool {
	known := chain.RecordOf(at.Link).KnownEnd
	reopenedUnaware := log.ReopenedBy(off) == 0 && !off.LengthUnknown() && known >= off.To
	return unknownTo(at, off) || reopenedUnaware && at.Time < known && !at.SentLate()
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
