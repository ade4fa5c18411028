package slicer

import (
	"slices"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// maxReleased bounds the chunks that a Slicer can sign again. Short ones come faster than one a second.
const maxReleased = 16

// released is a chunk that has gone out whole.
type released struct {
	header chunk.Header
	parts  [][]byte
	at     unit.Instant
}

// noteReleased keeps the chunks that are young enough to be signed again.
func (s *Slicer) noteReleased(now unit.Instant, c *openChunk) {
	s.released = bounded.Push(s.released, released{c.header, c.parts, now}, maxReleased)
	s.released = slices.DeleteFunc(s.released, func(r released) bool { return now.Sub(r.header.Time) > oldestBacklog })
}

// Missed counts the last chunks that another run's viewers lack and can still play in time. They have those that
// were released before they parted from this run, and the other run's up to the one that began at shown.
func (s *Slicer) Missed(now, parted, shown unit.Instant) (count int) {
	if s.cfg.Ended {
		return 0
	}
	for _, r := range slices.Backward(s.released) {
		if r.header.Seq+uint64(count)+1 != s.numbers.seq || r.at < parted || r.header.Time < shown.Add(chunkTime/2) || now.Sub(r.header.Time) > oldestBacklog {
			break
		}
		if !s.wasOnAir(r.header, r.parts...) {
			break
		}
		count++
	}
	return count
}

// Outrank moves a run that has started above another run's epoch. Its chunks keep their places, so viewers miss none and play none twice.
// It signs again the last ones, as many as Missed has counted, and the open one from its start. It reports false if that is about to be released.
func (s *Slicer) Outrank(now unit.Instant, epoch uint32, missed int) bool {
	n, open, c := &s.numbers, s.open, s.shown()
	if c != nil && c.whole != nil {
		return false
	}
	again := s.released[len(s.released)-missed:]
	s.released = nil
	n.begin(n.epochAbove(max(epoch, usedNumber{1, n.began}.floorAt(now))), chunk.PlaceOf(n.seq)-uint32(missed))
	for _, r := range again {
		last := len(r.parts) - 1
		s.open = &openChunk{header: r.header, parts: r.parts[:last], pending: slices.Clone(r.parts[last])}
		s.open.header.Flags &^= chunk.Unseen
		s.signAgain(now)
		s.release(now)
	}
	if s.open = open; c != nil {
		s.signAgain(now)
	}
	return true
}

// signAgain gives the open chunk the next number, and signs the slices that have gone out under its old one.
func (s *Slicer) signAgain(now unit.Instant) {
	c := s.open
	parts, pending := c.parts, c.pending
	c.header.Seq, c.slices, c.parts = s.numbers.seq, 0, nil
	for _, part := range parts {
		c.pending = slices.Clone(part)
		s.sign(now, nil)
	}
	c.pending = pending
}
