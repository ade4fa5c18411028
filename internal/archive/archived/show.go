package archived

import (
	"slices"
	"strconv"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// Place is where a chunk lies in the show.
type Place struct {
	chunk.Moment
	Run string // tells apart two origins that share a key
}

// Placed is a chunk in a list.
type Placed interface{ Place() Place }

// runDigits is the length of the run in a chunk's name.
const runDigits = 16

// PlaceOf takes the fields of a chunk's entry.
func PlaceOf(name string, seq uint64, time int64) Place {
	return Place{chunk.Moment{Seq: seq, Time: unit.Instant(time)}, name[max(0, len(name)-runDigits):]}
}

// Name is the chunk's name in the catalogue.
func (p Place) Name() string { return strconv.FormatUint(p.Seq, 10) + "-" + p.Run }

// Follows reports whether the chunk is the next one of last's run.
func (p Place) Follows(last Place) bool { return p.Seq == last.Seq+1 && p.Run == last.Run }

// Show picks one continuous show out of chunks that are sorted by number and then by run. Two origins with one key can use the same
// sequence numbers. Like a viewer, Show stays with one run until that has a gap, and switches runs only at
// a gap. It reuses the slice, and also returns how many chunks it left out for that reason. A second
// that both origins signed around a takeover is given once.
func Show[C Placed](chunks []C) (show []C, leftOut int) {
	show = chunks[:0]
	var last Place
	for _, c := range chunks {
		if p := c.Place(); len(show) == 0 || p.Seq > last.Seq+1 || p.Follows(last) {
			show, last = append(show, c), p
		}
	}
	return withoutRepeats(show), len(chunks) - len(show)
}

// withoutRepeats joins each epoch to those before it. Where they overlap, it cuts whichever has fewer chunks there.
func withoutRepeats[C Placed](chunks []C) []C {
	show := chunks[:0]
	for len(chunks) > 0 {
		length := slices.IndexFunc(chunks, func(c C) bool { return chunk.EpochOf(c.Place().Seq) != chunk.EpochOf(chunks[0].Place().Seq) })
		if length < 0 {
			length = len(chunks)
		}
		next, tail, head := chunks[:length], 0, 0
		for tail < len(show) && next[0].Place().repeats(show[len(show)-1-tail].Place()) {
			tail++
		}
		for tail > 0 && head < length && next[head].Place().repeats(show[len(show)-1].Place()) {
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
func (p Place) repeats(last Place) bool { return p.Run == last.Run && p.Repeats(last.Moment) }
