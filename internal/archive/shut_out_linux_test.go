package archive_test

import (
	"context"
	"net"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/station"
)

// strangerLog does for a test's keeper what the program's socket does: it notes whom it has written to, and who else has got through.
type strangerLog struct {
	net.PacketConn
	written, heard sync.Map
}

func ipOf(addr net.Addr) netip.Addr { return addr.(*net.UDPAddr).AddrPort().Addr().Unmap() }

func (l *strangerLog) WriteTo(p []byte, to net.Addr) (int, error) {
	l.written.Store(ipOf(to), true)
	return l.PacketConn.WriteTo(p, to)
}

func (l *strangerLog) ReadFrom(p []byte) (int, net.Addr, error) {
	n, from, err := l.PacketConn.ReadFrom(p)
	if err == nil && !l.wroteTo(ipOf(from)) {
		l.heard.Store(ipOf(from), true)
	}
	return n, from, err
}

func (l *strangerLog) wroteTo(addr netip.Addr) bool {
	_, written := l.written.Load(addr)
	return written
}

func (l *strangerLog) take() (heard []netip.Addr) {
	for addr := range l.heard.Range {
		l.heard.Delete(addr)
		heard = append(heard, addr.(netip.Addr))
	}
	return heard
}

// addKeeperAt adds one at a loopback address of its own, behind a firewall if that is not nil.
func (s *swarm) addKeeperAt(lastByte byte, firewall func(net.PacketConn) net.PacketConn) *host {
	return s.addKeeper(func(h *host) {
		log := new(strangerLog)
		h.addr.IP, h.cfg.Strangers, h.cfg.WroteTo = net.IPv4(127, 0, 0, lastByte), log.take, log.wroteTo
		h.wrap = func(c net.PacketConn) net.PacketConn {
			if log.PacketConn = c; firewall != nil {
				log.PacketConn = firewall(c)
			}
			return log
		}
	})
}

// addFromAfar adds a file from an address that no keeper has written to, and returns the job's last event.
func (s *swarm) addFromAfar(ctx context.Context) (done station.AddEvent, err error) {
	a := s.authority()
	caller, err := archive.Dial(ctx, a.Link, a.Key, "127.0.0.99:0")
	must(s.t, err)
	defer caller.Close()
	depositor := a.Depositor(caller.Remote)
	depositor.Pause = tick / 3
	job := station.AddJob{Telescope: a.Telescope, Paths: []string{frames(s.t, map[string][]byte{"frame.fits": noise(1000)})}, Receipt: filepath.Join(s.t.TempDir(), "receipt")}
	err = station.Add(ctx, job, a.Link, depositor, func(e station.AddEvent) { done = e })
	return done, err
}

// withUntestedFirewall has two open keepers, and a third behind the firewall that firewall returns.
func withUntestedFirewall(t *testing.T, firewall func(net.PacketConn) net.PacketConn) (s *swarm, third *host) {
	s = newSwarm(t, 0)
	s.addKeeperAt(2, nil)
	s.addKeeperAt(3, nil)
	s.awaitKeepers(2)
	third = s.addKeeperAt(4, firewall)
	s.awaitKeepers(3)
	s.await("all three count", func() bool { return s.origin.origin.Status().Origin.Takers.Hosts == 3 })
	return s, third
}

func filterByAddress(c net.PacketConn) net.PacketConn { return &addressFilter{PacketConn: c} }

func TestAKeeperThatAStationCouldNotReachUnaidedIsNoneOfTheThreeHosts(t *testing.T) {
	s, filtered := withUntestedFirewall(t, filterByAddress)
	var done station.AddEvent
	ended := make(chan error, 1)
	go func() {
		var err error
		done, err = s.addFromAfar(t.Context())
		ended <- err
	}()
	s.await("the origin knows of the firewall", func() bool { return len(ended) > 0 || s.origin.origin.Status().Origin.Takers.Hosts == 2 })
	if len(ended) > 0 || !filtered.peer.Status().Keeper.Filtered {
		t.Fatalf("add has ended with %v, though strangers can reach only two hosts", <-ended)
	}
	s.addKeeperAt(5, nil)
	if must(t, <-ended); done.Unproven {
		t.Error("the station has reached three hosts unaided, and calls them unproven")
	}
}

// deafTo drops the handshakes of one address until it has written there, as an outage that ends just then would. Knocks get through.
type deafTo struct {
	strangerLog
	addr netip.Addr
}

func (d *deafTo) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		n, from, err := d.PacketConn.ReadFrom(p)
		if err != nil || ipOf(from) != d.addr || d.wroteTo(d.addr) || n == 1 {
			return n, from, err
		}
	}
}

func TestAKeeperThatOnlyLostAStationsFirstPacketsIsProvenByItsKnocks(t *testing.T) {
	s, _ := withUntestedFirewall(t, func(c net.PacketConn) net.PacketConn {
		return &deafTo{strangerLog{PacketConn: c}, netip.MustParseAddr("127.0.0.99")}
	})
	done, err := s.addFromAfar(t.Context())
	if must(t, err); done.Unproven {
		t.Error("the station's knocks have arrived, and the keeper is still unproven")
	}
}

// splitFrom drops all that one address sends, until a while after it has written there.
type splitFrom struct {
	net.PacketConn
	addr  netip.Addr
	heals atomic.Pointer[time.Time]
}

func (s *splitFrom) WriteTo(p []byte, to net.Addr) (int, error) {
	if ipOf(to) == s.addr {
		s.heals.CompareAndSwap(nil, new(time.Now().Add(1500*time.Millisecond)))
	}
	return s.PacketConn.WriteTo(p, to)
}

func (s *splitFrom) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		n, from, err := s.PacketConn.ReadFrom(p)
		if heals := s.heals.Load(); err != nil || ipOf(from) != s.addr || heals != nil && time.Now().After(*heals) {
			return n, from, err
		}
	}
}

func TestASplitThatHealsDuringAStationsDialIsNoFirewall(t *testing.T) {
	s, keeper := withUntestedFirewall(t, func(c net.PacketConn) net.PacketConn {
		return &splitFrom{PacketConn: c, addr: netip.MustParseAddr("127.0.0.99")}
	})
	ended := make(chan error, 1)
	go func() {
		_, err := s.addFromAfar(t.Context())
		ended <- err
	}()
	isFiltered := func() bool { return keeper.peer.Status().Keeper.Filtered }
	s.await("add ends", func() bool { return len(ended) > 0 || isFiltered() })
	if isFiltered() {
		t.Fatal("a sound keeper no longer counts, so nothing can be archived")
	}
	must(t, <-ended)
}

func TestOnlyAStationCanCallAKeeperShut(t *testing.T) {
	s, keeper := withUntestedFirewall(t, nil)
	stranger, err := archive.Dial(t.Context(), s.link, nil, "127.0.0.1:0")
	must(t, err)
	defer stranger.Close()
	if _, err := rpc.ReportShutOut.Call(t.Context(), stranger.Endpoint, rpc.Contact{Addr: keeper.addr.AddrPort()}, nil); err == nil || keeper.peer.Status().Keeper.Filtered {
		t.Errorf("a stranger's word was taken (%v)", err)
	}
}
