package rpc

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go"
	"umbra/internal/base/unit"

	"umbra/internal/net/identity"
	"umbra/lab/memnet"
)

func TestInboundConnectionsAreLimitedUntilTheyClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &connectionLimit{newConnections: nil, hosts: map[netip.Prefix]*hostUsage{}}
		ctx, leave := context.WithCancel(t.Context())
		defer leave()
		admitted := func(host byte) (count int) {
			for port := range uint16(2 * maxInbound) {
				if _, err := d.admit(ctx, netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, host}), port)); err == nil {
					count++
				} else if !errors.Is(err, ErrBusy) {
					t.Fatal(err)
				}
			}
			return count
		}
		if count := admitted(1); count != maxInboundPerHost {
			t.Errorf("one host got %d connections", count)
		}
		for host := range byte(20) {
			admitted(2 + host)
		}
		if len(d.places) != maxInbound {
			t.Errorf("all have %d connections", len(d.places))
		}
		leave()
		synctest.Wait()
		if len(d.places) != 0 || len(d.hosts) != 0 {
			t.Errorf("%d connections of %d hosts are still counted", len(d.places), len(d.hosts))
		}
	})
}

func TestHandshakesAreLimitedThoughEachConnectionClosesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &connectionLimit{hosts: map[netip.Prefix]*hostUsage{}}
		const tries = 1000
		admitted := func(host byte) (count int) {
			from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, host}), 1)
			for range tries {
				ctx, leave := context.WithCancel(t.Context())
				if _, err := d.admit(ctx, from); err == nil {
					count++
				}
				if usage, leaveTCP := d.admitTCP(ctx, from); usage != nil {
					count++
					leaveTCP()
				}
				leave()
				synctest.Wait()
			}
			return count
		}
		first, second := admitted(1), admitted(2)
		if first > 400 || second != first {
			t.Errorf("in one instant a host made %d handshakes, and then another %d", first, second)
		}
		total := first + second
		for host := range byte(10) {
			total += admitted(3 + host)
		}
		if total > 2000 {
			t.Errorf("twelve hosts made %d handshakes", total)
		}
	})
}

func TestTenHostsCannotHoldEveryConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &connectionLimit{hosts: map[netip.Prefix]*hostUsage{}}
		take := func(host byte) (quic, tcp int) {
			from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, host}), 1)
			for range maxInbound {
				if _, err := d.admit(t.Context(), from); err == nil {
					quic++
				}
				if usage, _ := d.admitTCP(t.Context(), from); usage != nil {
					tcp++
				}
			}
			return quic, tcp
		}
		for host := range byte(10) {
			take(host)
		}
		if quic, tcp := take(10); quic < 1+BulkConns || tcp == 0 {
			t.Errorf("another host gets %d connections over QUIC, and %d over TCP", quic, tcp)
		}
	})
}

func TestEighteenHostsCannotHoldEveryConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network memnet.Network
		endpointOn := func(host *memnet.Host, key ed25519.PrivateKey, broadcast identity.Key) *Endpoint {
			transport := &quic.Transport{Conn: host}
			e, err := NewEndpoint(Config{Socket: QUIC{Transport: transport}, Key: key, Broadcast: broadcast})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { e.Close(); transport.Close() })
			return e
		}
		_, originKey, _ := ed25519.GenerateKey(nil)
		_, otherKey, _ := ed25519.GenerateKey(nil)
		broadcast, keeper := identity.KeyOf(originKey), network.Add(0, 0)
		serve, err := endpointOn(keeper, otherKey, broadcast).Listen(NewMux(), nil)
		if err != nil {
			t.Fatal(err)
		}
		var serving sync.WaitGroup
		serving.Go(func() { serve(t.Context()) })
		t.Cleanup(serving.Wait)
		// hold opens up to so many connections from a new host.
		hold := func(key ed25519.PrivateKey, most int) (conns []Conn) {
			e := endpointOn(network.Add(0, 0), key, broadcast)
			for range most {
				conn, err := e.Socket.Dial(t.Context(), e.self, Contact{Addr: keeper.Addr})
				if err != nil {
					break
				}
				conns = append(conns, conn)
			}
			time.Sleep(100 * time.Millisecond)
			return conns
		}
		stillOpen := func(conns []Conn) int {
			return len(slices.DeleteFunc(slices.Clone(conns), func(c Conn) bool { return c.Context().Err() != nil }))
		}
		const origins = 6
		hosts := [][]Conn{hold(originKey, origins)}
		for range 18 {
			hosts = append(hosts, hold(otherKey, maxInbound))
		}
		for len(hosts) <= maxInbound-origins {
			conns := hold(otherKey, 1)
			if len(conns) == 0 {
				t.Fatalf("a host with no connection is refused beside %d others", len(hosts))
			}
			hosts = append(hosts, conns)
		}
		if open := stillOpen(slices.Concat(hosts...)); open != maxInbound || len(hold(otherKey, 1)) > 0 {
			t.Errorf("%d connections are open, or another is let in", open)
		}
		if stillOpen(hosts[0]) != origins || slices.ContainsFunc(hosts, func(conns []Conn) bool { return stillOpen(conns) == 0 }) {
			t.Error("the origin has lost a connection, or a host its last")
		}
	})
}

func TestAFewHostsCannotUseUpTheHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The limits on new connections are none, a keeper's and an origin's.
		for _, c := range []struct {
			greedy byte
			limit  *unit.Limiter
		}{{4, nil}, {6, nil}, {1, NewConnectionRate(100, 200)}, {40, NewConnectionRate(100, 200)}, {2, NewConnectionRate(8, 48)}} {
			d, refused := &connectionLimit{}, 0
			calls := func(host byte) bool {
				return d.mayShakeHands(time.Now(), netip.PrefixFrom(netip.AddrFrom4([4]byte{192, 0, 2, host}), 32), c.limit)
			}
			for ms := range 20_000 {
				time.Sleep(time.Millisecond)
				for host := range c.greedy {
					calls(host)
				}
				if ms%1001 == 0 && !calls(100) { // out of step with the rate at which the others are let in
					refused++
				}
			}
			if refused > 0 {
				t.Errorf("beside %d hosts that call all the time, %d of another's 20 calls are refused", c.greedy, refused)
			}
		}
	})
}
