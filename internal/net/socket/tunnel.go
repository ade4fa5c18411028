package socket

import (
	"net/netip"
	"slices"
)

// A Tunnel carries some of a socket's datagrams inside its own, which begin with the byte Tunnelled. It must be safe for concurrent use.
type Tunnel interface {
	// Takes reports whether datagrams for an address go to Send, and not to the network.
	Takes(to netip.AddrPort) bool
	Send(to netip.AddrPort, data []byte)
	// Receive takes one of the tunnel's datagrams. If another is inside, it moves that to the front of d.Data, and returns its size and its sender.
	Receive(d Datagram) (from netip.AddrPort, size int)
}

// SetTunnel must be called before anything is sent or received. A hidden socket takes nothing that has not come through the tunnel.
func (s *Socket) SetTunnel(t Tunnel, hidden bool) { s.tunnel, s.shared.tunnel, s.hidden = t, t, hidden }

// Hidden reports what SetTunnel was told.
func (s *Socket) Hidden() bool { return s.hidden }

// KeepQUIC gives QUIC's datagrams to the caller of Serve like all others. It must be called before Serve.
func (s *Socket) KeepQUIC() { s.keepsQUIC = true }

// Forwarded adds bytes that a tunnel has moved to Traffic, if this socket has not seen them, and to what the node's upload is charged.
func (s *Socket) Forwarded(unseen, sent int) {
	s.traffic.Add(int64(unseen))
	s.shared.limiter.sent.Add(int64(sent))
}

// tunnels gives a train to the tunnel, if that takes it. t may be nil.
func tunnels(t Tunnel, to netip.AddrPort, train []byte, segment int) bool {
	if t == nil || !t.Takes(to) {
		return false
	}
	for data := range slices.Chunk(train, max(segment, 1)) {
		t.Send(to, data)
	}
	return true
}

// takeFromTunnel passes on the datagram that is inside one of the tunnel's, if any.
func (s *Socket) takeFromTunnel(d Datagram) {
	switch from, size := s.tunnel.Receive(d); {
	case size == 0:
	case d.Data[0]&quicBit == 0:
		s.take(Datagram{Path: Path{Remote: from}, Data: d.Data[:size:size], Arrived: d.Arrived})
	case s.shared.inUse.Load():
		s.shared.inbox.put(from, d.Data[:size], size, nil)
	}
}
