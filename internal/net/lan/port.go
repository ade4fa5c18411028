// Package lan gives a program its paths to other screens on its local network. Each path is known to the
// tree by a wire.IndoorAddr, and only this package knows the private address behind that.
//
// The tree carries a card each way (see package card). A browser then connects to the program's name, and shows
// the card's token in its ICE check. Two programs look up each other's names, and show the tokens in a greeting.
// Either way the path opens only if the token comes from one of the program's own subnets.
package lan

import (
	"context"
	"crypto/rand"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/net/card"
	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

// Config is what a Port needs.
type Config struct {
	// Port carries everything.
	Port datagram.Port
	// Addr is where its socket is bound.
	Addr netip.AddrPort
	// Browser returns the path of the open WebRTC connection that was made with a token.
	Browser func(token string) (datagram.Path, bool)
	// Join makes the program answer to a name on the networks that a bound address is in. It is called only while a path is opening.
	Join func(bound netip.Addr, name string) Network
}

// Port is a datagram.Port that also reaches the addresses which stand for paths indoors. It has the methods of conn.LAN.
type Port struct {
	datagram.Outbox
	cfg     Config
	name    card.Name
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	shared  sharedNetwork
	// subnets is nil until the first path is tried, which lets a program without neighbours skip the lock.
	subnets atomic.Pointer[[]netip.Prefix]

	mu      sync.Mutex               // guards the next three, and every path
	paths   map[netip.AddrPort]*path // by the address that stands for each
	sources map[netip.AddrPort]*path // by the addresses on the LAN that have shown its token
	gate    card.Gate
}

// New returns a port that does nothing on the LAN until it is asked for a path.
func New(cfg Config) *Port {
	p := &Port{cfg: cfg, paths: map[netip.AddrPort]*path{}, sources: map[netip.AddrPort]*path{}}
	p.ctx, p.stop = context.WithCancel(context.Background())
	p.Outbox = &outbox{Outbox: cfg.Port, port: p}
	rand.Read(p.name[:])
	return p
}

// OnLAN reports whether a host is in one of the subnets in which the program has looked for neighbours.
func (p *Port) OnLAN(host netip.Addr) bool {
	subnets := p.subnets.Load()
	return subnets != nil && slices.ContainsFunc(*subnets, func(s netip.Prefix) bool { return s.Contains(host) })
}

// Serve implements datagram.Port.
func (p *Port) Serve(handle func([]datagram.Datagram)) error {
	err := p.cfg.Port.Serve(func(batch []datagram.Datagram) {
		// The internet should discard what claims to be from a path indoors, but need not.
		batch = slices.DeleteFunc(batch, func(d datagram.Datagram) bool { return wire.IsIndoors(d.Remote) })
		if p.subnets.Load() != nil {
			batch = p.translate(batch)
		}
		if len(batch) > 0 {
			handle(batch)
		}
	})
	p.mu.Lock()
	p.stop()
	p.mu.Unlock()
	p.running.Wait()
	return err
}

// translate takes the greetings out of a batch, and gives what has come over a path that path's address.
func (p *Port) translate(batch []datagram.Datagram) []datagram.Datagram {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, kept := time.Now(), batch[:0]
	for _, d := range batch {
		if d.Data[0] == greetingByte {
			p.onGreeting(now, d)
			continue
		}
		if p.sources[d.Remote] == nil && p.OnLAN(d.Remote.Addr()) {
			p.findBrowsers(now)
		}
		if way := p.sources[d.Remote]; way != nil && d.OverUDP {
			way.Heard, way.unanswered = now, time.Time{}
			d.Path = datagram.Path{Remote: way.alias, OverUDP: true}
		}
		kept = append(kept, d)
	}
	return kept
}

// route returns where a datagram really goes, or false if it is for a path that is not open.
func (p *Port) route(to datagram.Path) (datagram.Path, bool) {
	if !wire.IsIndoors(to.Remote) {
		return to, true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	way := p.paths[to.Remote]
	if way == nil || !way.open() {
		return to, false
	}
	if way.unanswered.IsZero() {
		way.unanswered = time.Now()
	}
	return way.ends[0], true
}

// outbox gives the one below it each datagram's real address.
type outbox struct {
	datagram.Outbox
	port *Port
	lost [wire.WideDatagram]byte
}

// NewOutbox implements datagram.Port.
func (p *Port) NewOutbox() datagram.Outbox { return &outbox{Outbox: p.cfg.Port.NewOutbox(), port: p} }

// Queue implements datagram.Outbox.
func (o *outbox) Queue(to datagram.Path, size int) []byte {
	to, ok := o.port.route(to)
	if !ok {
		return o.lost[:size]
	}
	return o.Outbox.Queue(to, size)
}

// Write implements datagram.Port.
func (p *Port) Write(to datagram.Path, data []byte) {
	to, ok := p.route(to)
	if ok {
		p.cfg.Port.Write(to, data)
	}
}
