package upstream

import (
	"cmp"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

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

// Witness returns the proof that the viewer shows to an origin, which may have lost its disk: that of its newest slice, or nil.
// That is the small picture's if the viewer has had nothing else of the last run.
// It holds back an end that was overruled, since a viewer without a place gets no slice to replace that with.
func (u *Upstream) Witness() *chunk.Proof {
	a, proof := &u.asker, u.asker.witness
	if newest := u.node.Store.Newest(); newest != nil && newest.Seq >= u.player.Played {
		proof = new(newest.Proof())
	}
	if proof != nil && a.overruled != nil && *proof == *a.overruled && !u.node.Bulletins.Newest.Ended {
		proof = u.player.PlayedProof() // it still tells which numbers are taken
	}
	if !u.node.Small() && u.twin != nil {
		if small := u.twin.player.PlayedProof(); small != nil && (proof == nil || small.Epoch() > proof.Epoch()) {
			proof = small
		}
	}
	return cmp.Or(u.heardEnd(), proof)
}

// showEnd tells an origin that has just become the parent of an end. It may have restarted on an old disk, and been dialled before it was asked anything.
func (u *Upstream) showEnd(now unit.Instant, origin *link) {
	if proof := u.Witness(); proof != nil && proof.SaysEnded() {
		u.askAt(origin.Peer.Addr)
		u.asker.askOrigin(now, wire.ToLookAround)
	}
}

// heardEnd returns the proof of the end that came with an answer. It is nil if the viewer has a newer slice, or has heard of a reopening.
func (u *Upstream) heardEnd() *chunk.Proof {
	e, n := &u.asker.end, u.node
	if newest := n.Store.Newest(); !n.Bulletins.Newest.Ended || newest != nil && newest.Pos >= e.Pos {
		return nil
	}
	return e.proof
}
