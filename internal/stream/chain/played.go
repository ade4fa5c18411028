package chain

import (
	"bytes"
	"slices"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
)

// remembered is how many chunks a viewer compares with those of a new run. They are as many seconds as it may be from live.
const remembered = 8

// sameDate is how far two origins' dates for one picture usually differ at most.
const sameDate = halfChunk / 4

// Played is the last chunks that a viewer has played. Unlike a replay, a viewer cannot keep both sides of a fork, and must never go back.
type Played struct {
	// Small says that they are of the small picture, which each origin encodes for itself.
	Small bool

	chunks [remembered]*chunk.Chunk // newest first
	prints [remembered]uint64       // zero until they are needed
}

// Add takes the next chunk that was played.
func (p *Played) Add(c *chunk.Chunk) {
	copy(p.chunks[1:], p.chunks[:])
	copy(p.prints[1:], p.prints[:])
	p.chunks[0], p.prints[0] = c, 0
}

// Newest returns the last chunk, or nil.
func (p *Played) Newest() *chunk.Chunk { return p.chunks[0] }

// Covers reports whether a chunk with a higher number is no further into the source than the newest.
// By the viewer's own clock it began so much later, which counts only if the two runs have different clocks.
func (p *Played) Covers(c *chunk.Chunk, later time.Duration) bool {
	last, next := p.Newest().Moment(), c.Moment()
	switch {
	case slices.ContainsFunc(p.chunks[:], func(old *chunk.Chunk) bool {
		return old != nil && IsPartOf(c, old, !p.Small) && !p.isCompletedBy(c, old)
	}):
		return true
	case c.Run != p.Newest().Run:
		return later < halfChunk || later < maxApart && p.hasTwin(c)
	case chunk.EpochOf(next.Seq) == chunk.EpochOf(last.Seq):
		return slices.ContainsFunc(p.chunks[:], func(old *chunk.Chunk) bool { return old != nil && goesBackTo(c, old) })
	case next.InDoubt(last):
		return p.hasTwin(c)
	}
	return next.Repeats(last) || !next.CountsLike(last) && next.Time.Sub(last.Time) < maxApart && p.hasTwin(c)
}

// isCompletedBy reports whether c has the rest of old's second in time. Players then go on at its first new picture.
func (p *Played) isCompletedBy(c, old *chunk.Chunk) bool {
	next, had := media.EachPicture(c.Bytes()), media.EachPicture(old.Bytes())
	return !p.Small && old == p.Newest() && len(next) > len(had) && slices.Equal(next[:len(had)], had)
}

// goesBackTo reports whether c begins a second again that another run has given the viewer. That happens when an origin
// cuts to a telescope which the other had on air, since it starts from that telescope's last keyframe.
func goesBackTo(c, old *chunk.Chunk) bool {
	if _, named := sameName(c, old); named || c.Run != old.Run || chunk.EpochOf(c.Seq) == chunk.EpochOf(old.Seq) {
		return false
	}
	return c.Time.Sub(old.Time).Abs() < halfChunk && media.EachPicture(c.Bytes())[0] == media.EachPicture(old.Bytes())[0]
}

// hasTwin reports whether just one of the chunks has the pictures of c. If several do, as with a title card, the sound decides.
func (p *Played) hasTwin(c *chunk.Chunk) bool {
	print, samePictures, sameSound := media.Fingerprint(c.Bytes()), 0, 0
	for i, old := range p.chunks {
		if old != nil && p.prints[i] == 0 {
			p.prints[i] = media.Fingerprint(old.Bytes())
		}
		if uint32(p.prints[i]) == uint32(print) {
			samePictures++
		}
		if p.prints[i] == print {
			sameSound++
		}
	}
	return samePictures == 1 || sameSound == 1
}

// IsPartOf reports whether c begins in the second that old, of another run, has brought. A stall or a cut can make one origin end a second early, or cut it in two.
// sameEncoding says that both have the source's own pictures. Otherwise only names and dates can be compared.
func IsPartOf(c, old *chunk.Chunk, sameEncoding bool) bool {
	if c.Run == old.Run && chunk.EpochOf(c.Seq) == chunk.EpochOf(old.Seq) {
		return false
	}
	into := c.Time.Sub(old.Time)
	if same, named := sameName(c, old); named || c.Run != old.Run || into <= -halfChunk {
		return same
	}
	next, errNext := media.Parse(c.Bytes())
	had, errHad := media.Parse(old.Bytes())
	if errNext != nil || errHad != nil {
		return false
	}
	if !sameEncoding {
		length, whole := lengthOf(next), min(lengthOf(had), 2*halfChunk) // a cut can end a long exposure
		return length < whole-sameDate && into+length/2 < whole
	}
	isFirst := func(f media.Frame) bool { return bytes.Equal(f.Data, next.Video[0].Data) }
	if into < halfChunk && len(next.Video) < len(had.Video) && isFirst(had.Video[0]) {
		return true
	}
	// A later keyframe does not count, since a viewer that dropped it would have no picture until the next.
	return c.Flags&chunk.Keyframe == 0 && into > 0 && slices.ContainsFunc(had.Video, func(f media.Frame) bool {
		return ((f.DTS-had.Video[0].DTS).Duration()-into).Abs() < sameDate && isFirst(f)
	})
}

// sameName compares the names that a sender has given two chunks' seconds, if both have one.
func sameName(a, b *chunk.Chunk) (same, named bool) {
	one, other := RecordOf(a.Link).Tape.Second(a.Seq), RecordOf(b.Link).Tape.Second(b.Seq)
	named = !one.IsZero() && !other.IsZero()
	return named && one == other, named
}

func lengthOf(c media.Content) time.Duration {
	return (&media.Segment{Video: c.Video}).Length().Duration()
}
