//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/datagram"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/transport"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/lab/standin"
)

// modes gives the stand-in's mode for each way to connect. A program needs none.
var modes = map[string]standin.Mode{"udp": 0, "rtp": standin.RTP, "channel": standin.Channel}

// viewer is a leaf that talks only to the origin.
type viewer struct {
	played, lost atomic.Int64

	mu       sync.Mutex // guards all below
	began    time.Time
	origin   netip.AddrPort
	browser  bool
	node     *tree.Viewer
	endpoint *transport.Endpoint
	send     func([]byte)
	queued   [][]byte
	timer    *time.Timer
	armed    unit.Instant
}

// rememberingVerifier checks each signature once for all the viewers. What is signed includes the hash of the bytes.
func rememberingVerifier(key ed25519.PublicKey) chunk.Verifier {
	type statement struct {
		domain chunk.Domain
		body   string
	}
	var valid sync.Map
	real := chunk.NewVerifier(key)
	return chunk.Statements(func(d chunk.Domain, body []byte, sig [ed25519.SignatureSize]byte) bool {
		s := statement{d, string(body)}
		if _, known := valid.Load(s); !known {
			if real.Statement(d, body, sig) != nil {
				return false
			}
			valid.Store(s, nil)
		}
		return true
	})
}

// join starts the index'th viewer, on a loopback address of its own. It runs until ctx ends.
func join(ctx context.Context, index int, origin netip.AddrPort, broadcast ed25519.PublicKey, verifier chunk.Verifier, mode standin.Mode) (*viewer, error) {
	v := &viewer{began: time.Now(), origin: origin, browser: mode != 0}
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.connect(ctx, netip.AddrFrom4([4]byte{127, 1, byte(index / 250), byte(1 + index%250)}), mode); err != nil {
		return nil, err
	}
	public, key, _ := ed25519.GenerateKey(nil)
	self, _ := identity.Of(public)
	cfg := tree.ViewerConfig{Leaf: true, Config: tree.Config{Self: self, Origins: []netip.AddrPort{origin}, Verifier: verifier, Carrier: v}}
	rand.Read(cfg.Seed[:])
	v.endpoint = transport.NewEndpoint(key, broadcast, v)
	v.node = tree.NewViewer(v.now(), cfg, struct {
		*transport.Endpoint
		playout.Sink
	}{v.endpoint, v})
	v.timer = time.AfterFunc(0, func() {
		if ctx.Err() == nil {
			v.turn(func(unit.Instant) { v.armed = 0 })
		}
	})
	return v, nil
}

func (v *viewer) connect(ctx context.Context, from netip.Addr, mode standin.Mode) error {
	if mode != 0 {
		c, err := standin.Dial(ctx, from, v.origin, mode, v.receive)
		if err == nil {
			v.send = c.Send
			context.AfterFunc(ctx, c.Vanish)
		}
		return err
	}
	c, err := net.DialUDP("udp", &net.UDPAddr{IP: from.AsSlice()}, net.UDPAddrFromAddrPort(v.origin))
	if err != nil {
		return err
	}
	v.send = func(data []byte) { _, _ = c.Write(data) }
	context.AfterFunc(ctx, func() { c.Close() })
	go func() {
		for buffer := make([]byte, wire.WideDatagram); ctx.Err() == nil; {
			if n, _ := c.Read(buffer); n > 0 {
				v.receive(buffer[:n])
			}
		}
	}()
	return nil
}

func (v *viewer) now() unit.Instant { return unit.Instant(time.Second + time.Since(v.began)) }

func (v *viewer) receive(data []byte) {
	v.turn(func(now unit.Instant) {
		d := datagram.Datagram{Path: datagram.Path{Remote: v.origin}, Data: data}
		v.endpoint.Receive(time.Now(), d, func(p *wire.Packet) { v.node.Receive(now, p) })
	})
}

func (v *viewer) turn(event func(now unit.Instant)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	now := v.now()
	event(now)
	if next := v.node.Advance(now); v.armed == 0 || next < v.armed {
		v.armed = next
		v.timer.Reset(min(next.Sub(now), time.Hour))
	}
	for _, data := range v.queued {
		v.send(data)
	}
	v.queued = v.queued[:0]
}

func (v *viewer) Queue(_ datagram.Path, size int) []byte {
	v.queued = append(v.queued, make([]byte, size))
	return v.queued[len(v.queued)-1]
}

func (v *viewer) Traits() nat.Traits  { return nat.Traits{Browser: v.browser} }
func (v *viewer) State(playout.State) {}
func (v *viewer) Gap(from, to uint64) { v.lost.Add(int64(to - from + 1)) }
func (v *viewer) Play(*chunk.Chunk)   { v.played.Add(1) }
