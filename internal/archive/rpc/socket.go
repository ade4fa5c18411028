package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/netip"
	"time"

	"umbra/internal/base/task"
	"umbra/internal/net/identity"
	"umbra/internal/net/invite"
)

// The timeouts and limits that every Socket must apply.
const (
	HandshakeTimeout = 5 * time.Second
	IdleTimeout      = 10 * time.Second
	KeepAlive        = 2500 * time.Millisecond // by the end that dialled
	MaxStreams       = 32                      // of one connection
)

// Socket is one UDP port and what runs on it: QUIC, or the simulator's model of it.
type Socket interface {
	// Env is the clock of its deadlines, and what its contexts carry.
	Env() task.Env
	Resolve(ctx context.Context, addresses []invite.Address) ([]netip.AddrPort, error)
	// Dial fails with ErrBusy if the peer is at its connection limit.
	Dial(ctx context.Context, self Identity, to Contact) (Conn, error)
	// Listen calls admit for each connection, once its address is verified. The connection's context
	// derives from the one that admit returns.
	Listen(self Identity, limit AdmitFunc) (Listener, error)
	// Port is the local one, which a router may forward by hand, or zero if none can.
	Port() uint16
	// OnNewPort opens a new port of the same address, and gives the function that closes it.
	OnNewPort() (Socket, func(), error)
}

// AdmitFunc accepts or refuses a new connection. ctx ends when the connection does.
type AdmitFunc func(ctx context.Context, from netip.AddrPort) (context.Context, error)

// Identity is what an end proves in a handshake.
type Identity struct {
	Key identity.Key
	tls *tls.Config
}

// ErrOtherPeer is a Socket's failure to find the key that it dialled.
var ErrOtherPeer = errors.New("another peer has that address now")

// Listener gives the connections that were admitted.
type Listener interface {
	Accept(context.Context) (Conn, error)
	Close() error
}

// Conn is a connection. Only the end that dialled opens streams.
type Conn interface {
	Peer() Contact
	Context() context.Context // ends with the connection
	Open(context.Context) (Stream, error)
	Accept(context.Context) (Stream, error)
	Congestion() Congestion
	Close()
}

// Stream carries one call. Close ends only the writing.
type Stream interface {
	stream
	io.Closer
	StopReading()
	StopWriting()
	Context() context.Context // ends with the writing
}

// CarriesPiece reports whether a stream that begins so carries a piece to a keeper.
func CarriesPiece(head []byte) bool { return head[0] == Put.id }
