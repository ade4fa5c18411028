//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"net/netip"
	"sync"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/net/datagram"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/transport"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/lab/standin"
)

// modes gives the stand-in's mode for each way in which browsers connect.
var modes = map[string]standin.Mode{"rtp": standin.RTP, "channel": standin.Channel}

// standIn is a browser's node over a stand-in's connection, which leads only to the relay.
type standIn struct {
	mu       sync.Mutex // guards all below
	began    time.Time
	relay    netip.AddrPort
	conn     *standin.Conn
	node     tree.Node
	endpoint *transport.Endpoint
	queued   [][]byte
	timer    *time.Timer
	armed    unit.Instant
}

// runStandIn runs a leaf until ctx ends.
func (c *crowd) runStandIn(ctx context.Context, cfg tree.Config, sink playout.Sink) {
	v := &standIn{began: time.Now(), relay: cfg.Entries[0]}
	public, key, err := ed25519.GenerateKey(nil)
	check(err)
	cfg.Self, err = identity.Of(public)
	check(err)
	conn, err := c.hosts.dial(ctx, c.hosts.next(), v.relay, v.receive)
	for err != nil && wait.For(ctx, time.Second) {
		conn, err = c.hosts.dial(ctx, c.hosts.next(), v.relay, v.receive)
	}
	if err != nil {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.conn = conn
	context.AfterFunc(ctx, v.conn.Vanish)
	cfg.Carrier = v
	rand.Read(cfg.Seed[:])
	v.endpoint = transport.NewEndpoint(key, c.link.Key, v)
	v.node = newLeaf(v.now(), tree.ViewerConfig{Config: cfg, Leaf: true}, struct {
		*transport.Endpoint
		playout.Sink
	}{v.endpoint, sink})
	v.timer = time.AfterFunc(0, func() {
		if ctx.Err() == nil {
			v.ring()
		}
	})
}

func (v *standIn) now() unit.Instant { return unit.Instant(time.Second + time.Since(v.began)) }

// receive runs the node only at the end of a train, as a program does.
func (v *standIn) receive(data []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.node == nil {
		return
	}
	now, moreFollows := v.now(), false
	v.endpoint.Receive(v.began.Add(now.Sub(0)), datagram.Datagram{Path: datagram.Path{Remote: v.relay}, Data: data}, func(p *wire.Packet) {
		moreFollows = p.Msg == nil && p.Data.First+1 < p.Data.Total
		v.node.Receive(now, p)
	})
	if !moreFollows {
		v.advance(now)
	}
}

func (v *standIn) ring() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.armed = 0
	v.advance(v.now())
}

func (v *standIn) advance(now unit.Instant) {
	if next := v.node.Advance(now); v.armed == 0 || next < v.armed {
		v.armed = next
		v.timer.Reset(min(next.Sub(now), time.Hour))
	}
	for _, data := range v.queued {
		v.conn.Send(data)
	}
	v.queued = v.queued[:0]
}

func (v *standIn) Queue(path datagram.Path, size int) []byte {
	data := make([]byte, size)
	if path.Remote == v.relay {
		v.queued = append(v.queued, data)
	}
	return data
}

func (v *standIn) Traits() nat.Traits { return nat.Traits{Browser: true} }
