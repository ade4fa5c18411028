// Package mixer makes one stream for a player out of a broadcast's two pictures.
// A Chooser picks the chunk for each second, and a Splicer joins those for one decoder.
package mixer

import (
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

// mostHeld is how many full chunks wait for the small picture to reach them. It is usually one or two behind.
const mostHeld = 2

// A Pick is a chunk that a player should get.
type Pick struct {
	*chunk.Chunk
	Picture chunk.Picture
}

// Chooser picks each number at most once, and in rising order. It moves up only at a keyframe of the
// full picture, since a decoder can start nowhere else, and when the small picture has shown all before that.
//
// The zero value is ready.
type Chooser struct {
	last      Pick
	smallLive bool
	held      []Pick // full chunks, from a keyframe on
}

// Chunk takes a chunk of either picture, and returns what to show next.
func (c *Chooser) Chunk(picture chunk.Picture, played *chunk.Chunk) []Pick {
	next := Pick{played, picture}
	switch {
	case c.last.Chunk != nil && next.Seq <= c.last.Seq:
		return nil
	case picture == chunk.Small && c.held != nil && next.Seq >= c.held[0].Seq:
		held := c.release()
		return append(held, c.Chunk(picture, played)...)
	case picture == chunk.Small || c.last.Picture == chunk.Full:
		c.last = next
		return append([]Pick{next}, c.releaseIfDue()...)
	case c.held != nil || next.Flags&chunk.Keyframe != 0:
		c.held = append(c.held, next)
	}
	return c.releaseIfDue()
}

// State takes the state of either picture, and returns what to show next.
func (c *Chooser) State(picture chunk.Picture, state playout.State) []Pick {
	if picture == chunk.Small {
		c.smallLive = state == playout.Live
	}
	return c.releaseIfDue()
}

func (c *Chooser) releaseIfDue() []Pick {
	if c.held == nil || c.smallLive && len(c.held) <= mostHeld && !chunk.Follows(c.last.Seq, c.held[0].Seq) {
		return nil
	}
	return c.release()
}

func (c *Chooser) release() []Pick {
	held := c.held
	c.last, c.held = held[len(held)-1], nil
	return held
}
