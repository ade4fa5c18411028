package rpc

import (
	"crypto/sha256"

	"umbra/internal/archive/store"
)

// ProveAll has a keeper read its whole copy of a shelf and prove every piece.
// The caller may delete its own copy on the strength of the answer.
var ProveAll = Method[FullChallenge, FullProof]{47, smallMessage, store.MaxBytes/store.PieceBytes*(sha256.Size+2) + smallMessage, 8, longTimeout, 0}

// FullChallenge asks for a store.Proof of each piece of a shelf.
type FullChallenge struct {
	_     struct{} `cbor:",toarray"`
	Shelf store.ID
	Nonce [16]byte
	// Half, if set, asks for the pieces of that half instead, which is all that
	// a keeper of the half can check. A whole copy can answer, and so can the same half.
	Half *store.HalfKind
}

// FullProof comes from a keeper that has just found its copy sound, and is not giving it up.
type FullProof struct {
	_      struct{} `cbor:",toarray"`
	Whole  bool     // it has the whole shelf, and not only the half
	Listed bool     // it has the shelf's entry
	Pieces [][sha256.Size]byte
}
