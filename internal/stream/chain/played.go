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

// Played is the last chunks that a viewer has played. Unlike a replay, a viewer cannot keep both sides of a fork, and must never go back.
type Played struct {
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
	case c.Run != p.Newest().Run:
		return later < halfChunk || later < maxApart && p.hasTwin(c)
	case chunk.EpochOf(next.Seq) == chunk.EpochOf(last.Seq):
		return slices.ContainsFunc(p.chunks[:], func(old *chunk.Chunk) bool { return old != nil && goesBackTo(c, old) })
	case beginsWithin(c, p.Newest()):
		return true
	case next.InDoubt(last):
		return p.hasTwin(c)
	}
	return next.Repeats(last) || !next.CountsLike(last) && next.Time.Sub(last.Time) < maxApart && p.hasTwin(c)
}

// goesBackTo reports whether c begins a second again that another run has given the viewer. That happens when an origin
// cuts to a telescope which the other had on air, since it starts from that telescope's last keyframe.
func goesBackTo(c, old *chunk.Chunk) bool {
	if c.Run != old.Run || chunk.EpochOf(c.Seq) == chunk.EpochOf(old.Seq) {
		return false
	}
	if id, had := RecordOf(c.Link).Tape.Second(c.Seq), RecordOf(old.Link).Tape.Second(old.Seq); !id.IsZero() && !had.IsZero() {
		return id == had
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

// beginsWithin reports whether c starts with the very picture that last has at that date, as when a stall has made one origin cut a second in two.
// A keyframe does not count, since a viewer that dropped it would have no picture until the next.
func beginsWithin(c, last *chunk.Chunk) bool {
	into := c.Time.Sub(last.Time)
	if c.Flags&chunk.Keyframe != 0 || into <= 0 {
		return false
	}
	next, errNext := media.Parse(c.Bytes())
	had, errHad := media.Parse(last.Bytes())
	return errNext == nil && errHad == nil && slices.ContainsFunc(had.Video, func(f media.Frame) bool {
		return ((f.DTS-had.Video[0].DTS).Duration()-into).Abs() < halfChunk/4 && bytes.Equal(f.Data, next.Video[0].Data)
	})
}
