package quicmodel

import (
	"context"
	"math"
	"net"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
	"umbra/internal/net/socket"
	"umbra/lab/sim/coop"
)

// Host is what a stack needs of the computer.
type Host interface {
	Now() time.Duration
	Send(from uint16, to netip.AddrPort, d *Datagram)
	// Number returns one that no host has given before.
	Number() uint64
	// FreePort returns a port that no socket of the host has.
	FreePort() uint16
	Resolve(invite.Address) netip.AddrPort
}

// Never is the time of what is not due.
const Never = time.Duration(math.MaxInt64 / 2)

// Stack is the sockets of one process.
type Stack struct {
	host    Host
	tasks   *coop.Scheduler
	life    context.Context
	sockets map[uint16]*Socket
	conns   []*conn // oldest first
	byID    map[connID]*conn
	due     time.Duration // no later than that of any connection

	// The socket that live traffic shares sends within a budget, in turn.
	budget      socket.Budget
	short, long []waiting
	lineDue     time.Duration
	charged     int
}

type connID struct {
	number  uint64
	dialled bool // by this end
}

// NewStack has no socket yet.
func NewStack(host Host, tasks *coop.Scheduler) *Stack {
	return &Stack{
		host: host, tasks: tasks, life: task.Env{Scheduler: tasks}.Background(), sockets: map[uint16]*Socket{}, byID: map[connID]*conn{},
		due: Never, lineDue: Never, budget: socket.NewBudget(host.Now()),
	}
}

// Socket is an rpc.Socket.
type Socket struct {
	stack    *Stack
	port     uint16
	shared   bool
	key      identity.Key // that a shared one's resets are good for
	listener *listener
}

// Shared opens the port that live traffic uses too.
func (s *Stack) Shared(port uint16, key identity.Key) *Socket {
	s.sockets[port] = &Socket{stack: s, port: port, shared: true, key: key}
	return s.sockets[port]
}

// Open opens a new port.
func (s *Stack) Open() *Socket {
	port := s.host.FreePort()
	s.sockets[port] = &Socket{stack: s, port: port}
	return s.sockets[port]
}

// Has reports whether a port is open.
func (s *Stack) Has(port uint16) bool { return s.sockets[port] != nil }

// Unplug closes every port without a word.
func (s *Stack) Unplug() { clear(s.sockets) }

func (k *Socket) Env() task.Env { return task.Of(k.stack.life) }

func (k *Socket) Resolve(_ context.Context, addresses []invite.Address) (found []netip.AddrPort, _ error) {
	for _, a := range addresses {
		found = append(found, k.stack.host.Resolve(a))
	}
	return found, nil
}

// Port is zero, because a simulated router forwards the port that others see, or none.
func (*Socket) Port() uint16 { return 0 }

func (k *Socket) OnNewPort() (rpc.Socket, func(), error) {
	beside := k.stack.Open()
	return beside, beside.Close, nil
}

// Close ends the socket's connections without a word.
func (k *Socket) Close() {
	delete(k.stack.sockets, k.port)
	for _, c := range k.stack.conns {
		if c.socket == k {
			c.end(net.ErrClosed)
		}
	}
}

// Receive takes a datagram that came to an open port.
func (s *Stack) Receive(port uint16, from netip.AddrPort, d *Datagram) {
	k := s.sockets[port]
	switch c := s.byID[connID{d.conn, d.back}]; {
	case k == nil:
	case c != nil && c.socket == k:
		c.receive(from, d)
	case d.kind == initial || d.kind == provenInitial:
		k.greet(from, d)
	case k.shared && d.kind > ackOnly && d.Size > resetBytes:
		k.reply(from, d, reset, resetBytes)
	}
}

// reply answers a datagram that has no connection here.
func (k *Socket) reply(to netip.AddrPort, about *Datagram, what kind, size int) {
	c := &conn{socket: k, peer: rpc.Contact{Addr: to}}
	c.put(&Datagram{Size: size, conn: about.conn, back: !about.back, key: k.key, frame: frame{kind: what}})
}

// Due is when Advance next has something to do.
func (s *Stack) Due() time.Duration { return min(s.due, s.lineDue) }

// Advance sends what is due.
func (s *Stack) Advance() {
	now := s.host.Now()
	if s.lineDue <= now {
		s.serveLines(now)
	}
	if s.due > now {
		return
	}
	s.due = Never
	s.conns = slices.DeleteFunc(s.conns, func(c *conn) bool { return c.err != nil })
	for _, c := range s.conns {
		if c.due <= now {
			c.due = c.advance(now)
		}
		s.due = min(s.due, c.due)
	}
}

// Limit sets the bytes a second that the shared socket may send.
func (s *Stack) Limit(bytesPerSecond float64) {
	if s.budget.Set(s.host.Now(), bytesPerSecond) && len(s.short)+len(s.long) > 0 {
		s.lineDue = s.host.Now()
	}
}

// TakeSent returns what the shared socket has sent since the last call.
func (s *Stack) TakeSent() (bytes int) {
	bytes, s.charged = s.charged, 0
	return bytes
}
