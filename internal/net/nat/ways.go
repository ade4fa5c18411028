package nat

import (
	"net/netip"
	"time"

	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// AnyHome stands for a relay that is not known yet. Like most, it is behind an ordinary NAT.
var AnyHome = wire.Contact{Way: wire.Way{Reach: wire.Cone}}

// WayIn returns the peer's way in the family of a host, or nil. A contact without an address, such as the origin's own, suits all.
func WayIn(peer *wire.Contact, host netip.Addr) *wire.Way {
	switch {
	case !peer.Addr.IsValid() || !host.IsValid() || peer.SameFamily(host):
		return &peer.Way
	case peer.Other != nil && peer.Other.SameFamily(host):
		return peer.Other
	}
	return nil
}

// choose returns the way by which from can dial to, or nil.
func choose(from, to *wire.Contact) *wire.Way {
	switch {
	case to.Features.Has(wire.FeedsLeaves) && from.Features.Has(wire.Branch):
	case meets(from, &to.Way, to.Features):
		return &to.Way
	case to.Other != nil && to.Other.Reachable() && meets(from, to.Other, to.Features):
		return to.Other
	}
	return nil
}

// meets reports whether from can dial one way of a peer that has the given features.
func meets(from *wire.Contact, to *wire.Way, features wire.Features) bool {
	own := WayIn(from, to.Addr.Addr())
	if own == nil || own.Addr.IsValid() && onSite(to.Addr) && !onSite(own.Addr) {
		return false
	}
	switch to.Reach {
	case wire.Open:
		return own.Reach != wire.OverTCP || features.Has(wire.AcceptsTCP)
	case wire.Cone:
		return own.Reach == wire.Open || own.Reach == wire.Cone || own.Reach == wire.ByChannel && !features.Has(wire.Browser)
	case wire.Symmetric:
		return own.Reach == wire.Open
	}
	return false
}

// strict reports whether a peer with this reach can dial only those that are open to anyone.
func strict(reach wire.Reach) bool { return reach == wire.Symmetric || reach == wire.OverTCP }

// Compatible reports whether from can dial to. It is the one test of that.
func Compatible(from, to *wire.Contact) bool { return choose(from, to) != nil }

// SetupTime returns how much longer than a dial over UDP it usually takes from to reach to.
func SetupTime(from, to *wire.Contact) time.Duration {
	switch {
	case to.Features.Has(wire.Browser):
		return tuning.BrowserSetup
	case from.Features.Has(wire.Browser):
		return tuning.ProgramSetup
	}
	return 0
}

// Towards returns to's contact with the way that from should dial in front.
func Towards(from *wire.Contact, to wire.Contact) wire.Contact { return inFront(to, choose(from, &to)) }

func inFront(peer wire.Contact, way *wire.Way) wire.Contact {
	if way != nil && way == peer.Other {
		peer.Way, peer.Other = *way, new(peer.Way)
	}
	return peer
}

// NeedsOpen reports whether a peer can dial only those that are open to anyone.
func NeedsOpen(peer *wire.Contact) bool {
	return strict(peer.Reach) && (peer.Other == nil || strict(peer.Other.Reach))
}

// AtWorst returns a peer's contact as it would be if the peer could dial only those that are open to anyone.
func AtWorst(peer wire.Contact) wire.Contact {
	if peer.Reach == wire.OverTCP {
		return peer
	}
	if peer.Reach = wire.Symmetric; peer.Other != nil {
		peer.Other = &wire.Way{Addr: peer.Other.Addr, Reach: wire.Symmetric}
	}
	return peer
}

// AtBest returns a peer's contact as it would be if its NAT were an ordinary one.
func AtBest(peer wire.Contact) wire.Contact {
	if peer.Reach == wire.Symmetric {
		peer.Reach = wire.Cone
	}
	return peer
}

// Describe adds what a connected peer says of itself to what its datagrams have shown, which are its ID and one address.
func Describe(seen *wire.Contact, said wire.Contact) {
	said = inFront(said, WayIn(&said, seen.Addr.Addr()))
	seen.Features, seen.Reach, seen.Other = said.Features, said.Reach, said.Other
	if said.Reach == wire.Cone && said.Addr.IsValid() && said.Addr.Port() != seen.Addr.Port() && !said.Features.Has(wire.Browser) {
		seen.Reach = wire.Symmetric // the peer will know this once it has been told what is seen of it
	}
}

// CanIntroduce reports whether a peer can introduce others to those that are connected to it.
func CanIntroduce(peer *wire.Contact) bool {
	return peer.Reach == wire.Open && peer.Features.Has(wire.Introduces)
}

// IntroducerAt returns the peer if it can introduce others, and otherwise its own introducer, whose ID is not known.
func IntroducerAt(peer wire.Offer) wire.Offer {
	if CanIntroduce(&peer.Contact) {
		return peer
	}
	return wire.Offer{Contact: wire.Contact{Features: wire.Introduces, Way: wire.Way{Addr: peer.Via}}}
}

// CanPunch reports whether a peer can send a datagram to a host that it has no connection to. One without UDP sends it over TCP.
func CanPunch(peer *wire.Contact, host netip.Addr) bool { return WayIn(peer, host) != nil }
