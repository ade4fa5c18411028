package media

import (
	"time"

	"umbra/internal/stream/chunk"
)

// leapBy is how many seconds a leap goes beyond another run's timestamp. That run may be making more meanwhile.
const leapBy = 2

// Counter gives an origin's chunks all three counts that HLS players go by. When it hears that another run has used higher ones,
// it leaps above them. The segment's number leaps at the next chunk. The other two wait for a keyframe, and that chunk is marked as a break.
type Counter struct {
	Numbering Numbering
	Timeline  Timeline

	floor chunk.Counts // the other run's count of breaks and timestamp, until the next keyframe
	leaps bool         // the timeline has leapt, and the count of breaks has yet to
}

// Counts returns those of the newest chunk that this origin has labelled, or zero.
func (c *Counter) Counts() chunk.Counts {
	n := &c.Numbering
	if n.run == 0 || n.other.sequence != 0 {
		return chunk.Counts{}
	}
	return chunk.Counts{Place: n.place, Sequence: n.Newest.Sequence, Stretch: n.Newest.Stretch, Timestamp: c.Timeline.newest.Duration()}
}

// RiseAbove takes counts that another run has used.
func (c *Counter) RiseAbove(other chunk.Counts) {
	if other.Sequence < noRoom && !c.Counts().Clears(other) {
		f := c.floor
		c.floor = chunk.Counts{Place: other.Place, Stretch: max(f.Stretch, other.Stretch), Timestamp: max(f.Timestamp, other.Timestamp)}
		c.Numbering.taken = max(c.Numbering.taken, other.Sequence)
	}
}

// Follow takes a chunk that the other origin has signed.
func (c *Counter) Follow(data []byte, seq uint64, now time.Time) {
	c.Numbering.Follow(data, chunk.PlaceOf(seq))
	c.Timeline.Follow(data, chunk.PlaceOf(seq), now)
}

// Retime is that of Timeline.
func (c *Counter) Retime(part []byte, first bool, seq uint64, now time.Time) []byte {
	takesOver := c.Numbering.other.sequence != 0 // its first chunk goes on from the other origin's counts, which may well do
	if c.floor != (chunk.Counts{}) && !takesOver && first && startsWithKeyframe(part) {
		if c.leaps || !c.Counts().Clears(c.floor) {
			c.leaps, c.Timeline.least = true, TicksOf(c.floor.Timestamp)+leapBy*Second
		} else {
			c.floor = chunk.Counts{}
		}
	}
	return c.Timeline.Retime(part, first, chunk.PlaceOf(seq), now)
}

// Label is that of Numbering. It comes after Retime.
func (c *Counter) Label(start []byte, seq uint64, began time.Time) []byte {
	if c.leaps && startsWithKeyframe(start) {
		c.Numbering.leastStretch = c.floor.Stretch + 1
		c.floor, c.leaps = chunk.Counts{}, false
	}
	return c.Numbering.Label(start, chunk.EpochOf(seq), chunk.PlaceOf(seq), began)
}

func startsWithKeyframe(start []byte) bool {
	init, _ := cutInit(start)
	return len(init) > 0
}
