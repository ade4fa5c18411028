package chain

import (
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// Seamless reports whether what is signed in two chunks of different runs proves that the first picture of next comes directly after the last one of last.
// The numbers between them then stand for nothing. Opaque chunks have no pictures that could prove it.
func Seamless(last, next *chunk.Chunk) bool {
	if last == nil || chunk.EpochOf(last.Seq) == chunk.EpochOf(next.Seq) {
		return false
	}
	before, errBefore := media.Parse(last.Bytes())
	after, errAfter := media.Parse(next.Bytes())
	if errBefore != nil || errAfter != nil || after.Overlaps(before) {
		return false
	}
	if after.Follows != 0 {
		return after.Follows == before.Follows.After(before.Video...)
	}
	// A keyframe names no earlier pictures, so the records must link the two.
	record, apart := RecordOf(next.Link), next.Time.Sub(last.Time)
	from, to := RecordOf(last.Link).Tape.Second(last.Seq), record.Tape.Second(next.Seq)
	linked := to.Follows(from)
	if from.IsZero() || to.IsZero() {
		linked = chunk.Follows(last.Seq, next.Seq) && chunk.EpochOf(record.After) == chunk.EpochOf(last.Seq) && chunk.PlaceOf(record.After) != 0
	}
	// The dates of two origins differ a little. They must agree closely after a short chunk, which its origin may have ended early.
	length, leeway := lengthOf(before), halfChunk
	if frame := length / time.Duration(len(before.Video)); length+frame/2 < time.Second {
		leeway = frame / 2
	}
	return linked && !after.Break && next.Run == last.Run && (apart-length).Abs() < leeway
}
