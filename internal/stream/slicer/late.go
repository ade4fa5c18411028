package slicer

import (
	"umbra/internal/base/unit"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/sent"
)

// LateRun signs one tape's seconds for the archive alone. No viewer hears of its epoch, so it displaces nothing.
type LateRun struct {
	slicer *Slicer
	last   sent.ID
}

// NewLateRun returns one whose epoch is above the given one.
func NewLateRun(now unit.Instant, cfg Config, above uint32) *LateRun {
	cfg.Succeeds = &Succession{Epoch: above, late: true}
	return &LateRun{slicer: New(now, cfg)}
}

// Takes reports whether a second that the given clock has dated may come next. A run's numbers rise with its seconds.
func (r *LateRun) Takes(clock uint64, second sent.ID) bool {
	return r != nil && clock == r.slicer.cfg.Run && second.Number > r.last.Number
}

// Sign returns the chunk of a second that was OnAir. It keeps whole.
func (r *LateRun) Sign(record chain.Record, st Start, whole []byte) *chunk.Chunk {
	s := r.slicer
	if st.Sent.Number != r.last.Number+1 {
		s.numbers.next() // so that players know of the hole
	}
	record.Undated = st.Undated
	s.Record, st.Unseen, r.last = &record, true, st.Sent
	header := s.header(st)
	s.numbers.next()
	return s.cfg.Signer.Chunk(header, [][]byte{whole})
}
