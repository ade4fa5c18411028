package shelter

import (
	"crypto/ed25519"
	"crypto/rand"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"umbra/internal/base/unit"
	"umbra/internal/net/datagram"
	"umbra/internal/net/forward"
	"umbra/internal/net/socket"
)

// ServerConfig is what a Server needs.
type ServerConfig struct {
	Socket    *socket.Socket
	Broadcast ed25519.PublicKey
	Pass      forward.Pass
	Log       *slog.Logger
}

// Server is a relay's socket.Tunnel. It opens no port until an origin with the same pass has called. It is safe for concurrent use.
type Server struct {
	// Resting stops the forwarding, as the monthly cap requires.
	Resting atomic.Bool

	limit atomic.Int64

	cfg     ServerConfig
	serving sync.WaitGroup

	mu      sync.Mutex
	end     *forward.Server
	doors   map[forward.Door]port // nil once the server has stopped
	logged  forward.Problem
	payload int // the bytes of the node's own datagram that is being sent, for which the node has been charged
}

// port is a door or a spare port.
type port interface {
	Write(datagram.Path, []byte)
	Close() error
}

// NewServer joins one to the socket.
func NewServer(cfg ServerConfig) *Server {
	s := &Server{cfg: cfg, doors: map[forward.Door]port{}}
	end := forward.ServerConfig{
		Broadcast: cfg.Broadcast, Pass: cfg.Pass, OpenDoor: s.open, CloseDoor: s.close, Refused: s.logRefusal,
		Limit: func() unit.Rate { return unit.Rate(s.limit.Load()) },
		Write: func(to datagram.Path, data []byte) {
			cfg.Socket.WriteDirectly(to, data)
			cfg.Socket.Forwarded(0, socket.Cost(len(data), 1)-s.payload)
		},
		WriteAtDoor: func(door forward.Door, to datagram.Path, data []byte) {
			if p := s.doors[door]; p != nil {
				p.Write(to, data)
				cfg.Socket.Forwarded(socket.Cost(len(data), 1), socket.Cost(len(data), 1))
			}
		},
	}
	rand.Read(end.Seed[:])
	s.end = forward.NewServer(end)
	cfg.Socket.SetTunnel(s, false)
	return s
}

// SetLimit gives the most that the server may send. Zero is no limit.
func (s *Server) SetLimit(limit unit.Rate) { s.limit.Store(int64(limit)) }

// Budget is forward.Server.Budget.
func (s *Server) Budget() unit.Rate { return s.end.Budget() }

// Origins returns the addresses at which the server's node is to look for the origins, given those in its link.
// A link that has none of the doors is from before the origin went behind this server.
func (s *Server) Origins(linked []netip.AddrPort) []netip.AddrPort {
	if s == nil || slices.ContainsFunc(linked, s.end.MayTake) {
		return linked
	}
	origins := slices.Clip(linked)
	for _, door := range s.end.Doors() {
		if !slices.Contains(origins, door) {
			origins = append(origins, door)
		}
	}
	return origins
}

// Close closes the doors.
func (s *Server) Close() {
	s.mu.Lock()
	for door := range s.doors {
		s.close(door)
	}
	s.doors = nil
	s.mu.Unlock()
	s.serving.Wait()
}

func (s *Server) logRefusal(p forward.Problem) {
	if p != s.logged && p != forward.PortTaken {
		s.cfg.Log.Warn("the origin asks this server to forward for it, but the server lacks its pass: copy the pass from the console's Servers card into --pass", "problem", p)
	}
	s.logged = p
}

func (s *Server) open(door forward.Door) (err error) {
	var p port
	switch own := s.cfg.Socket.Addr(); {
	case s.doors == nil:
		return net.ErrClosed
	case s.doors[door] != nil:
		return nil
	case door.Spare != 0:
		p, err = s.openSpare(door, own.Addr())
	default:
		if p, err = s.openDoor(door, door.Seat.DoorAt(own)); err == nil {
			s.cfg.Log.Info("forwarding for an origin: open this port for UDP and TCP", "port", door.Seat.Port(own.Port()))
		} else if s.logged != forward.PortTaken {
			s.cfg.Log.Warn("cannot forward for the origin", "err", err)
		}
	}
	if err == nil {
		s.doors[door] = p
	}
	return err
}

func (s *Server) close(door forward.Door) {
	if p := s.doors[door]; p != nil {
		delete(s.doors, door)
		s.serving.Go(func() { p.Close() }) // that waits for the port's reader, which may be waiting for the lock
	}
}

func (s *Server) receiveAtDoor(door forward.Door, batch []datagram.Datagram) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.payload = 0
	for _, d := range batch {
		if !d.HungUp && !s.Resting.Load() {
			s.cfg.Socket.Forwarded(socket.Cost(len(d.Data), 1), 0)
			s.end.ReceiveAtDoor(now(), door, d.Path, d.Data)
		}
	}
}

// Takes implements socket.Tunnel.
func (s *Server) Takes(to netip.AddrPort) bool {
	if !s.end.MayTake(to) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.end.Takes(now(), to)
}

// Send implements socket.Tunnel.
func (s *Server) Send(to netip.AddrPort, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.payload = socket.Cost(len(data), 1)
	s.end.Send(now(), to, data)
}

// Receive implements socket.Tunnel.
func (s *Server) Receive(d socket.Datagram) (netip.AddrPort, int) {
	if s.Resting.Load() {
		return netip.AddrPort{}, 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.payload = 0
	door, own := s.end.Receive(now(), d.Path, d.Data)
	return door, copy(d.Data, own)
}
