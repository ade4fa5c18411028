package local

import (
	"net/netip"

	"umbra/internal/base/unit"
)

const (
	// A server keeps the budget out of its slots, but no more than mostKeptForOrigin of its upload.
	mostKeptForOrigin = 0.2
	// The origin's archive may send archiveShare of the budget, since all of that may leave through one server.
	archiveShare = 0.5
)

// Shelter is the servers behind which an origin stays. Such an origin offers its slots to nobody else, and counts none of them as room.
type Shelter interface {
	// Budget is the upload that the origin may ask of each.
	Budget() unit.Rate
	// Feeds reports whether the peer at an address is one of them, or the other origin.
	Feeds(peer netip.AddrPort) bool
	// Before returns how many of them come before that peer for a slot: all that are running if it is the other origin, and otherwise none.
	Before(peer netip.AddrPort) int
	// Publish returns where viewers can now reach the origin that the node knows by this address.
	Publish(origin netip.AddrPort) netip.AddrPort
}

// Sheltering is a node's part in that. The zero value is none.
type Sheltering struct {
	Shelter  Shelter          // nil unless the node is such an origin
	Shelters func() unit.Rate // nil unless it may be one of the servers
}

// Hidden reports whether the node is an origin behind its servers.
func (s *Sheltering) Hidden() bool { return s.Shelter != nil }

// MayFeed reports whether the node may take the peer at an address as a child.
// A hidden origin that stands by feeds nobody, so it gets only a slot that no server needs.
func (n *Node) MayFeed(peer netip.AddrPort) bool {
	return !n.Hidden() || n.Shelter.Feeds(peer) && n.Shelter.Before(peer) < max(n.Slots(), 1)
}

// BelongsAtTop reports whether the node is among the few that a hidden origin feeds.
func (s *Sheltering) BelongsAtTop() bool { return s.Hidden() || s.Shelters != nil && s.Shelters() > 0 }

// NoteOriginsCall has a server count as open once an origin has called it, which it had never written to. A hidden origin feeds nobody
// who could test the server, so viewers that need an open relay would otherwise have none.
func (n *Node) NoteOriginsCall() {
	if own := n.Conns.NAT; n.Shelters != nil && n.Shelters() > 0 && !own.Open() {
		own.ReachedBy(own.Self().Addr.Addr(), false)
	}
}

// keptForOrigin returns the part of an upload that a server needs for forwarding.
func (s *Sheltering) keptForOrigin(upload unit.Rate) unit.Rate {
	if s.Shelters == nil {
		return 0
	}
	return min(s.Shelters(), upload.Times(mostKeptForOrigin))
}

// ForArchive returns as much of the spare upload as the archive may use.
func (s *Sheltering) ForArchive(spare unit.Rate) unit.Rate {
	if s.Hidden() {
		return min(spare, s.Shelter.Budget().Times(archiveShare))
	}
	return spare
}

// Published returns the address to tell viewers for an origin.
func (s *Sheltering) Published(origin netip.AddrPort) netip.AddrPort {
	if s.Hidden() {
		return s.Shelter.Publish(origin)
	}
	return origin
}
