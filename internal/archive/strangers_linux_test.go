package archive_test

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"umbra/internal/archive"
	"umbra/internal/archive/rpc"
)

// routerMemory is well under the time that a keeper allows for.
const routerMemory = 60 * tick

// addressFilter drops what comes from an address that it has not written to lately, and lets in every port of the others.
type addressFilter struct {
	net.PacketConn
	written sync.Map
}

func (f *addressFilter) WriteTo(p []byte, to net.Addr) (int, error) {
	f.written.Store(to.(*net.UDPAddr).IP.String(), time.Now())
	return f.PacketConn.WriteTo(p, to)
}

func (f *addressFilter) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		n, from, err := f.PacketConn.ReadFrom(p)
		if err != nil {
			return n, from, err
		}
		if at, known := f.written.Load(from.(*net.UDPAddr).IP.String()); known && time.Since(at.(time.Time)) < routerMemory {
			return n, from, nil
		}
	}
}

// behindFilter is a socket whose new ports are behind an addressFilter.
type behindFilter struct{ rpc.QUIC }

func (s behindFilter) OnNewPort() (rpc.Socket, func(), error) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: s.Transport.Conn.LocalAddr().(*net.UDPAddr).IP})
	if err != nil {
		return nil, nil, err
	}
	transport := &quic.Transport{Conn: &addressFilter{PacketConn: conn}}
	return rpc.QUIC{Transport: transport}, func() { transport.Close(); conn.Close() }, nil
}

// filteredOnce has only its first new port behind a filter, as if one probe had been lost.
type filteredOnce struct {
	rpc.QUIC
	opened *atomic.Int32
}

func (s filteredOnce) OnNewPort() (rpc.Socket, func(), error) {
	if s.opened.Add(1) == 1 {
		return behindFilter{s.QUIC}.OnNewPort()
	}
	return s.QUIC.OnNewPort()
}

func TestOneLostProbeDoesNotMakeAKeeperUnreachable(t *testing.T) {
	s, opened := newSwarm(t, 0), new(atomic.Int32)
	s.addKeeper(func(h *host) { h.addr.IP = net.IPv4(127, 0, 0, 2) })
	s.awaitKeepers(1)
	h := s.addKeeper(func(h *host) {
		h.addr.IP, h.cfg.Router = net.IPv4(127, 0, 0, 3), func(q rpc.QUIC) rpc.Socket { return filteredOnce{q, opened} }
	})
	s.await("it has been tested again", func() bool {
		k := h.peer.Status().Keeper
		if k != nil && k.Unreachable {
			t.Fatal("it is taken for unreachable")
		}
		return k != nil && k.Reachable && opened.Load() > 2
	})
}

func TestAKeeperThatStrangersCannotReachIsNoneOfTheThree(t *testing.T) {
	s := newSwarm(t, 0)
	add := func(last byte, adjust func(*host)) *host {
		return s.addKeeper(func(h *host) { h.addr.IP = net.IPv4(127, 0, 0, last); adjust(h) })
	}
	add(2, func(*host) {})
	add(3, func(*host) {})
	s.awaitKeepers(2)
	home := func(h *host) { h.cfg.Router = func(q rpc.QUIC) rpc.Socket { return behindFilter{q} } }
	hidden := add(4, func(h *host) {
		home(h)
		h.wrap = func(c net.PacketConn) net.PacketConn { return &addressFilter{PacketConn: c} }
	})
	s.await("it is found unreachable", func() bool { k := hidden.peer.Status().Keeper; return k != nil && k.Unreachable })

	forwarded := add(5, home)
	s.await("a forwarded port behind such a router is in doubt", func() bool { k := forwarded.peer.Status().Keeper; return k != nil && k.Unreachable })
	s.await("and then counts", func() bool { return forwarded.peer.Status().Keeper.Reachable })
	id, _ := s.addFrame(1000)
	stranger, err := archive.Dial(t.Context(), s.link, nil, "127.0.0.6:0")
	must(t, err)
	defer stranger.Close()
	_, err = rpc.Manifest.Call(t.Context(), stranger.Endpoint, rpc.Contact{Addr: forwarded.addr.AddrPort()}, id)
	if must(t, err); hidden.peer.Status().Keeper.Reachable {
		t.Error("the keeper that strangers cannot reach counts")
	}
}
