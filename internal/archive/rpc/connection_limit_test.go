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
