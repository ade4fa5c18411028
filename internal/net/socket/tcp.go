package socket

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"time"
)

const (
	// tcpSegment is about what one TCP packet carries. Every second one is acknowledged.
	tcpSegment = 1400
	// ampleBurst is the longest write on a TCP connection, which leaves back to back.
	ampleBurst = 64 << 10
	// A relay's limit drops whenever slices wait for its children. It counts as ample through a drop of up to ampleDip.
	ampleDip = 200 * time.Millisecond
	// adoptTimeout is how long a connection waits for the archive to take it.
	adoptTimeout = time.Second
)

// The archive also moves bytes over TCP connections on the port with the socket's number. They
// count in the socket's traffic, and come out of QUIC's limit.

// Ample reports whether QUIC's limit is so high, over 130 Mbps, that TCP's bursts delay nothing.
func (s *Socket) Ample() bool { return s.shared.limiter.ample() }

// DialTCP connects from the socket's host.
func (s *Socket) DialTCP(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
	if s.hidden {
		return nil, errors.ErrUnsupported
	}
	var dialer net.Dialer
	if host := s.Addr().Addr(); !host.IsUnspecified() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(host, 0))
	}
	conn, err := dialer.DialContext(ctx, "tcp", s.nat64.Out(to).String())
	if err != nil {
		return nil, err
	}
	return meteredConn{conn, s}, nil
}

// AdoptTCP passes a connection that the port's listener has accepted on to AcceptedTCP, or closes it if nobody reads that.
func (s *Socket) AdoptTCP(conn net.Conn) {
	select {
	case s.adopted <- meteredConn{conn, s}:
	case <-time.After(adoptTimeout):
		conn.Close()
	}
}

// AcceptedTCP gives the connections that peers have made for the archive.
func (s *Socket) AcceptedTCP() <-chan net.Conn { return s.adopted }

type meteredConn struct {
	net.Conn
	socket *Socket
}

// tcpPackets counts those that carry so many bytes, and their acknowledgements.
func tcpPackets(bytes int) int { return (bytes + tcpSegment - 1) / tcpSegment * 3 / 2 }

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.socket.traffic.Add(int64(Cost(n, tcpPackets(n))))
	return n, err
}

func (c meteredConn) Write(p []byte) (int, error) {
	if !c.socket.shared.limiter.wait(len(p), tcpPackets(len(p))) {
		return 0, os.ErrDeadlineExceeded
	}
	n, err := c.Conn.Write(p)
	c.socket.traffic.Add(int64(Cost(n, tcpPackets(n))))
	return n, err
}
