package chain

import (
	"strconv"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// Place is all that the origin has signed about where a chunk lies in the show.
type Place struct {
	chunk.Moment
	Run string // chunk.Header.Run, in hexadecimal
	// Keyframe says that a player can start here, and Unseen that the chunk has chunk.Unseen.
	Keyframe, Unseen bool
	// CaughtUp is not signed. It is what the function of that name has found in a list of the whole show, for those who go on with a part of it.
	CaughtUp bool
	// Break says that its pictures do not continue those of the chunk before.
	Break bool
	media.Pictures
	Link chunk.Link
}

// Placed is a chunk in a list.
type Placed interface{ Place() Place }

// Name is the chunk's name in the catalogue.
func (p Place) Name() string { return strconv.FormatUint(p.Seq, 10) + "-" + p.Run }

// Clock returns the chunk.Header.Run.
func (p Place) Clock() uint64 {
	run, _ := strconv.ParseUint(p.Run, 16, 64)
	return run
}

// Follows reports whether the chunk is the next one of last's run.
func (p Place) Follows(last Place) bool { return p.Seq == last.Seq+1 && p.Run == last.Run }

func placesOf[C Placed](chunks []C) []Place {
	places := make([]Place, len(chunks))
	for i, c := range chunks {
		places[i] = c.Place()
	}
	return places
}
