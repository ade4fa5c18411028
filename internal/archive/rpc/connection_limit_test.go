package rpc

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/unit"
	"umbra/lab/knownbug"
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
		total := admitted(1)
		if total != maxInboundPerHost {
			t.Errorf("one host got %d connections", total)
		}
		for host := range byte(20) {
			total += admitted(2 + host)
		}
		if total != maxInbound {
			t.Errorf("all got %d connections", total)
		}
		leave()
		synctest.Wait()
		if d.total != 0 || len(d.hosts) != 0 {
			t.Errorf("%d connections of %d hosts are still counted", d.total, len(d.hosts))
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

// letsIn reports whether a host may open a connection, which lasts until ctx ends.
func (d *connectionLimit) letsIn(ctx context.Context, host byte) bool {
	_, err := d.admit(ctx, netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, host}), 1))
	return err == nil
}

func TestEighteenHostsCannotHoldEveryConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &connectionLimit{hosts: map[netip.Prefix]*hostUsage{}}
		for host := range byte(18) {
			if !d.letsIn(t.Context(), host) {
				t.Fatalf("%d hosts are enough to hold every connection", host)
			}
			for range maxInbound {
				d.letsIn(t.Context(), host)
			}
		}
		time.Sleep(time.Minute)
		var seen error
		if !d.letsIn(t.Context(), 100) {
			seen = fmt.Errorf("a host with no connection is refused while 18 hold %d", d.total)
		}
		knownbug.Open(t, "Eighteen hosts together can hold all of a keeper's connections, so that honest fetchers wait or fail.", seen)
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
