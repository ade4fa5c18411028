package rpc

import (
	"crypto/ed25519"

	"umbra/internal/archive/store"
	"umbra/internal/stream/chunk"
)

// Keepers answer these for the origin. ListRecent names the chunks that a keeper has
// in memory and its catalogue does not list. GetRecent gives the bytes of one.
var (
	ListRecent = Method[None, []RecentChunk]{60, smallMessage, 16 * smallMessage, 2, shortTimeout, 0}
	GetRecent  = Method[ChunkRef, []byte]{61, smallMessage, chunk.MaxSize + smallMessage, 1, longTimeout, 1}
)

// RecentChunk is a chunk's header with the origin's signature, and the shelf that its bytes make.
type RecentChunk struct {
	chunk.Header
	Sig   [ed25519.SignatureSize]byte
	Shelf store.ID
}
