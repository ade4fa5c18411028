package slicer

import (
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// Outrank moves a run that has started above another run's epoch. Its chunks keep their places, so viewers miss
// none, and the open one is signed again from its start. It reports false if that chunk is about to be released.
func (s *Slicer) Outrank(now unit.Instant, epoch uint32) bool {
	n, c := &s.numbers, s.shown()
	if c != nil && c.whole != nil {
		return false
	}
	n.begin(n.epochAbove(max(epoch, usedNumber{1, n.began}.floorAt(now))), chunk.PlaceOf(n.seq))
	if c == nil {
		return true
	}
	parts, pending := c.parts, c.pending
	c.header.Seq, c.slices, c.parts = n.seq, 0, nil
	for _, part := range parts {
		c.pending = slices.Clone(part)
		s.sign(now, nil)
	}
	c.pending = pending
	return true
}
