package slicer

import (
	"slices"

	"umbra/internal/stream/chunk"
)

// A chunk that may have pictures from on air, and that neither viewers nor the archive can be given, is set aside for the operator.
// It is larger than any chunk may be, or part of a flood, or an end falls into it, or it was still waiting at the end, or nobody can tell whether it was on air.

// collect has the rest of the source's newest chunk added to c, which is then set aside.
func (s *Slicer) collect(c *openChunk, lost bool) {
	if s.cfg.OnSetAside != nil {
		s.aside = &openChunk{pending: c.bytes(), lost: lost}
	}
}

func (s *Slicer) writeAside(b []byte) {
	if c := s.aside; c != nil && s.size <= chunk.MaxSize {
		c.pending = append(c.pending, b...)
	}
}

func (s *Slicer) setAside(c *openChunk) {
	if c != nil && s.cfg.OnSetAside != nil {
		s.cfg.OnSetAside(c.bytes(), c.lost)
	}
}

// bytes returns a copy of all that has come of a chunk.
func (c *openChunk) bytes() []byte { return append(slices.Concat(c.parts...), c.pending...) }
