package rpc

import (
	"net"
	"net/netip"
)

// HasRoute reports whether the socket can send to an address without a translator. A simulated one cannot tell, and says that it can.
func (e *Endpoint) HasRoute(to netip.AddrPort) bool {
	socket, real := e.Socket.(QUIC)
	if !real {
		return true
	}
	local := addrOf(socket.Transport.Conn.LocalAddr())
	if local.Addr() != netip.IPv6Unspecified() && !SameFamily(local, to) {
		return false
	}
	// Connecting a UDP socket sends nothing, but fails without a route.
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to))
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// routed returns where to dial a peer: at its address in the other family, if this end has a route only to that one.
// An end with both families never does so. Its test of reach depends on the family, and its calls show that a record's address is true.
func (e *Endpoint) routed(to Contact) Contact {
	if e.OtherAddr == nil {
		return to
	}
	if other := e.OtherAddr(to); other.IsValid() && e.Allowed(other) && !e.HasRoute(to.Addr) && e.HasRoute(other) {
		to.Addr = other
	}
	return to
}
