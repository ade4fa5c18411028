package media

import (
	"encoding/binary"
	"hash/crc32"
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

// WithFollows appends Content.Follows to the result of WithCounts, unless it is zero.
func WithFollows(head []byte, follows Lineage) []byte {
	if follows == 0 {
		return head
	}
	return binary.BigEndian.AppendUint32(append(head, followsMark...), uint32(follows))
}
