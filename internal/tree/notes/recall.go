package notes

import (
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree/local"
)

const (
	// A Recall has one fetch under way, and gives it recallTime before it begins another.
	recallTime = 300 * time.Millisecond
	// A viewer whose stream went on for newerAfter past the recalled notes has newer ones.
	newerAfter = 3 * time.Second
	// maxSlice is the size of the largest slice of notes.
	maxSlice = chunk.Overhead + slicer.MaxNotes
)

// Recall fetches another run's notes from returning viewers, for an origin that may have missed decisions.
type Recall struct {
	nonce    uint64
	askedAt  unit.Instant
	signedAt unit.Instant // of the newest notes that it has
	slice    assembly
}

// Ask asks a viewer for its notes, unless its newest slice shows that they are no newer than those recalled.
// It asks for all parts at once, because the viewer will soon have this run's notes in their place.
func (r *Recall) Ask(now unit.Instant, n *local.Node, viewer netip.AddrPort, newest chunk.SliceHeader) {
	if now.Sub(r.askedAt) < recallTime || newest.Time.Sub(r.signedAt) < newerAfter {
		return
	}
	r.nonce, r.askedAt, r.slice = n.Rand.Uint64(), now, assembly{}
	for from := uint16(0); from < maxSlice; from += wire.MaxNotesPart {
		n.Conns.SendPlain(now, viewer, &wire.AskNotes{Nonce: r.nonce, From: from, Count: min(maxSlice-from, wire.MaxNotesPart)})
	}
}

// Receive takes an answer, and returns the slice once it is whole, if it has the newest notes so far.
func (r *Recall) Receive(m *wire.Notes, verifier chunk.Verifier) *chunk.Slice {
	if r.askedAt == 0 || m.Nonce != r.nonce || m.Size > maxSlice {
		return nil
	}
	if r.slice.pos == 0 {
		r.slice.begin(m)
	}
	s := r.slice.add(m, verifier)
	if s == nil || s.Marks&chunk.Notes == 0 || s.Time <= r.signedAt {
		return nil
	}
	r.signedAt = s.Time
	return s
}
