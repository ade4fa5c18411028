package rpc

import (
	"context"
	"hash/crc32"
	"net/netip"
	"slices"
	"sync"
	"time"

	"umbra/internal/base/unit"

	"umbra/internal/archive/placement"
	"umbra/internal/base/task"
)

const maxInbound, maxInboundPerHost = 192, 64

// TCP connections are counted apart, so that they keep no QUIC connection out.
const maxInboundTCP, maxInboundTCPPerHost = 96, 4 * BulkConns * tcpPerConn

// The reserves leave a client all the QUIC connections that it uses, and the TCP connections beside one of them.
var (
	quicPlaces = unit.Places{Total: maxInbound, PerHost: maxInboundPerHost, Reserved: maxInbound / 3, Few: 1 + BulkConns}
	tcpPlaces  = unit.Places{Total: maxInboundTCP, PerHost: maxInboundTCPPerHost, Reserved: maxInboundTCP / 3, Few: tcpPerConn}
)

// A handshake costs processor time that the stream may need. These many a second, over QUIC and TCP together,
// are allowed however fast the upload is, with two seconds' worth at once.
const maxHandshakes, maxHandshakesPerHost = 1000, 200

// A host that makes at most one handshake a second, and modestBurst at once, may overdraw the limits for all hosts by overdraft.
// The others must wait until that is paid back, so they cannot crowd it out, and the rate in all stays the same.
const (
	modestBurst = 16
	overdraft   = time.Second / 2
)

// connectionLimit counts inbound connections in all and by host, from the moment that their address is
// verified.
type connectionLimit struct {
	newConnections *unit.Limiter
	mu             sync.Mutex
	hosts          map[netip.Prefix]*hostUsage
	places         []*place // of the QUIC connections, the oldest first
	tcp            int
	handshakes     *unit.Limiter
	// handshakesOf outlasts a host's connections. Hosts share its places by a hash, so that it cannot grow.
	handshakesOf map[byte]*hostPace
}

type hostPace struct{ most, modest *unit.Limiter }

// NewConnectionRate returns a limit for Listen that admits burst connections at once, with the overdraft.
func NewConnectionRate(perSecond float64, burst int) *unit.Limiter {
	return unit.NewLimiter(perSecond, burst-min(int(perSecond*overdraft.Seconds()), burst/4))
}

// mayShakeHands counts a handshake, unless there have been too many, also for a further limit. The caller holds mu.
func (d *connectionLimit) mayShakeHands(now time.Time, host netip.Prefix, further *unit.Limiter) bool {
	if d.handshakes == nil {
		d.handshakes, d.handshakesOf = NewConnectionRate(maxHandshakes, 2*maxHandshakes), map[byte]*hostPace{}
	}
	place := byte(crc32.ChecksumIEEE(host.Addr().AsSlice()))
	if d.handshakesOf[place] == nil {
		d.handshakesOf[place] = &hostPace{unit.NewLimiter(maxHandshakesPerHost, 2*maxHandshakesPerHost), unit.NewLimiter(1, modestBurst)}
	}
	own := d.handshakesOf[place]
	var credit time.Duration
	if own.modest.Allow(now) {
		credit = overdraft
	}
	takes := func(limit *unit.Limiter) bool {
		_, ok := limit.Reserve(now, 1, credit)
		return ok
	}
	return own.most.Allow(now) && takes(d.handshakes) && takes(further)
}

// hostUsage is one host's connections.
type hostUsage struct {
	limit            *connectionLimit
	connections, tcp int      // guarded by limit.mu
	shares           sync.Map // by method, the slots that the host may hold
}

// place is one QUIC connection's. It is in that connection's context, under placeKey.
type place struct {
	*hostUsage
	host netip.Prefix

	// Guarded by limit.mu.
	conn    Conn // nil until the handshake has ended
	origins bool // it is an origin's, and so gives way to nobody
}

// occupy notes the connection whose handshake has ended, and reports whether the place is still its own.
func (p *place) occupy(conn Conn, origins bool) bool {
	p.limit.mu.Lock()
	defer p.limit.mu.Unlock()
	p.conn, p.origins = conn, origins
	return slices.Contains(p.limit.places, p)
}

type placeKey struct{}

func (v *hostUsage) share(method byte, slots int) chan struct{} {
	share, _ := v.shares.LoadOrStore(method, make(chan struct{}, slots))
	return share.(chan struct{})
}

// flag is crowdedFlag once a quarter of the connections allowed to all hosts, or
// to this one, are in use. The caller then closes its own as soon as it is idle.
func (v *hostUsage) flag() byte {
	v.limit.mu.Lock()
	defer v.limit.mu.Unlock()
	if len(v.limit.places) > maxInbound/4 || v.connections > maxInboundPerHost/4 {
		return crowdedFlag
	}
	return 0
}

func (d *connectionLimit) admit(ctx context.Context, from netip.AddrPort) (context.Context, error) {
	host, _ := placement.Network(from.Addr())
	d.mu.Lock()
	defer d.mu.Unlock()
	v := d.hosts[host]
	if v == nil {
		v = &hostUsage{limit: d}
	}
	taken, yielding := len(d.places), d.yieldingTo(v)
	if yielding != nil {
		taken--
	}
	if !quicPlaces.Admits(taken, v.connections) || !d.mayShakeHands(task.Now(ctx), host, d.newConnections) {
		return nil, ErrBusy
	}
	if yielding != nil {
		if d.free(yielding); yielding.conn != nil {
			task.Go(ctx, yielding.conn.Close)
		}
	}
	p := &place{hostUsage: v, host: host}
	d.hosts[host], d.places, v.connections = v, append(d.places, p), v.connections+1
	task.AfterFunc(ctx, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.free(p)
	})
	return context.WithValue(ctx, placeKey{}, p), nil
}

// yieldingTo returns the place that a host may take over if all are in use, or nil. It is the newest of the host with the most,
// if that would still have as many as the newcomer. So a host never loses its last. The caller holds mu.
func (d *connectionLimit) yieldingTo(newcomer *hostUsage) (yielding *place) {
	if len(d.places) < maxInbound {
		return nil
	}
	most := newcomer.connections + 2
	for _, p := range d.places {
		if p.connections >= most && !p.origins {
			yielding, most = p, p.connections
		}
	}
	return yielding
}

// free ends a place, unless that has been done. The caller holds mu.
func (d *connectionLimit) free(p *place) {
	i := slices.Index(d.places, p)
	if i < 0 {
		return
	}
	if d.places, p.connections = slices.Delete(d.places, i, i+1), p.connections-1; p.connections == 0 {
		delete(d.hosts, p.host)
	}
}

// admitTCP counts a TCP connection until leave is called. It returns nil if there is no room, or the host has no QUIC connection.
func (d *connectionLimit) admitTCP(ctx context.Context, from netip.AddrPort) (_ *hostUsage, leave func()) {
	host, _ := placement.Network(from.Addr())
	d.mu.Lock()
	defer d.mu.Unlock()
	v := d.hosts[host]
	if v == nil || !tcpPlaces.Admits(d.tcp, v.tcp) || !d.mayShakeHands(task.Now(ctx), host, nil) {
		return nil, nil
	}
	d.tcp, v.tcp = d.tcp+1, v.tcp+1
	return v, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.tcp, v.tcp = d.tcp-1, v.tcp-1
	}
}
