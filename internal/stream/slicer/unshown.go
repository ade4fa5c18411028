package slicer

import (
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
)

// A chunk that cannot go out live is hidden: an old backlog, one that takes too long, and what comes while a
// restarted origin listens. Viewers get a gap in its place, and the archive gets it under the number of that gap.

// shown returns the open chunk if viewers are getting it.
func (s *Slicer) shown() *openChunk {
	if s.open == nil || s.open.hidden {
		return nil
	}
	return s.open
}

// hide keeps the open chunk for the archive alone.
func (s *Slicer) hide() {
	c := s.shown()
	if c == nil {
		return
	}
	c.hidden, c.parts, c.pending, c.whole = true, append(c.parts, c.pending), nil, nil
	c.header.Flags |= chunk.Unseen
	s.numbers.next()
}

func (s *Slicer) endHidden() {
	if c := s.open; c.header.Seq == 0 {
		s.unnumbered = append(s.unnumbered, c)
	} else if c.waits != nil {
		s.judgeWhole(c)
	} else {
		s.cfg.OnUnshown(s.SignChunk())
	}
	s.open = nil
}

// number gives a hidden chunk the next number.
func (s *Slicer) number(c *openChunk) {
	tape := chain.RecordOf(c.header.Link).Tape
	link := s.link(tape.Second(c.header.Seq), tape.Telescope)
	c.header.Seq, c.header.Link, c.whole = s.numbers.seq, link, nil
	s.numbers.next()
}

// started reports whether the run has its numbers. It gives the first ones to the chunks that came before that.
func (s *Slicer) started(now unit.Instant) bool {
	if !s.numbers.started(now) {
		return false
	}
	for _, c := range s.unnumbered {
		s.number(c)
		s.cfg.OnUnshown(c.sign(s.cfg.Signer))
	}
	if s.unnumbered = nil; s.open != nil && s.open.header.Seq == 0 {
		s.number(s.open)
	}
	return true
}
