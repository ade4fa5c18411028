package catalogue

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// Show picks one continuous show out of chunks sorted by Order. Two origins with one key can use the same
// sequence numbers. Like a viewer, Show stays with one run until that has a gap, and switches runs only at
// a gap. It reuses the slice, and also returns how many chunks it left out for that reason. A second
// that both origins signed around a takeover is given once.
func Show(chunks []Item) (show []Item, leftOut int) {
	show = chunks[:0]
	for _, it := range chunks {
		if n := len(show); n == 0 || it.Seq > show[n-1].Seq+1 || it.Seq == show[n-1].Seq+1 && it.run() == show[n-1].run() {
			show = append(show, it)
		}
	}
	return withoutRepeats(show), len(chunks) - len(show)
}

// withoutRepeats joins each epoch to those before it. Where they overlap, it cuts whichever has fewer chunks there.
func withoutRepeats(chunks []Item) []Item {
	show := chunks[:0]
	for len(chunks) > 0 {
		length := slices.IndexFunc(chunks, func(it Item) bool { return chunk.EpochOf(it.Seq) != chunk.EpochOf(chunks[0].Seq) })
		if length < 0 {
			length = len(chunks)
		}
		next, tail, head := chunks[:length], 0, 0
		for tail < len(show) && next[0].repeats(show[len(show)-1-tail]) {
			tail++
		}
		for tail > 0 && head < length && next[head].repeats(show[len(show)-1]) {
			head++
		}
		if tail <= head {
			show = show[:len(show)-tail]
		} else {
			next = next[head:]
		}
		show, chunks = append(show, next...), chunks[length:]
	}
	return show
}

// repeats reports whether the chunk is of a run that took over from last's, and is no further into the source.
func (it Item) repeats(last Item) bool {
	return it.run() == last.run() && it.moment().Repeats(last.moment())
}

func (it Item) moment() chunk.Moment { return chunk.Moment{Seq: it.Seq, Time: unit.Instant(it.Time)} }

// run is the part of a chunk's name that ChunkName made from its run.
func (it Item) run() string { return it.Name[max(0, len(it.Name)-runDigits):] }

const runDigits = 16
