package upstream

import "umbra/internal/stream/chunk"

// heardEnd is the newest slice, of those that came with answers, which says that the broadcast has ended.
// A viewer that has no place gets no stream, and has nothing else with which to tell an origin on an old disk of the end.
type heardEnd struct {
	proof *chunk.Proof
	chunk.SliceHeader
}

func (e *heardEnd) take(proof *chunk.Proof, verifier chunk.Verifier) {
	if h, err := proof.Open(verifier); err == nil && h.Marks&chunk.Ended != 0 && h.Pos > e.Pos {
		*e = heardEnd{proof, h}
	}
}

// HeardEnd returns the proof of the end that came with an answer. It is nil if the viewer has a newer slice, or has heard of a reopening.
func (u *Upstream) HeardEnd() *chunk.Proof {
	e, n := &u.asker.end, u.node
	if newest := n.Store.Newest(); !n.Bulletins.Newest.Ended || newest != nil && newest.Pos >= e.Pos {
		return nil
	}
	return e.proof
}
