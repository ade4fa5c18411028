package rpc

import (
	"context"
	"net/netip"
)

var (
	// TellAtSite is a hidden origin's word to a keeper that this address of the keeper's is at an origin's site.
	TellAtSite = Method[netip.AddrPort, None]{130, smallMessage, smallMessage, 2, shortTimeout, 0}
	// StillAtSite asks whether the caller is at such a site. Only a hidden origin answers it.
	StillAtSite = Method[None, bool]{131, smallMessage, smallMessage, 4, shortTimeout, 0}
)

// Shelter is the servers behind which an origin stays. All that its socket sends goes through them.
type Shelter interface {
	// Hosts returns the true addresses of the origins. Only they know those.
	Hosts() []netip.Addr
	// OpenPort has the servers lend a new port. to gives the address at which the origin's socket reaches a peer from there.
	OpenPort() (to func(peer netip.AddrPort) netip.AddrPort, release func())
}

// Sheltered is the Socket of such an origin. It opens no port of its own, and no TCP connection, since either would show its address.
type Sheltered struct {
	Socket
	Shelter Shelter
}

// OnNewPort implements Socket.
func (s Sheltered) OnNewPort() (Socket, func(), error) {
	to, release := s.Shelter.OpenPort()
	return lentPort{s, to}, release, nil
}

type lentPort struct {
	Sheltered
	to func(netip.AddrPort) netip.AddrPort
}

func (p lentPort) Dial(ctx context.Context, self Identity, to Contact) (Conn, error) {
	to.Addr = p.to(to.Addr)
	return p.Socket.Dial(ctx, self, to)
}
