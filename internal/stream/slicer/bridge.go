package slicer

import (
	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// keptSmall is how many small chunks a bridge can go back. An older one could not be played in time.
const keptSmall = 6

// The last keptFull chunks are kept for gateways. Anybody can ask for them, so each is given out at most mostLent times.
const keptFull, mostLent = 12, 8

// bridge sends the small picture's chunks in place of the full ones, as package chunk describes.
// The full chunks are signed, archived and shrunk as ever. Only their slices are never made.
type bridge struct {
	on     bool
	ending bool           // the full picture resumes at its next keyframe
	next   uint64         // the small chunks from this number on are to be sent,
	until  uint64         // up to this one, with which the full picture has resumed
	small  []*chunk.Chunk // the newest
	sent   []crossed      // the last of those that were sent
	full   []lent         // the newest
}

type lent struct {
	*chunk.Chunk
	times int
}

// crossed is a small chunk whose slices end before the position end.
type crossed struct {
	seq uint64
	end chunk.Pos
}

// KeepSmall takes each chunk of the small picture.
func (s *Slicer) KeepSmall(c *chunk.Chunk) {
	s.bridge.small = bounded.Push(s.bridge.small, c, keptSmall)
}

// BeginBridge gives up the slices that viewers have not got, and sends the small picture from the chunk with the given number.
func (s *Slicer) BeginBridge(now unit.Instant, from uint64) {
	b := &s.bridge
	if b.ending = false; b.on {
		return
	}
	b.on, b.next, s.numbers.pos = true, from, s.numbers.pos.Leap()
	if s.open != nil {
		s.open.bridged = true
	}
	s.sign(now, nil)
	s.signSmall(now)
}

// EndBridge lets the full picture resume at its next keyframe.
func (s *Slicer) EndBridge() { s.bridge.ending = true }

// Bridging reports whether the small picture goes out in place of the full one.
func (s *Slicer) Bridging() bool { return s.bridge.on }

// FirstUncrossed returns the first second that a bridge has yet to bring to a peer which lacks the slice at head, or zero if there is none.
// The slices' own numbers do not tell: they go on with the full chunks, which that peer never gets.
func (s *Slicer) FirstUncrossed(head chunk.Pos) uint64 {
	b := &s.bridge
	for _, c := range b.sent {
		if head < c.end {
			return c.seq
		}
	}
	if b.on || b.next < b.until {
		return b.next
	}
	return 0
}

// LendBridged returns a full chunk from during a bridge or just before it, for a gateway. It returns nil for any other.
func (s *Slicer) LendBridged(seq uint64) *chunk.Chunk {
	b := &s.bridge
	for i := range b.full {
		if c := &b.full[i]; c.Seq == seq && (b.on || seq < b.until) && c.times < mostLent {
			c.times++
			return c.Chunk
		}
	}
	return nil
}

// takes reports whether the chunk that begins crosses the bridge.
func (b *bridge) takes(h *chunk.Header) bool {
	if b.on && b.ending && h.Flags&chunk.Keyframe != 0 {
		b.on, b.until = false, h.Seq
	}
	return b.on
}

// signSmall sends the small chunks that the bridge owes, unless a full chunk's slices are under way. The last one is
// made only after the full picture has resumed, so it follows the first full chunk.
func (s *Slicer) signSmall(now unit.Instant) {
	b := &s.bridge
	if !b.on && b.next >= b.until || s.sliced() != nil {
		return
	}
	for _, c := range b.small {
		if c.Seq < b.next || !b.on && c.Seq >= b.until {
			continue
		}
		b.next = c.Seq + 1
		for i, piece := range c.Pieces(s.cfg.SliceSize - chunk.Overhead) {
			h := s.sliceHeader(now)
			h.Bridge, h.Index, h.Marks = true, uint16(i), h.Marks|chunk.MarkDoubt(s.start.Doubt)
			s.send(s.cfg.Signer.Slice(h, piece, nil))
		}
		b.sent = bounded.Push(b.sent, crossed{c.Seq, s.numbers.pos}, keptSmall)
	}
}
