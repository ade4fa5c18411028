// Package memnet is a UDP network in memory, on which each host has a line of its own. Under
// testing/synctest, real QUIC runs over it for minutes of its own time within a second or two.
package memnet

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/base/unit"
)

const (
	firstPort = 7400
	oneWay    = 10 * time.Millisecond
	// A line drops a packet that would wait for longer than maxQueue.
	maxQueue = 300 * time.Millisecond
)

// Network is ready as its zero value.
type Network struct {
	mu    sync.Mutex
	count byte // of addresses
	hosts map[netip.AddrPort]*Host
}

// Host is a net.PacketConn. It has no deadlines, but a call to SetReadDeadline with a time ends its reading.
type Host struct {
	Addr netip.AddrPort
	// Cut loses all that the host sends and is sent.
	Cut atomic.Bool
	// Received counts the bytes that its line has carried to it.
	Received atomic.Int64

	network  *Network
	down, up line
	inbox    chan packet
	closed   chan struct{}
	stop     func()
}

type packet struct {
	from netip.AddrPort
	data []byte
}

// line is one direction of a host's connection. Network.mu guards it.
type line struct {
	rate unit.Rate // zero has no limit
	free time.Time
}

// carry returns when a packet that enters the line at a time leaves it, unless it is dropped.
func (l *line) carry(bytes int, enters time.Time) (time.Time, bool) {
	if l.rate == 0 {
		return enters, true
	} else if l.free.Sub(enters) > maxQueue {
		return enters, false
	} else if l.free.Before(enters) {
		l.free = enters
	}
	l.free = l.free.Add(l.rate.Time(bytes))
	return l.free, true
}

// Add returns a new host, in a network of its own, with those rates down and up. Zero has no limit.
func (n *Network) Add(down, up unit.Rate) *Host {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.count++
	return n.add(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, n.count - 1, 0, 1}), firstPort), down, up)
}

// NewPort returns another port at the host's address, whose line has no limit.
func (h *Host) NewPort() *Host {
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	return h.network.add(netip.AddrPortFrom(h.Addr.Addr(), firstPort+uint16(len(h.network.hosts))), 0, 0)
}

func (n *Network) add(addr netip.AddrPort, down, up unit.Rate) *Host {
	h := &Host{Addr: addr, network: n, down: line{rate: down}, up: line{rate: up}, inbox: make(chan packet, 4096), closed: make(chan struct{})}
	h.stop = sync.OnceFunc(func() { close(h.closed) })
	if n.hosts == nil {
		n.hosts = map[netip.AddrPort]*Host{}
	}
	n.hosts[addr] = h
	return h
}

func (h *Host) WriteTo(p []byte, addr net.Addr) (int, error) {
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	at := addr.(*net.UDPAddr).AddrPort()
	to := h.network.hosts[netip.AddrPortFrom(at.Addr().Unmap(), at.Port())]
	if to == nil || h.Cut.Load() {
		return len(p), nil
	}
	sent := packet{h.Addr, bytes.Clone(p)}
	if left, ok := h.up.carry(len(p), time.Now()); ok {
		time.AfterFunc(time.Until(left)+oneWay, func() { to.arrive(sent) })
	}
	return len(p), nil
}

func (h *Host) arrive(p packet) {
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	at, ok := h.down.carry(len(p.data), time.Now())
	if !ok || h.Cut.Load() {
		return
	}
	// Under synctest, timers that are due at once crash the race detector when several goroutines set them together.
	if wait := time.Until(at); wait > 0 {
		time.AfterFunc(wait, func() { h.deliver(p) })
	} else {
		h.deliver(p)
	}
}

func (h *Host) deliver(p packet) {
	select {
	case h.inbox <- p:
		h.Received.Add(int64(len(p.data)))
	default:
	}
}

func (h *Host) ReadFrom(buf []byte) (int, net.Addr, error) {
	select {
	case p := <-h.inbox:
		return copy(buf, p.data), net.UDPAddrFromAddrPort(p.from), nil
	case <-h.closed:
		return 0, nil, os.ErrDeadlineExceeded
	}
}

func (h *Host) Close() error        { h.stop(); return nil }
func (h *Host) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(h.Addr) }

func (h *Host) SetReadDeadline(t time.Time) error {
	if !t.IsZero() {
		h.stop()
	}
	return nil
}

func (h *Host) SetDeadline(t time.Time) error    { return h.SetReadDeadline(t) }
func (h *Host) SetWriteDeadline(time.Time) error { return nil }
func (h *Host) SetReadBuffer(int) error          { return nil }
func (h *Host) SetWriteBuffer(int) error         { return nil }
