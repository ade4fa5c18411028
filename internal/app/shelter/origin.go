// Package shelter runs the two ends of package forward on real sockets: an origin that stays behind its servers, and a server that forwards for it.
package shelter

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"net/netip"
	"sync"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/net/forward"
	"umbra/internal/net/invite"
	"umbra/internal/net/ownaddr"
	"umbra/internal/net/socket"
)

const (
	// A server's name is looked up every lookUpEvery, and every seekEvery while the server does not forward. A look-up gets lookUpTime.
	lookUpEvery, seekEvery, lookUpTime = time.Minute, 2 * time.Second, 3 * time.Second
)

// started is the zero of the package's clock.
var started = time.Now().Add(-time.Hour)

func now() unit.Instant { return unit.Instant(time.Since(started)) }

// OriginConfig is what an Origin needs.
type OriginConfig struct {
	Socket  *socket.Socket
	Servers []invite.Address
	Key     ed25519.PrivateKey // the broadcast's
	Seat    forward.Seat
	Pass    func() forward.Pass
	// Budget gives what each server may pass on.
	Budget func() unit.Rate
	// Others are what Origin.Others gave in the last run.
	Others []netip.Addr
	// Alone is forward.OriginConfig.Alone.
	Alone bool
}

// Origin is safe for concurrent use. It is the socket's Tunnel, the tree's local.Shelter and the archive's rpc.Shelter.
type Origin struct {
	cfg OriginConfig

	mu      sync.Mutex
	end     *forward.Origin
	own     []netip.Addr // this computer's addresses
	payload int          // the bytes of the datagram that is being sent, for which its sender is charged
}

// NewOrigin hides the socket, and looks the servers up. It sends nothing before Run.
func NewOrigin(ctx context.Context, cfg OriginConfig) *Origin {
	o := &Origin{cfg: cfg}
	end := forward.OriginConfig{Key: cfg.Key, Seat: cfg.Seat, Pass: cfg.Pass, Others: cfg.Others, Alone: cfg.Alone, Write: o.write}
	rand.Read(end.Seed[:])
	o.end = forward.NewOrigin(end)
	o.end.Budget = cfg.Budget()
	cfg.Socket.SetTunnel(o, true)
	found := make([][]netip.AddrPort, len(cfg.Servers))
	var lookUps sync.WaitGroup
	for i := range found {
		lookUps.Go(func() { found[i] = o.lookUp(ctx, i) })
	}
	lookUps.Wait()
	for i, addrs := range found { // in order, so that the first gives the aliases
		o.end.SetServer(i, addrs)
	}
	o.noteOwnAddresses()
	return o
}

func (o *Origin) write(to netip.AddrPort, data []byte) {
	o.cfg.Socket.WriteDirectly(socket.Path{Remote: to}, data)
	o.cfg.Socket.Forwarded(0, len(data)-o.payload)
	o.payload = 0
}

func (o *Origin) lookUp(ctx context.Context, server int) []netip.AddrPort {
	ctx, cancel := context.WithTimeout(ctx, lookUpTime)
	defer cancel()
	found, _ := invite.Resolve(ctx, o.cfg.Servers[server:server+1])
	return found
}

// noteOwnAddresses covers the address family that no tunnel uses, in which the servers do not see the origin.
func (o *Origin) noteOwnAddresses() {
	own := []netip.Addr{o.cfg.Socket.Addr().Addr()}
	if own[0].IsUnspecified() {
		own, _ = ownaddr.Best() // with none, the servers' word must do
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.own = own
}

// Run keeps the tunnels open until ctx ends.
func (o *Origin) Run(ctx context.Context) {
	var following sync.WaitGroup
	defer following.Wait()
	for i := range o.cfg.Servers {
		following.Go(func() { o.followName(ctx, i) })
	}
	following.Go(func() {
		for wait.For(ctx, seekEvery) {
			o.noteOwnAddresses()
		}
	})
	following.Go(func() {
		for wait.For(ctx, time.Second) {
			o.checkDoors()
		}
	})
	for wait.For(ctx, o.advance().Sub(now())) {
	}
}

func (o *Origin) advance() unit.Instant {
	budget := o.cfg.Budget()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.end.Budget, o.payload = budget, 0
	return o.end.Advance(now())
}

func (o *Origin) checkDoors() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.payload = 0
	o.end.CheckDoors(now())
}

func (o *Origin) followName(ctx context.Context, server int) {
	for last := time.Now(); wait.For(ctx, seekEvery); {
		if o.servers()[server].Problem == forward.NoProblem && time.Since(last) < lookUpEvery {
			continue
		}
		last = time.Now()
		if found := o.lookUp(ctx, server); len(found) > 0 {
			o.mu.Lock()
			o.end.SetServer(server, found)
			o.mu.Unlock()
		}
	}
}

func (o *Origin) servers() []forward.Status {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.end.Status(now())
}

// Takes implements socket.Tunnel.
func (*Origin) Takes(netip.AddrPort) bool { return true }

// Send implements socket.Tunnel.
func (o *Origin) Send(to netip.AddrPort, data []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.payload = len(data)
	o.end.Send(now(), to, data)
}

// Receive implements socket.Tunnel.
func (o *Origin) Receive(d socket.Datagram) (netip.AddrPort, int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.payload = 0
	from, inner := o.end.Receive(now(), d.Data)
	return from, copy(d.Data, inner)
}

// Budget implements local.Shelter.
func (o *Origin) Budget() unit.Rate {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.end.Budget
}

// Feeds implements local.Shelter.
func (o *Origin) Feeds(peer netip.AddrPort) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.end.Feeds(now(), peer)
}

// Before implements local.Shelter.
func (o *Origin) Before(peer netip.AddrPort) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.end.Before(now(), peer)
}

// Publish implements local.Shelter.
func (o *Origin) Publish(origin netip.AddrPort) netip.AddrPort {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.end.Publish(now(), origin)
}

// Aliases is forward.Origin.Aliases. With a nil o it changes nothing.
func (o *Origin) Aliases(addrs []netip.AddrPort) []netip.AddrPort {
	if o == nil {
		return addrs
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.end.Aliases(addrs)
}

// AddSender is forward.Origin.AddSender, until remove is called. With a nil o it does nothing.
func (o *Origin) AddSender(peer netip.AddrPort) (remove func()) {
	if o == nil {
		return func() {}
	}
	peer = netip.AddrPortFrom(peer.Addr().Unmap(), peer.Port())
	o.mu.Lock()
	defer o.mu.Unlock()
	o.end.AddSender(peer)
	return func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.end.RemoveSender(peer)
	}
}

// Hosts implements rpc.Shelter.
func (o *Origin) Hosts() []netip.Addr {
	o.mu.Lock()
	defer o.mu.Unlock()
	return append(o.end.Hosts(), o.own...)
}

// Others is forward.Origin.Others.
func (o *Origin) Others() []netip.Addr {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.end.Others()
}

// OpenPort implements rpc.Shelter.
func (o *Origin) OpenPort() (to func(netip.AddrPort) netip.AddrPort, release func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	port := o.end.OpenSparePort()
	to = func(peer netip.AddrPort) netip.AddrPort {
		o.mu.Lock()
		defer o.mu.Unlock()
		return port.To(peer)
	}
	return to, func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		port.Close()
	}
}
