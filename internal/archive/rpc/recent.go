package rpc

import (
	"crypto/ed25519"

	"umbra/internal/archive/store"
	"umbra/internal/stream/chunk"
)

// Keepers answer these for the origin. ListRecent names the chunks that a keeper has
// in memory and its catalogue does not list. GetRecent gives the bytes of one.
var (
	ListRecent = Method[None, []Remembered]{60, tiny, 16 * tiny, 2, prompt, 0}
	GetRecent  = Method[ChunkRef, []byte]{61, tiny, chunk.MaxSize + tiny, 1, patient, 1}
)

// Remembered is a chunk's header with the origin's signature, and the shelf that its bytes make.
type Remembered struct {
	chunk.Header
	Sig   [ed25519.SignatureSize]byte
	Shelf store.ID
}
