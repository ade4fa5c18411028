// Package rpc is how the archive's peers talk: one request and one reply on
// each QUIC stream, between ends that have proved their keys. Between fast peers, pieces go over TCP in the same frames.
package rpc

import (
	"context"
	"crypto/ed25519"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/placement"
	"umbra/internal/base/task"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
)

// Contact is where a peer is. A zero Key accepts whoever answers.
type Contact struct {
	_    struct{} `cbor:",toarray"`
	Key  identity.Key
	Addr netip.AddrPort
}

// To is a keeper's contact.
func To(k *placement.Keeper) Contact { return Contact{Key: k.Key, Addr: k.Addr} }

// Config says who an endpoint is, and whom it may call.
type Config struct {
	Socket    Socket
	Key       ed25519.PrivateKey
	Broadcast identity.Key
	// Allowed is checked before every dial, because most addresses come from other peers.
	Allowed func(netip.AddrPort) bool
	// OtherAddr, if set, gives the address at which a keeper is open in its other family, or the zero one.
	OtherAddr func(Contact) netip.AddrPort
	// Linger is how long an unused connection stays open.
	Linger time.Duration
	// Upload, if set, gives the rate at which this endpoint may send, or 0 if that is unknown.
	Upload func() unit.Rate
	// Introduced says that a dial which gets no answer asks other peers for an introduction, and tries OtherAddr too.
	// One that gets only part of an answer fails with ErrBusy. A test of reach must do none of that.
	Introduced bool
	// Dialled, if set, is told after each dial whether the peer answered.
	Dialled func(key identity.Key, answered bool)
	// Outdated, if set, is told of each keeper that speaks only an earlier version.
	Outdated func(Contact)
}

// Endpoint calls other peers, and may serve them. It is safe for concurrent use.
type Endpoint struct {
	Config
	Env task.Env // the socket's
	// Down gives the turns of the pieces that this end fetches, and Up of those that it sends unasked.
	Down, Up Line

	self Identity
	tcp  TCP // the socket's, or nil
	pace piecePace

	life context.Context // ends dials at Close
	stop context.CancelFunc

	dialTurn    chan struct{} // holds a token while a narrow endpoint dials
	pushed      atomic.Int64
	busyAnswers atomic.Int64

	mu      sync.Mutex
	pool    map[Contact][]*pooledConn
	links   int
	dialled uint64
	met     []Contact
	reached []Contact
	shutOut []netip.AddrPort             // see WasShutOut
	faint   map[netip.AddrPort]time.Time // see busyIfFaint
}

// NewEndpoint sends nothing yet.
func NewEndpoint(cfg Config) (*Endpoint, error) {
	self, err := newIdentity(cfg.Key, cfg.Broadcast)
	if err != nil {
		return nil, err
	}
	e := &Endpoint{Config: cfg, Env: cfg.Socket.Env(), self: self, pool: map[Contact][]*pooledConn{}, faint: map[netip.AddrPort]time.Time{}, dialTurn: make(chan struct{}, 1)}
	if socket, real := cfg.Socket.(QUIC); real {
		e.tcp = socket.TCP
	}
	e.life, e.stop = context.WithCancel(e.Env.Background())
	if cfg.Introduced {
		e.life = context.WithValue(e.life, notesFaintKey{}, true)
	}
	return e, nil
}

// Pushed counts the bytes of Put calls, as they leave.
func (e *Endpoint) Pushed() int64 { return e.pushed.Load() }

// OnNewPort returns an endpoint like e on a new port of the same address, and the
// function that closes it. No router has seen a packet go to that port, so
// whoever answers it can be reached by strangers, and at the very address that was called.
func (e *Endpoint) OnNewPort(linger time.Duration) (*Endpoint, func(), error) {
	socket, closeSocket, err := e.Socket.OnNewPort()
	if err != nil {
		return nil, nil, err
	}
	cfg := e.Config
	cfg.Socket, cfg.Linger, cfg.Introduced, cfg.OtherAddr = socket, linger, false, nil
	beside, err := NewEndpoint(cfg)
	if err != nil {
		closeSocket()
		return nil, nil, err
	}
	return beside, func() {
		beside.Close()
		closeSocket()
	}, nil
}
