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
	// Keyframe says that a player can start here, and Unseen that the chunk has chunk.Unseen.
	Keyframe, Unseen bool
	// Print is the same for two chunks with the same pictures. It is zero if it was not recorded.
	Print uint32
}

// Placed is a chunk in a list.
type Placed interface{ Place() Place }

// runDigits is the length of the run in a chunk's name.
const runDigits = 16

// PlaceOf takes the fields of a chunk's entry.
func PlaceOf(name string, seq uint64, time int64) Place {
	return Place{Moment: chunk.Moment{Seq: seq, Time: unit.Instant(time)}, Run: name[max(0, len(name)-runDigits):]}
}

// Name is the chunk's name in the catalogue.
func (p Place) Name() string { return strconv.FormatUint(p.Seq, 10) + "-" + p.Run }

// Follows reports whether the chunk is the next one of last's run.
func (p Place) Follows(last Place) bool { return p.Seq == last.Seq+1 && p.Run == last.Run }

// Show picks one continuous show out of chunks that are sorted by number and then by run. It reuses the slice.
//
// Two origins that share a key and do not know of each other can use the same numbers. Like a viewer, Show stays with one run
// until that has a gap. Where an origin took over from another, it gives each second once, and prefers what viewers were given.
// It also returns how many chunks it left out although they may have been on air, with pictures that the show lacks.
func Show[C Placed](chunks []C) (show []C, leftOut int) {
	var single []C
	var places []Place
	var last Place
	for _, c := range chunks {
		if p := c.Place(); len(single) == 0 || p.Seq > last.Seq+1 || p.Follows(last) {
			single, places, last = append(single, c), append(places, p), p
		}
	}
	show, leftOut = chunks[:0], len(chunks)-len(single)
	var shown []Place
	for len(single) > 0 {
		length := slices.IndexFunc(places, func(p Place) bool { return p.epoch() != places[0].epoch() })
		if length < 0 {
			length = len(places)
		}
		cut := join(shown, places[:length])
		show, shown = append(show[:cut.keep], single[cut.from:length]...), append(shown[:cut.keep], places[cut.from:length]...)
		single, places, leftOut = single[length:], places[length:], leftOut+cut.rivals
	}
	return show, leftOut
}

func (p Place) epoch() uint32 { return chunk.EpochOf(p.Seq) }
