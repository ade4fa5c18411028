package client

import (
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/stream/chain"
)

// A chunk may carry a correction for the dates of all that its origin's clock has dated. Keepers search by the signed
// dates, so a search for a span of the show reads all of it, and picks the span itself.

// wholeShow returns the filter for all the chunks that may fall into a filter's span. It reports false if none can.
func wholeShow(f catalogue.Filter) (_ catalogue.Filter, needed bool) {
	needed = !f.NoStream && (f.Telescope == "" || f.Telescope == catalogue.Stream)
	f.Telescope, f.From, f.To = catalogue.Stream, 0, 0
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

// correctDates applies those corrections to the chunks among items that are in order.
func correctDates(items []catalogue.Item) {
	chunks := chunksAmong(items)
	clocks := chain.ClocksOf(chunks)
	for i, it := range chunks {
		if date := int64(clocks.Date(it.Place())); date != it.Time {
			chunks[i] = it.Redated(date)
		}
	}
}
