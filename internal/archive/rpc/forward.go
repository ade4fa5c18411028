package rpc

import (
	"net/netip"
	"slices"

	"umbra/internal/archive/store"
	"umbra/internal/net/identity"
)

// A keeper may be open in only one family, IPv4 or IPv6. Somebody who has only the other asks a keeper or an origin that has
// both to pass its requests on. The answers are verified like any holder's, so that peer need not be trusted.
var (
	ForwardManifest = Method[Forwarded, []byte]{92, smallMessage, store.MaxManifestBytes + smallMessage, 4, longTimeout, 0}
	ForwardGet      = Method[Forwarded, PieceStream]{93, smallMessage, pieceFrameBytes, 4, 2 * longTimeout, 1}
	ForwardHeld     = Method[Question[[]store.ID], HeldReply]{103, MaxShelves*34 + 2*smallMessage, MaxShelves + smallMessage, 4, 2 * shortTimeout, 0}
	ForwardScrub    = Method[Question[store.ID], None]{104, smallMessage, smallMessage, 4, 4 * longTimeout, 0}
)

// Question is a request for one keeper.
type Question[Request any] struct {
	_       struct{} `cbor:",toarray"`
	To      identity.Key
	Request Request
}

// MaxForwardedTo is the most keepers that one request names.
const MaxForwardedTo = 16

// Forwarded is a request for whichever of some keepers answers it. Only Piece.Shelf counts in one for a manifest.
type Forwarded struct {
	_     struct{} `cbor:",toarray"`
	To    []identity.Key
	Piece PieceRef
}

// SameFamily reports whether both addresses are IPv4, or both IPv6.
func SameFamily(a, b netip.AddrPort) bool { return a.Addr().Unmap().Is4() == b.Addr().Unmap().Is4() }

// maxReached is how many of the peers that answered last are remembered.
const maxReached = 8

// noteReached's caller holds mu.
func (e *Endpoint) noteReached(peer Contact) {
	e.reached = slices.DeleteFunc(e.reached, func(c Contact) bool { return c.Key == peer.Key && SameFamily(c.Addr, peer.Addr) })
	if e.reached = slices.Insert(e.reached, 0, peer); len(e.reached) > maxReached {
		oldest := maxReached
		for e.reached[oldest].Key == e.Broadcast { // which is the likeliest to have both families
			oldest--
		}
		e.reached = slices.Delete(e.reached, oldest, oldest+1)
	}
}

// Bridges returns the peers that may pass requests on to a silent keeper, the latest first. They are those that this end
// has reached in the other family. That it once reached the keeper's own shows nothing, since a laptop moves.
func (e *Endpoint) Bridges(keeper Contact) []Contact {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(e.reached), func(c Contact) bool { return SameFamily(c.Addr, keeper.Addr) })
}
