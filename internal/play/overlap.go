package play

import (
	"umbra/internal/play/record"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// Two origins can cut one stream at different pictures, so a new run's chunk may begin with some that have been played.
// Players go on at its first new picture. /played and gateways pass on whole signed chunks, and so leave it out.

// overlapFinder follows one picture's chunks. The zero value is ready.
type overlapFinder struct {
	last    *chunk.Chunk
	leftOut int // pictures since then. No more can come twice than it has.
}

// overlaps takes the next chunk, and reports whether it has pictures of the last one that had none twice.
func (f *overlapFinder) overlaps(c *chunk.Chunk) bool {
	if f.last != nil && chunk.EpochOf(c.Seq) != chunk.EpochOf(f.last.Seq) {
		before, errBefore := media.Parse(f.last.Bytes())
		next, errNext := media.Parse(c.Bytes())
		if errBefore == nil && errNext == nil && f.leftOut < len(before.Video) && next.Overlaps(before) {
			f.leftOut += len(next.Video)
			return true
		}
	}
	*f = overlapFinder{last: c}
	return false
}

// whole returns the event for a reader that cannot take part of a chunk.
func (e event) whole() event {
	if e.overlaps {
		e.kind, e.chunk = record.Gap, nil
	}
	return e
}
