package archived

import (
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
)

// Place is where a chunk lies in the show.
type Place = chain.Place

// runDigits is the length of the run in a chunk's name.
const runDigits = 16

// PlaceOf takes the fields of a chunk's entry.
func PlaceOf(name string, seq uint64, time int64) Place {
	return Place{Moment: chunk.Moment{Seq: seq, Time: unit.Instant(time)}, Run: name[max(0, len(name)-runDigits):]}
}
