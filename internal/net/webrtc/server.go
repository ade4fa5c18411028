// Package webrtc lets browsers reach a program on its one port. It is a carrier beneath the lanes: the
// tree sends a datagram to an address, and if a browser has a connection from there, it goes through that.
//
// The program is an ICE-lite agent, so it only answers checks, and needs no signalling: the browser makes up
// the program's half of the session description, and says what it wants in the ICE user name. The program
// is the DTLS client, which saves a round trip. Each datagram then travels as one RTP audio
// packet or as one message on an unreliable data channel. Package carrier is the browser's side.
package webrtc

import (
	"io"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/datagram"
	"umbra/internal/net/gate"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

// Config is what a Server needs.
type Config struct {
	// Port carries everything that the server sends and receives.
	Port datagram.Port
	Self identity.ID
	// Stream, if not nil, serves a browser's reliable data channel. It runs on a goroutine of its own, and the channel closes when it returns.
	Stream func(channel io.ReadWriteCloser, from netip.AddrPort)
}

// Server is a datagram.Port that also reaches the browsers which have connected to it.
type Server struct {
	Config
	datagram.Outbox
	handle   func([]datagram.Datagram)
	links    table
	running  sync.WaitGroup
	overhead atomic.Int64
	outboxes sync.Pool // for streams
	started  time.Time
	// handshakeRate is the unit.Rate that handshakes may use.
	handshakeRate atomic.Int64

	ice        sync.Mutex // guards the next five
	hosts      *gate.Hosts
	handshakes gate.Browsers
	bindings   *unit.Limiter
	probers    []netip.Addr
	introduced introductions
}

// New returns a server that does nothing before Serve.
func New(cfg Config) *Server {
	s := &Server{
		Config:   cfg,
		started:  time.Now(),
		hosts:    gate.NewHosts(hostHandshakes),
		bindings: unit.NewLimiter(totalBindings, totalBindings),
	}
	s.Outbox = &outbox{server: s, below: cfg.Port}
	s.LimitHandshakes(math.MaxInt64)
	return s
}

// LimitHandshakes sets the upload that handshakes may use. Until it is called, only the processor limits them.
func (s *Server) LimitHandshakes(upload unit.Rate) { s.handshakeRate.Store(int64(upload)) }

// Serve implements datagram.Port. It closes every connection before it returns.
func (s *Server) Serve(handle func([]datagram.Datagram)) error {
	s.handle = handle
	err := s.Port.Serve(s.receive)
	s.links.closeAll()
	s.running.Wait()
	return err
}

// receive takes WebRTC's own datagrams out of a batch, and unwraps the rest. Their first bytes are those of RFC 7983.
func (s *Server) receive(batch []datagram.Datagram) {
	now := time.Now()
	s.links.sweep(now)
	kept := batch[:0]
	for i, d := range batch {
		switch first := d.Data[0]; {
		case first == 0:
			if d.Data = s.onSTUN(now, d); d.Data != nil {
				kept = append(kept, d)
			}
		case first >= 20 && first <= 23 || first >= 0x80:
			if l := s.links.at(d.Remote); l != nil && l.path.OverUDP == d.OverUDP {
				// One record can hold several datagrams, and those must not overwrite the rest of the batch.
				kept = l.receive(d, kept[:len(kept):min(cap(kept), max(len(kept), i+1))])
			}
		default:
			kept = append(kept, d)
		}
	}
	if len(kept) > 0 {
		s.handle(kept)
	}
}

// Write implements datagram.Port.
func (s *Server) Write(path datagram.Path, data []byte) {
	if l := s.links.opened(path); l != nil {
		l.send(data)
	} else {
		s.Port.Write(path, data)
	}
}

// TakeOverhead returns the bytes that WebRTC has added to the lanes' traffic since the last call.
func (s *Server) TakeOverhead() int {
	return int(s.overhead.Swap(0))
}

// Browser returns the path of the open connection that a browser has made with the given token in its ICE user name.
func (s *Server) Browser(name string) (datagram.Path, bool) {
	var t token
	copy(t[:], name)
	if l := s.links.named(t); l != nil && l.carries.Load() {
		return l.path, true
	}
	return datagram.Path{}, false
}

// Connections returns how many browsers are connected or connecting.
func (s *Server) Connections() int { return int(s.links.count.Load()) }

// write sends one of WebRTC's own datagrams.
func (s *Server) write(path datagram.Path, data []byte) {
	s.overhead.Add(int64(len(data) + wire.IPOverhead))
	s.Port.Write(path, data)
}
