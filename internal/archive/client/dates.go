package client

import (
	"fmt"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
)

// A chunk may carry a correction for the dates of all that its origin's clock has dated. Keepers search by the signed
// dates, so a search for a span of the show reads all of it, and picks the span itself. So does one by a part of the name, since
// other chunks also say how the clocks compare, and so whether a chunk was on air.

// wholeShow returns the filter for all the chunks that may fall into a filter's span. It reports false if none can.
func wholeShow(f catalogue.Filter) (_ catalogue.Filter, needed bool) {
	needed = !f.NoStream && (f.Telescope == "" || f.Telescope == catalogue.Stream)
	f.Telescope, f.Name, f.From, f.To = catalogue.Stream, "", 0, 0
	return f, needed
}

// chunksAmong returns the part of some items, which are in order, that is the show.
func chunksAmong(items []catalogue.Item) []catalogue.Item {
	isFile := func(it catalogue.Item) bool { return it.Entry.Telescope != catalogue.Stream }
	from := slices.IndexFunc(items, func(it catalogue.Item) bool { return !isFile(it) })
	if from < 0 {
		return nil
	}
	chunks := items[from:]
	if count := slices.IndexFunc(chunks, isFile); count >= 0 {
		chunks = chunks[:count]
	}
	return chunks
}

// markCaughtUp comes before the span is picked, since the chunks after it may show that viewers played its last ones.
func markCaughtUp(chunks []catalogue.Item) {
	for i, caught := range chain.CaughtUp(chunks) {
		chunks[i].CaughtUp = caught
	}
}

// correctDates applies those corrections to the chunks among items that are in order. It returns the dates that remain unsure.
// settings is as decision.Set.ClockSettings gives it.
func correctDates(items []catalogue.Item, settings map[uint64]time.Duration) (unsure UnsureDates) {
	chunks := chunksAmong(items)
	clocks := chain.ClocksOf(chunks)
	for i, it := range chunks {
		if date := int64(clocks.Date(it.Place())); date != it.Time {
			chunks[i] = it.Redated(date)
		}
		at, listed := it.Place(), unit.Instant(chunks[i].Time)
		others := clocks.OtherDates(at)
		if ahead := settings[at.Clock()]; ahead != 0 && listed == at.Time && others == nil { // no chunk has carried that setting
			others = append(others, at.Time.Add(ahead))
		}
		if undated := chain.RecordOf(at.Link).Undated; others != nil || undated {
			unsure = append(unsure, unsureDate{it.Seq, listed, others, undated})
		}
	}
	return unsure
}

// UnsureDates are those of chunks from before the origin's clock was set, which it may have been because it was wrong
// or because its virtual machine had been paused. So are those from a sender's clock that was never compared.
type UnsureDates []unsureDate

type unsureDate struct {
	seq    uint64
	listed unit.Instant
	others []unit.Instant
	// undated says that any date may be the true one.
	undated bool
}

// Caveat tells the user which chunks may be on the wrong side of a span's ends, or is empty if none may be.
// The ends are Unix nanoseconds, and zero leaves one open.
func (u UnsureDates) Caveat(from, to int64) string {
	inSpan := func(date unit.Instant) bool { return int64(date) >= from && (to == 0 || int64(date) <= to) }
	var seqs, undated []uint64
	var most time.Duration
	for _, d := range u {
		if d.undated && (from != 0 || to != 0) {
			undated = append(undated, d.seq)
		}
		for _, other := range d.others {
			if inSpan(other) != inSpan(d.listed) {
				seqs, most = append(seqs, d.seq), max(most, other.Sub(d.listed).Abs())
			}
		}
	}
	var reasons string
	if seqs != nil {
		reasons = fmt.Sprintf("The origin's clock was set after chunks %d to %d, so their dates are up to %v off unless its virtual machine had been paused. ",
			slices.Min(seqs), slices.Max(seqs), most.Round(time.Second))
	}
	if undated != nil {
		reasons += fmt.Sprintf("Chunks %d to %d were dated by a sender's clock that was never compared with an origin's. ", slices.Min(undated), slices.Max(undated))
	}
	if reasons == "" {
		return ""
	}
	return "These times may pick the wrong seconds of the show. " + reasons + "To be sure, export by the chunks' numbers."
}
