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
func withoutOffAir(items []catalogue.Item, decided offair.Stretches, missed []offair.Missed) []catalogue.Item {
	if len(decided) == 0 {
		return items
	}
	stretches, clocks := stretchesByClock(items, decided), chain.ClocksOf(chunksAmong(items))
	var before chain.Place
	return slices.DeleteFunc(items, func(it catalogue.Item) bool {
		if it.Entry.Telescope != catalogue.Stream {
			return false
		}
		at := it.Place()
		clock, _ := strconv.ParseUint(at.Run, 16, 64)
		named := slices.ContainsFunc(missed, func(m offair.Missed) bool { return m.Has(clock, at.Moment) })
		length := lengthAfter(before, at)
		before = at
		// An origin that is told of the end drops the chunk in which it falls.
		untold := slices.ContainsFunc(missed, func(m offair.Missed) bool {
			return m.IsUntold() && chunk.SameOrigin(at.Seq, m.Last) && madeUnaware(at, length, m.Stretch, clocks)
		})
		unaware := slices.ContainsFunc(decided, func(off offair.Stretch) bool { return madeUnaware(at, 0, off, clocks) })
		return named || untold || unaware || at.Unseen && stretches[at.Run].Touch(at.Time, time.Second)
	})
}

// lengthAfter returns about how long a chunk lasts. It is under a second if it has fewer pictures than the one before.
func lengthAfter(before, at chain.Place) time.Duration {
	return time.Second * time.Duration(at.Count) / time.Duration(max(before.Count, at.Count, 1))
}

// madeUnaware reports whether a chunk, or the given span after its start, was made during a stretch that its origin had not heard of.
func madeUnaware(at chain.Place, span time.Duration, off offair.Stretch, clocks chain.Clocks) bool {
	ahead, compared := clocks.Ahead(at, off.Clock)
	return compared && at.Link != "" && off.Touches(at.Time.Add(-ahead), span+time.Nanosecond) && chain.RecordOf(at.Link).KnownEnd < off.From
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
