package rpc

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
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
