package media

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

const followsMark = "\x00\x00\x00\x13freefollows"

// Lineage is a checksum of the pictures since the last keyframe, which are all that the next picture can depend on.
// Two origins that get one encoder's pictures have the same, whatever numbers and times they give them.
type Lineage uint32

// After returns the lineage once these pictures have been decoded too.
func (l Lineage) After(pictures ...Frame) Lineage {
	for _, f := range pictures {
		if f.IDR {
			l = 0
		}
		l = Lineage(crc32.Update(uint32(l), crc32.IEEETable, f.Data))
	}
	return l
}

// Beyond returns the part of another origin's chunk that a decoder with the given lineage has yet to get.
// It reports false if the chunk does not continue that decoder's pictures. The sound is left whole.
func (c Content) Beyond(decoded Lineage) (rest Content, continues bool) {
	lineage := c.Follows
	for i, f := range c.Video {
		if lineage == decoded && lineage != 0 {
			c.Video, c.Follows, c.Settings, c.Break = c.Video[i:], decoded, nil, false
			return c, true
		}
		lineage = lineage.After(f)
	}
	return c, false
}

// BeginsWithin returns how many of the given pictures come before the chunk's first, if that is among them, and otherwise zero.
// A picture that either has twice, as of a title card, shows nothing.
func (c Content) BeginsWithin(pictures []Frame) int {
	isFirst := func(f Frame) bool { return bytes.Equal(f.Data, c.Video[0].Data) }
	at := slices.IndexFunc(pictures, isFirst)
	if at < 0 || slices.ContainsFunc(pictures[at+1:], isFirst) || c.repeatsFirst() {
		return 0
	}
	return at
}

// repeatsFirst reports whether the chunk's first picture comes again in it.
func (c Content) repeatsFirst() bool {
	return slices.ContainsFunc(c.Video[1:], func(f Frame) bool { return bytes.Equal(f.Data, c.Video[0].Data) })
}

// Overlaps reports whether another origin's chunk has some of the pictures of the one before it.
func (c Content) Overlaps(before Content) bool {
	rest, continues := c.Beyond(before.Follows.After(before.Video...))
	if continues {
		return len(rest.Video) < len(c.Video) && !c.repeatsFirst()
	}
	return c.BeginsWithin(before.Video) > 0
}

// WithFollows appends Content.Follows or Content.Preceded to the result of WithCounts, unless it is zero.
func WithFollows(head []byte, follows Lineage) []byte {
	if follows == 0 {
		return head
	}
	return binary.BigEndian.AppendUint32(append(head, followsMark...), uint32(follows))
}
