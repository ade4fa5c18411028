//go:build linux

package main

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/net/socket"
	"umbra/lab/standin"
)

const (
	// sharedSockets are enough to keep every core busy with reading.
	sharedSockets = 64
	// dialTimeout is when the relay gives a handshake up.
	dialTimeout = 6 * time.Second
)

// hosts gives each child on loopback an address of its own, because a relay limits the handshakes of each address.
// Stand-ins there share a few sockets, which take whole trains as a network card does. So thousands of them cost little.
type hosts struct {
	loopback bool
	count    atomic.Uint32
	shared   [sharedSockets]sharedSocket
}

type sharedSocket struct {
	*socket.Socket
	opening sync.Once
	conns   sync.Map // of func(packet []byte), by host
}

func newHosts(loopback bool) *hosts { return &hosts{loopback: loopback} }

// next returns an unused address, or zero for any address if the relay is on another machine.
func (h *hosts) next() netip.Addr {
	if !h.loopback {
		return netip.Addr{}
	}
	n := h.count.Add(1)
	return netip.AddrFrom4([4]byte{127, byte(1 + n>>16), byte(n >> 8), byte(n)})
}

// socketOf returns the socket that reads for a host.
func (h *hosts) socketOf(host netip.Addr) *sharedSocket {
	s := &h.shared[host.As4()[3]%sharedSockets]
	s.opening.Do(func() {
		var err error
		s.Socket, err = socket.Listen("0.0.0.0:0")
		check(err)
		go s.Serve(s.deliver)
	})
	return s
}

func (s *sharedSocket) deliver(batch []socket.Datagram) {
	for _, d := range batch {
		deliver, ok := s.conns.Load(d.Local)
		if ok {
			deliver.(func([]byte))(d.Data)
		}
	}
}

// dial connects a stand-in to the relay.
func (h *hosts) dial(ctx context.Context, from netip.Addr, relay netip.AddrPort, receive func([]byte)) (*standin.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if !h.loopback || *sockets {
		return standin.Dial(ctx, from, relay, modes[*by], receive)
	}
	s := h.socketOf(from)
	conn := standin.New(share{socket: s, path: socket.Path{Remote: relay, Local: from}}, receive)
	s.conns.Store(from, conn.Deliver)
	return conn, conn.Connect(ctx, modes[*by], standin.Check(modes[*by], ""))
}

// share is one host's part of a shared socket. It has only the methods that a stand-in calls.
type share struct {
	net.Conn
	socket *sharedSocket
	path   socket.Path
}

func (s share) Write(b []byte) (int, error) {
	s.socket.Write(s.path, b)
	return len(b), nil
}

func (s share) Close() error {
	s.socket.conns.Delete(s.path.Local)
	return nil
}

func (s share) RemoteAddr() net.Addr { return net.UDPAddrFromAddrPort(s.path.Remote) }
func (s share) LocalAddr() net.Addr {
	return net.UDPAddrFromAddrPort(netip.AddrPortFrom(s.path.Local, s.socket.Addr().Port()))
}
