package nat

import "umbra/internal/net/wire"

// Traits is what the carrier of a peer's datagrams knows about them. The zero value is a program on UDP.
type Traits struct {
	// Browser says that each of the peer's connections has a port of its own, and takes only what it expects.
	// So no stranger can reach the peer, and the ports that others report say nothing about its NAT.
	Browser bool
	// Symmetric says that a browser has seen its IPv4 NAT give one connection a port for each destination.
	Symmetric bool
	// ChannelOnly says that a browser cannot receive RTP.
	ChannelOnly bool
	// OverTCP says that UDP is blocked.
	OverTCP bool
	// ListensOnTCP says that a program also has the TCP port with its UDP port's number.
	ListensOnTCP bool
	// Port is a program's own, which its owner may have forwarded by hand, or zero.
	Port uint16
}

// reach corrects what the reports of other peers suggest.
func (t Traits) reach(reported wire.Way) wire.Reach {
	switch {
	case t.OverTCP:
		return wire.OverTCP
	case !t.Browser:
		return reported.Reach
	case t.Symmetric && !reported.Addr.Addr().Is6():
		return wire.Symmetric
	case t.ChannelOnly:
		return wire.ByChannel
	}
	return wire.Cone
}

// features returns what the peer can do for others. mapped says that it is reached through a port mapping, which is for UDP only.
func (t Traits) features(mapped bool) wire.Features {
	switch {
	case t.Browser:
		return wire.Browser
	case t.ListensOnTCP && !mapped:
		return wire.Introduces | wire.AcceptsTCP
	}
	return wire.Introduces
}
