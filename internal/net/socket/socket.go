// Package socket is a peer's one UDP socket. It moves datagrams in batches,
// and shares the port with QUIC: a datagram whose first byte has the bit 0x40
// belongs to QUIC, and any other to the caller.
//
// A train is several datagrams on one path that the kernel sends or receives as
// one buffer (UDP segmentation offload: GSO and GRO).
package socket

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"

	"github.com/quic-go/quic-go"

	"umbra/internal/net/datagram"
	"umbra/internal/net/nat64"
)

const (
	quicBit     = 0x40 // RFC 9000 calls it the fixed bit
	maxUDPBits  = 16
	maxUDPBytes = 1 << maxUDPBits
	// kernelBufferBytes covers a pause of a second at a strong relay's rate.
	// The system may grant less, which only costs repairs.
	kernelBufferBytes = 4 << 20
	// serverBufferBytes holds the reports of a full server's children for most of a second.
	serverBufferBytes = 16 << 20
	controlBytes      = 192 // room for arrival time, segment size, traffic class and both kinds of local address
)

// The socket's callers know these by its name.
type (
	Path     = datagram.Path
	Datagram = datagram.Datagram
)

// ancillary is the system's control data for a train.
type ancillary struct {
	segment int // the size of each datagram but the last; zero for a lone one
	local   netip.Addr
	arrived int64
	ip      []byte // the IP layer's messages as they came, which quic-go reads itself
}

// Socket is safe for concurrent use, except for Queue and Flush, which the caller must serialise.
type Socket struct {
	conn              *net.UDPConn
	system            *system
	closed            atomic.Bool
	traffic           atomic.Int64 // all but what QUIC sends
	nat64             nat64.Translator
	strangers         *strangers
	failure           atomic.Pointer[error]  // nil unless the last flush had one
	diverted          [1 << 8]func(Datagram) // by the first byte
	tunnel            Tunnel                 // usually nil
	hidden, keepsQUIC bool

	received []Datagram // owned by Serve
	*outbox             // owned by the caller of Queue and Flush

	shared  *quicConn
	quic    *quic.Transport
	adopted chan net.Conn
}

// Listen binds addr. A missing host means every IPv4 and IPv6 address.
func Listen(addr string) (*Socket, error) {
	packetConn, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, err
	}
	s := &Socket{conn: packetConn.(*net.UDPConn), adopted: make(chan net.Conn)}
	_ = s.conn.SetReadBuffer(kernelBufferBytes)
	_ = s.conn.SetWriteBuffer(kernelBufferBytes)
	forbidFragments(s.conn)
	if s.system, err = newSystem(s); err == nil && s.Addr().Addr().IsUnspecified() {
		err = reportDestinations(s.conn)
	}
	if err != nil {
		s.conn.Close()
		return nil, fmt.Errorf("set up UDP on %s: %w", addr, err)
	}
	s.outbox = newOutbox(s, false)
	s.shared = newQUICConn(s.conn, &s.nat64)
	s.strangers = s.shared.strangers
	s.quic = &quic.Transport{Conn: s.shared}
	return s, nil
}

// ListenQUIC is Listen for a caller that has no datagrams of its own, and serves
// the socket until it is closed. QUIC by itself would take a train apart in the
// kernel, which halves the speed at which it can receive.
func ListenQUIC(addr string) (*Socket, error) {
	s, err := Listen(addr)
	if err == nil {
		go s.Serve(func([]Datagram) {})
	}
	return s, err
}

// Addr is the bound address.
func (s *Socket) Addr() netip.AddrPort {
	return unmap(s.conn.LocalAddr().(*net.UDPAddr).AddrPort())
}

// Serve hands each batch of datagrams to handle, on the calling goroutine,
// until the socket is closed. QUIC too receives only while Serve runs.
func (s *Socket) Serve(handle func([]Datagram)) error {
	err := s.system.receive(func() {
		if len(s.received) > 0 {
			handle(s.received)
			s.received = s.received[:0]
		}
	})
	if s.closed.Load() {
		return nil
	}
	return err
}

// demux passes each datagram of a train to QUIC or to the caller. The kernel merges by sender alone, so
// QUIC's and ours may lie side by side.
func (s *Socket) demux(from netip.AddrPort, data []byte, about ancillary) {
	segment, from := cmp.Or(about.segment, len(data)), s.nat64.In(from)
	s.count(data, segment)
	s.strangers.noteRead(from.Addr())
	for len(data) > 0 {
		end := min(segment, len(data))
		switch d := (Datagram{Path: Path{Remote: from, Local: about.local}, Data: data[:end:end], Arrived: about.arrived}); {
		case s.tunnel != nil && Service(data[0]) == Tunnelled:
			s.takeFromTunnel(d)
		case s.hidden:
		case data[0]&quicBit == 0 || s.keepsQUIC:
			s.take(d)
		default:
			for end < len(data) && data[end]&quicBit != 0 {
				end = min(end+segment, len(data))
			}
			if s.shared.inUse.Load() {
				s.shared.inbox.put(from, data[:end], segment, about.ip)
			}
		}
		data = data[end:]
	}
}

// QUIC returns the QUIC transport on this socket. It costs nothing until it
// first dials or listens, and the socket closes it.
func (s *Socket) QUIC() *quic.Transport { return s.quic }

// LimitQUIC sets how fast QUIC may send, IP and UDP headers included.
// Infinity, the initial value, lifts the limit.
func (s *Socket) LimitQUIC(bytesPerSecond float64) { s.shared.limiter.set(bytesPerSecond) }

// ShareQUICLimit waits until so many bytes of the archive may leave by another way, whose sender counts them
// itself. They come out of QUIC's limit. It returns false if that would take longer than MaxQUICWait.
func (s *Socket) ShareQUICLimit(bytes int) bool {
	const payload, wrapping = 1100, 80 // of a data channel's packet
	packets := (bytes + payload - 1) / payload
	return s.shared.limiter.queue(s.shared.limiter.long, Cost(bytes+packets*wrapping, packets))
}

// Traffic counts the bytes that have come and gone, IP and UDP headers included.
func (s *Socket) Traffic() int64 { return s.traffic.Load() + s.shared.traffic.Load() }

func (s *Socket) count(train []byte, segment int) { s.traffic.Add(int64(trainCost(train, segment))) }

func trainCost(train []byte, segment int) int {
	return Cost(len(train), max(1, (len(train)+segment-1)/max(segment, 1)))
}

// TakeQUICSent returns the bytes that QUIC has sent since the last call, and those that Forwarded has added.
func (s *Socket) TakeQUICSent() int { return int(s.shared.limiter.sent.Swap(0)) }

// Close ends Serve and every QUIC connection.
func (s *Socket) Close() error {
	s.closed.Store(true)
	s.system.closeTwins()
	var err error
	if s.shared.inUse.Load() {
		err = s.quic.Close()
	}
	return errors.Join(err, s.conn.Close())
}

func unmap(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}

// forbidFragments has a datagram that is too large for its path be dropped, so that a test of the path's size tells the truth.
func forbidFragments(conn *net.UDPConn) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(setDontFragment) // a socket without one of the families refuses that option
	}
}
