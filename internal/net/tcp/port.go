// Package tcp carries datagrams over TCP, for viewers whose network blocks UDP. A program listens on the TCP
// port with its UDP port's number. Each datagram has its length in front, as in RFC 4571, so the same port
// serves other programs and the ICE-TCP of browsers. One lost packet holds up all that follow it, so
// a viewer on TCP never relays.
package tcp

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

const (
	// maxConns is enough if the networks of two in five of a full relay's children block UDP.
	maxConns = 8192
	// maxHostConns lets a whole school in.
	maxHostConns = 256
	// acceptPause is the wait after a failure to accept, which is usually a shortage of file descriptors.
	acceptPause = 100 * time.Millisecond
)

// A viewer needs one connection, and a second while it replaces that.
var places = unit.Places{Total: maxConns, PerHost: maxHostConns, Reserved: maxConns / 4, Few: 2}

// Port is a datagram.Port that sends over a TCP connection where a path has one, and otherwise over UDP.
type Port struct {
	datagram.Outbox
	// TLS, if it is set before Serve, takes over each accepted connection that begins with a TLS handshake.
	TLS func(net.Conn)
	// OnLAN may be replaced before Serve. Datagrams to and from such a host always go over UDP, and say nothing about the line.
	OnLAN func(netip.Addr) bool

	traffic  atomic.Int64
	udp      datagram.Port
	addr     netip.AddrPort
	fallback *fallback // nil if the port never dials

	handle    func([]datagram.Datagram)
	ctx       context.Context
	stop      context.CancelFunc
	running   sync.WaitGroup
	serving   atomic.Bool
	listening atomic.Bool
	count     atomic.Int32 // lets a port that has no connections skip the lock

	mu    sync.RWMutex
	conns map[netip.AddrPort]*conn
	hosts map[netip.Prefix]int
}

// New wraps a UDP port, and listens on addr unless that is zero. If dials is set, the port turns to TCP when UDP brings no answers.
func New(udp datagram.Port, addr netip.AddrPort, dials bool) *Port {
	p := &Port{udp: udp, addr: addr, conns: map[netip.AddrPort]*conn{}, hosts: map[netip.Prefix]int{}}
	p.Outbox = &outbox{port: p, udp: udp}
	p.OnLAN = func(netip.Addr) bool { return false }
	p.ctx, p.stop = context.WithCancel(context.Background())
	if dials {
		p.fallback = new(fallback)
	}
	return p
}

// Listening reports whether others can connect. They cannot if another program has the TCP port.
func (p *Port) Listening() bool { return p.listening.Load() }

// Traffic counts the bytes that have come and gone over TCP, without its headers.
func (p *Port) Traffic() int64 { return p.traffic.Load() }

// Serve implements datagram.Port. It closes every connection before it returns.
func (p *Port) Serve(handle func([]datagram.Datagram)) error {
	p.handle = handle
	p.serving.Store(true)
	if p.addr.IsValid() {
		p.listen()
	}
	err := p.udp.Serve(func(batch []datagram.Datagram) {
		onLAN := func(d datagram.Datagram) bool { return p.OnLAN(d.Remote.Addr()) }
		if p.fallback != nil && p.fallback.avoidsUDP() {
			batch = slices.DeleteFunc(batch, func(d datagram.Datagram) bool { return !onLAN(d) })
		}
		if p.fallback != nil && p.fallback.heardUDP(batch, onLAN) {
			p.closeDialled()
		}
		for i := range batch {
			batch[i].OverUDP = true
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

func (p *Port) listen() {
	if listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(p.addr)); err == nil {
		p.listening.Store(true)
		context.AfterFunc(p.ctx, func() { listener.Close() })
		p.running.Go(func() { p.accept(listener) })
	}
}

func (p *Port) accept(listener *net.TCPListener) {
	for {
		socket, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptPause)
			continue
		}
		remote := socket.RemoteAddr().(*net.TCPAddr).AddrPort()
		if p.start(netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port()), socket) == nil {
			socket.Close()
		}
	}
}

// start runs a connection, which it dials if socket is nil. It returns nil if there is no room.
func (p *Port) start(remote netip.AddrPort, socket net.Conn) *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	host := wire.HostOf(remote.Addr())
	if p.ctx.Err() != nil || p.conns[remote] != nil || !places.Admits(len(p.conns), p.hosts[host]) {
		return nil
	}
	c := newConn(p.ctx, remote, socket == nil)
	c.traffic = &p.traffic
	p.conns[remote] = c
	p.hosts[host]++
	p.count.Add(1)
	p.running.Go(func() {
		other := c.run(socket, p.TLS != nil, func(batch []datagram.Datagram) {
			if c.dialled {
				p.fallback.heardTCP()
			}
			p.handle(batch)
		})
		if p.forget(remote); other != nil {
			p.TLS(other)
		}
	})
	return c
}

func (p *Port) forget(remote netip.AddrPort) {
	p.mu.Lock()
	defer p.mu.Unlock()
	host := wire.HostOf(remote.Addr())
	delete(p.conns, remote)
	if p.hosts[host]--; p.hosts[host] == 0 {
		delete(p.hosts, host)
	}
	p.count.Add(-1)
}

// at returns the connection that a path leads into, or nil.
func (p *Port) at(path datagram.Path) *conn {
	if p.count.Load() == 0 {
		return nil
	}
	p.mu.RLock()
	defer p.mu.RUnlock()
	if c := p.conns[path.Remote]; c != nil && (c.dialled || !path.OverUDP) {
		return c
	}
	return nil
}

// Write implements datagram.Port.
func (p *Port) Write(path datagram.Path, data []byte) {
	if c := p.at(path); c != nil {
		c.put(data)
		c.flush()
	} else {
		p.udp.Write(path, data)
	}
}
