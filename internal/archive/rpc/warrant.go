package rpc

import (
	"crypto/ed25519"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/store"
	"umbra/internal/base/sign"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

// PassChunk is HoldChunk between keepers, for a chunk that has no entry. The origin's signature on the chunk is its warrant.
// It has a slot of its own, so that no keeper can hold up the origin.
var PassChunk = Method[WholeChunk, None]{59, chunk.MaxSize + smallMessage, smallMessage, 1, longTimeout, 1}

// Warrant shows that the origin or a station sent a shelf. It stands in for the shelf's entry when one keeper hands it to another.
type Warrant struct {
	_         struct{} `cbor:",toarray"`
	Sender    identity.Key
	Grant     catalogue.Grant // empty for the origin
	Signature [sign.Size]byte
}

// SignWarrant is for the origin, or for a station with its grant.
func SignWarrant(sender ed25519.PrivateKey, broadcast identity.Key, grant catalogue.Grant, id store.ID) *Warrant {
	return &Warrant{Sender: identity.KeyOf(sender), Grant: grant, Signature: sign.Make(sign.Warrant, sender, broadcast[:], id[:])}
}

// Names reports whether the sender signed for this shelf. The caller must check that it may send any.
func (w *Warrant) Names(broadcast identity.Key, id store.ID) bool {
	return w != nil && sign.Valid(sign.Warrant, w.Sender[:], broadcast[:], id[:], w.Signature)
}
