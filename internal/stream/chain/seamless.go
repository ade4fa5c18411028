package chain

// Equal pictures never show by themselves that one chunk follows another, since a title card has the same ones again and again.
// The two must also lie side by side in the source.

import (
	"cmp"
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
	if errBefore != nil || errAfter != nil || after.Break || after.Overlaps(before) {
		return false
	}
	j := joinOf(last, next, lengthOf(before))
	if named := cmp.Or(after.Follows, after.Preceded); named != 0 && named == before.Follows.After(before.Video...) {
		afterStall := after.Follows != 0 && j.linked && !j.pastLink
		return afterStall || j.datedWithin(halfChunk) || j.counted && j.oneClock && j.hole < halfChunk // the new run's feed may be the earlier
	}
	// A keyframe may name no pictures, or those of the full picture where the viewer had the small one. The records and the dates must then join the two.
	// The dates of two origins differ a little. They must agree closely after a short chunk, which its origin may have ended early.
	length, leeway := lengthOf(before), halfChunk
	if frame := length / time.Duration(len(before.Video)); length+frame/2 < time.Second {
		leeway = frame / 2
	}
	return after.Follows == 0 && j.linked && !(j.pastLink && after.Preceded != 0) && j.datedWithin(leeway)
}

// A join is where in the source two chunks of different runs lie.
type join struct {
	// counted says that their places follow each other, and linked that the later run took its count from the earlier, or that a sender has named them so.
	counted, linked bool
	// pastLink says that the first chunk came after the one that the later run continues. Runs that are parted count on alike, whatever each has on air.
	pastLink bool
	// hole is the time between them by their dates, which says something only if one clock gave both.
	hole     time.Duration
	oneClock bool
}

// joinOf takes how long the first chunk lasts.
func joinOf(last, next *chunk.Chunk, length time.Duration) join {
	record := RecordOf(next.Link)
	j := join{hole: next.Time.Sub(last.Time) - length, oneClock: next.Run == last.Run}
	from, to := RecordOf(last.Link).Tape.Second(last.Seq), record.Tape.Second(next.Seq)
	if !from.IsZero() && from.Tape == to.Tape {
		j.linked = to.Follows(from)
		j.oneClock = j.oneClock && j.linked // the names decide
		return j
	}
	j.counted = chunk.Follows(last.Seq, next.Seq)
	j.linked = j.counted && (from.IsZero() || to.IsZero()) && chunk.EpochOf(record.After) == chunk.EpochOf(last.Seq) && chunk.PlaceOf(record.After) != 0
	j.pastLink = last.Seq > record.After
	return j
}

func (j join) datedWithin(leeway time.Duration) bool { return j.oneClock && j.hole.Abs() < leeway }

// MayFollow is a media.MayFollow. It is false only if a sender's names or the dates show that the two chunks are of different times.
func (cs Clocks) MayFollow(last, next Place, span time.Duration) bool {
	if from, to := last.Sent(), next.Sent(); !from.IsZero() && from.Tape == to.Tape {
		return to == from || to.Follows(from)
	}
	ahead, compared := cs.Ahead(next, last.Clock())
	into, leeway := next.Time.Sub(last.Time)-ahead, halfChunk
	if !chunk.SameOrigin(last.Seq, next.Seq) {
		leeway = maxApart
	}
	return !compared || into > -leeway && into < span+leeway
}
