package slicer

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

const (
	// At most maxUnshown of stream is kept from one freeze. A chunk counts as at least leastCharge bytes.
	maxUnshown  = time.Minute
	leastCharge = 8 << 10
)

// unshown gathers the chunks that cannot go out live: the backlog after a
// freeze, and what comes while a restarted origin listens. Viewers get a gap in
// their place, and the archive gets them under the numbers of that gap.
type unshown struct {
	room    int            // bytes that may still be gathered
	open    *chunk.Chunk   // nil between chunks; its Seq is zero until the run has started
	waiting []*chunk.Chunk // whole, but with no number yet
	madeAt  unit.Instant   // the estimated start of the next chunk
}

// allow lets unshown gather the given length of stream, which began at from.
func (s *Slicer) allow(from unit.Instant, length time.Duration) {
	u := &s.unshown
	u.room, u.madeAt = max(u.room, s.budgetRate().Bytes(min(length, maxUnshown)+BudgetBurst)), max(u.madeAt, from)
}

// begin opens a chunk that has its number already, or zero.
func (u *unshown) begin(h chunk.Header) {
	if u.room -= leastCharge; u.room >= 0 {
		u.open, u.madeAt = &chunk.Chunk{Header: h, Parts: [][]byte{nil}}, h.Time.Add(chunkTime)
	}
}

func (u *unshown) write(b []byte) {
	c := u.open
	if c == nil {
		return
	}
	if u.room -= len(b); u.room < 0 || len(c.Parts[0])+len(b) > chunk.MaxSize {
		u.open = nil
		return
	}
	c.Parts[0] = append(c.Parts[0], b...)
}

func (s *Slicer) endUnshown() {
	c := s.unshown.open
	switch s.unshown.open = nil; {
	case c == nil:
	case c.Seq == 0:
		s.unshown.waiting = append(s.unshown.waiting, c)
	default:
		s.cfg.OnUnshown(s.cfg.Signer.Chunk(c.Header, c.Parts))
	}
}

// started reports whether the run has its numbers. It gives the first ones to the chunks that came before that.
func (s *Slicer) started(now unit.Instant) bool {
	if !s.numbers.started(now) {
		return false
	}
	number := func(c *chunk.Chunk) {
		c.Seq = s.numbers.seq
		s.numbers.next()
	}
	u := &s.unshown
	for _, c := range u.waiting {
		number(c)
		s.cfg.OnUnshown(s.cfg.Signer.Chunk(c.Header, c.Parts))
	}
	if u.waiting = nil; u.open != nil && u.open.Seq == 0 {
		number(u.open)
	}
	return true
}
