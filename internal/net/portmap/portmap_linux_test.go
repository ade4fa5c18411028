package portmap

import (
	"context"
	"log/slog"
	"maps"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	ourPort  = 7000
	us       = laptopIP + ":7000"
	patience = 30 * time.Second
)

// mapper is one running keep loop and what it has said.
type mapper struct {
	t       *testing.T
	changes chan netip.AddrPort
	lines   chan string
	stop    func()
}

func (m *mapper) Write(line []byte) (int, error) {
	m.t.Log(string(line))
	m.lines <- string(line)
	return len(line), nil
}

func startMapper(t *testing.T, lease time.Duration) *mapper {
	m := &mapper{t: t, changes: make(chan netip.AddrPort, 100), lines: make(chan string, 10000)}
	log := slog.New(slog.NewTextHandler(m, &slog.HandlerOptions{Level: slog.LevelDebug}))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		quick := timing{lease: lease, check: time.Second, firstRetry: 100 * time.Millisecond, lastRetry: time.Second}
		keep(ctx, log, ourPort, quick, func(a netip.AddrPort) { m.changes <- a })
	})
	m.stop = func() { cancel(); running.Wait() }
	t.Cleanup(m.stop)
	return m
}

func receive[T any](t *testing.T, from <-chan T) T {
	t.Helper()
	select {
	case v := <-from:
		return v
	case <-time.After(patience):
		t.Fatal("the mapper fell silent")
		panic("unreachable")
	}
}

func (m *mapper) expect(want string) {
	m.t.Helper()
	if got := receive(m.t, m.changes).String(); got != want {
		m.t.Fatalf("outside address = %s, want %s", got, want)
	}
}

// expectRefusal waits until all protocols have been tried in vain.
func (m *mapper) expectRefusal() {
	m.t.Helper()
	for !strings.Contains(receive(m.t, m.lines), `"no port mapping" via=UPnP`) {
	}
	m.stop()
	if len(m.changes) > 0 {
		m.t.Errorf("reported %v", <-m.changes)
	}
}

func (r *fakeRouter) expectTable(t *testing.T, want map[uint16]forwarding) {
	t.Helper()
	r.with(func(s *routerState) {
		if !maps.Equal(s.table, want) {
			t.Errorf("the router's table = %v, want %v", s.table, want)
		}
	})
}

// lifeCycle checks making, renewing (seen through a new outside address) and removing.
func lifeCycle(t *testing.T, r *fakeRouter, lease time.Duration) {
	m := startMapper(t, lease)
	m.expect("203.0.113.7:7000")
	r.expectTable(t, map[uint16]forwarding{ourPort: {us, 2}})

	r.with(func(s *routerState) { // the router restarts
		clear(s.table)
		s.outside = netip.MustParseAddr("203.0.113.8")
	})
	m.expect("203.0.113.8:7000")
	r.expectTable(t, map[uint16]forwarding{ourPort: {us, 2}})

	m.stop()
	r.expectTable(t, nil)
}

func TestNATPMPRenewsWithinTheGrantedLease(t *testing.T) {
	inHouse(t, func(t *testing.T, r *fakeRouter) {
		r.with(func(s *routerState) { s.natPMP = true })
		lifeCycle(t, r, time.Hour)
	})
}

func TestUPnPServices(t *testing.T) {
	t.Parallel()
	for _, service := range []string{"WANIPConnection:1", "WANIPConnection:2", "WANPPPConnection:1"} {
		t.Run(service, func(t *testing.T) {
			inHouse(t, func(t *testing.T, r *fakeRouter) {
				r.with(func(s *routerState) { s.uPnP, s.service = true, service })
				lifeCycle(t, r, 2*time.Second)
			})
		})
	}
}

func TestAnotherMachinesPortIsLeftAlone(t *testing.T) {
	inHouse(t, func(t *testing.T, r *fakeRouter) {
		theirs := forwarding{neighbourIP + ":7000", 0}
		r.with(func(s *routerState) { s.uPnP, s.onlyPermanent, s.table[ourPort] = true, true, theirs })
		m := startMapper(t, time.Hour)
		outside := receive(t, m.changes)
		r.expectTable(t, map[uint16]forwarding{ourPort: theirs, outside.Port(): {us, 0}})
		m.stop()
		r.expectTable(t, map[uint16]forwarding{ourPort: theirs})
	})
}

func TestLostMappingIsReportedAndRegained(t *testing.T) {
	inHouse(t, func(t *testing.T, r *fakeRouter) {
		r.with(func(s *routerState) { s.natPMP = true })
		m := startMapper(t, time.Hour)
		m.expect("203.0.113.7:7000")
		r.with(func(s *routerState) { s.natPMP = false })
		m.expect(netip.AddrPort{}.String())
		r.with(func(s *routerState) { s.natPMP = true })
		m.expect("203.0.113.7:7000")
	})
}

func TestNothingIsKeptBehindASecondNAT(t *testing.T) {
	inHouse(t, func(t *testing.T, r *fakeRouter) {
		r.with(func(s *routerState) { s.natPMP, s.uPnP, s.outside = true, true, netip.MustParseAddr("100.64.3.4") })
		startMapper(t, time.Hour).expectRefusal()
		r.expectTable(t, nil)
	})
}

func TestOnlyTheGatewayIsFollowed(t *testing.T) {
	inHouse(t, func(t *testing.T, r *fakeRouter) {
		r.with(func(s *routerState) { s.uPnP, s.location = true, neighbourIP })
		startMapper(t, time.Hour).expectRefusal()
		r.with(func(s *routerState) {
			if s.neighbourVisits > 0 {
				t.Errorf("made %d requests to a device that is not the gateway", s.neighbourVisits)
			}
		})
	})
}

func TestTheRouterIsNotAskedThroughAProxy(t *testing.T) {
	inHouse(t, func(t *testing.T, r *fakeRouter) {
		t.Setenv("http_proxy", "http://127.0.0.1:9") // in the house's own namespace, where nothing listens there
		r.with(func(s *routerState) { s.uPnP, s.service = true, "WANIPConnection:1" })
		lifeCycle(t, r, 2*time.Second)
	})
}
