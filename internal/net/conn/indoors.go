package conn

import (
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

// LAN is a Carrier that can make paths to peers on the same local network. Datagrams for wire.IndoorAddr(peer) go over
// the path, or are lost if there is none, and those that come over it are from that address. Both pictures use one path.
//
// The peer beside a card is only a claim, until a lane's handshake has proved it. The carrier closes paths that are idle or never open.
// The node repeats any of these calls as often as it likes.
type LAN interface {
	Carrier
	// Offer starts a path to peer, unless there is one. It returns the card to send there, or nil until that is ready.
	Offer(peer identity.ID) wire.Card
	// Answer takes a peer's offer, and returns the card to send back, or nil until that is ready. A different offer replaces the path.
	Answer(peer identity.ID, offer wire.Card) wire.Card
	// Meet takes the answer to this end's offer.
	Meet(peer identity.ID, answer wire.Card)
	// Reaches reports whether the path to peer is open.
	Reaches(peer identity.ID) bool
}

// Indoors reports whether the connection stays on the local network.
func (c *Conn) Indoors() bool { return wire.IsIndoors(c.Peer.Addr) }
