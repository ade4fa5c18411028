// Package mixer makes one stream for a player out of a broadcast's two pictures.
// A Chooser picks the chunk for each second, and a Splicer joins those for one decoder.
package mixer

import (
	"time"

	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

// mostHeld is how many full chunks wait for the small picture to reach them. It is usually one or two behind.
const mostHeld = 2

// A Pick is a chunk that a player should get.
type Pick struct {
	*chunk.Chunk
	Picture chunk.Picture
	// AfterEnd says that the broadcast has been ended since the pick before.
	AfterEnd bool
}

// precedes reports whether next is a later second. After a takeover, a higher number may repeat one of the other picture.
func (p Pick) precedes(next Pick) bool {
	if p.Chunk == nil {
		return true
	}
	if next.Picture != p.Picture && (next.Run == p.Run && next.Moment().Repeats(p.Moment()) || chain.IsPartOf(next.Chunk, p.Chunk, false)) {
		return false
	}
	return next.Seq > p.Seq
}

// Chooser picks chunks so that a decoder shows each second at most once, and in order. It moves up only
// at a keyframe of the full picture, since a decoder can start nowhere else, and when the small picture has shown all before that.
//
// The zero value is ready. What its methods return is valid until the next call.
type Chooser struct {
	// Chunks counts the picks, and Skips those before which a part of the show is missing.
	Chunks, Skips int
	// Interval is the time between the last two picks at the origin. It is zero if a gap or a pause of the source lay between them.
	Interval time.Duration

	last      Pick
	shown     Pick // the last that a decoder can show, which is not so from a gap to the next full keyframe
	smallLive bool
	paused    bool   // the source has been idle since the last pick
	ended     bool   // and so for the end of the broadcast
	held      []Pick // full chunks, from a keyframe on
	picked    []Pick // by the present call
}

// Chunk takes a chunk of either picture, and returns what to show next.
func (c *Chooser) Chunk(picture chunk.Picture, played *chunk.Chunk) []Pick {
	c.picked = c.picked[:0]
	next := Pick{Chunk: played, Picture: picture}
	if picture == chunk.Small && c.held != nil && next.Seq >= c.held[0].Seq {
		c.release()
	}
	switch {
	case !c.shown.precedes(next):
	case picture == chunk.Small || c.last.Picture == chunk.Full:
		c.pick(next)
	case c.held != nil || next.Flags&chunk.Keyframe != 0:
		c.held = append(c.held, next)
	}
	c.releaseIfDue()
	return c.picked
}

// State takes the state of either picture, and returns what to show next.
func (c *Chooser) State(picture chunk.Picture, state playout.State) []Pick {
	c.picked = c.picked[:0]
	c.paused = c.paused || state == playout.SourceIdle
	c.ended = c.ended || state == playout.Ended
	if picture == chunk.Small {
		c.smallLive = state == playout.Live
	}
	c.releaseIfDue()
	return c.picked
}

func (c *Chooser) releaseIfDue() {
	if c.held != nil && (!c.smallLive || len(c.held) > mostHeld || chunk.Follows(c.last.Seq, c.held[0].Seq)) {
		c.release()
	}
}

func (c *Chooser) release() {
	for _, next := range c.held {
		c.pick(next)
	}
	c.held = nil
}

func (c *Chooser) pick(next Pick) {
	c.Chunks++
	c.Interval = 0
	if c.last.Chunk != nil && next.Seq == c.last.Seq+1 && !c.paused {
		c.Interval = next.Time.Sub(c.last.Time)
	}
	// The last chunks before an end may come after word of it.
	if c.ended && c.last.Chunk != nil && next.Seq != c.last.Seq+1 {
		next.AfterEnd, c.ended = true, false
	}
	c.last, c.paused, c.picked = next, false, append(c.picked, next)

	follows := c.shown.Chunk != nil && next.Run == c.shown.Run && chunk.Follows(c.shown.Seq, next.Seq)
	if !follows && next.Picture == chunk.Full && next.Flags&chunk.Keyframe == 0 {
		return
	}
	if !follows && c.shown.Chunk != nil {
		c.Skips++
	}
	c.shown = next
}
