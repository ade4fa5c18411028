package witness

import (
	"cmp"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
)

// proofs are what the viewer has to show besides its newest slice.
type proofs struct {
	saved     *chunk.Proof // by an earlier process
	overruled *chunk.Proof // an end that an origin has seen, and answered that the broadcast is open
	end       heardEnd
}

// heardEnd is the newest slice, of those that came with answers, which says that the broadcast has ended.
// A viewer that has no place gets no stream, and has nothing else with which to tell an origin on an old disk of the end.
type heardEnd struct {
	proof *chunk.Proof
	chunk.SliceHeader
}

// HearEnd takes the proof of an end that has come with an answer.
func (w *Witness) HearEnd(proof *chunk.Proof, verifier chunk.Verifier) {
	if h, err := proof.Open(verifier); err == nil && h.Marks&chunk.Ended != 0 && h.Pos > w.end.Pos {
		w.end = heardEnd{proof, h}
	}
}

// Shown takes the proof, or nil, that an origin has answered with the newest bulletin.
func (w *Witness) Shown(proof *chunk.Proof) {
	if proof != nil && proof.SaysEnded() && !w.node.Bulletins.Newest.Ended {
		w.overruled = proof
	}
}

// Proof returns the proof that the viewer shows to an origin, which may have lost its disk: that of its newest slice, or nil.
// That is the small picture's if the viewer has had nothing else of the last run. counterpart is the other picture's player, or nil.
// It holds back an end that was overruled, since a viewer without a place gets no slice to replace that with.
func (w *Witness) Proof(counterpart *playout.Player) *chunk.Proof {
	proof := w.saved
	if newest := w.node.Store.Newest(); newest != nil && newest.Seq >= w.player.Played {
		proof = new(newest.Proof())
	}
	if proof != nil && w.overruled != nil && *proof == *w.overruled && !w.node.Bulletins.Newest.Ended {
		proof = w.player.PlayedProof() // it still tells which numbers are taken
	}
	if !w.node.Small() && counterpart != nil {
		if small := counterpart.PlayedProof(); small != nil && (proof == nil || small.Epoch() > proof.Epoch()) {
			proof = small
		}
	}
	return cmp.Or(w.heardEnd(), proof)
}

// heardEnd returns the proof of the end that came with an answer. It is nil if the viewer has a newer slice, or has heard of a reopening.
func (w *Witness) heardEnd() *chunk.Proof {
	e, n := &w.end, w.node
	if newest := n.Store.Newest(); !n.Bulletins.Newest.Ended || newest != nil && newest.Pos >= e.Pos {
		return nil
	}
	return e.proof
}
