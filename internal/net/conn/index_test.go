package conn

import (
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

func TestAServerFindsEachOfItsManyConnections(t *testing.T) {
	table := untested()
	table.Uplink.Declare(100_000 * unit.Mbps)
	id := func(i int) identity.ID { return identity.ID{Name: identity.Name(2 + i)} }
	dial := func(i int) *Conn {
		table.Receive(start, &wire.Packet{Addr: host(i / 3), Peer: id(i), Remote: wire.ConnID(1 + i), Msg: &wire.Dial{}})
		c := table.FindFrom(id(i), func(*Conn) bool { return true })
		if c == nil || table.Receive(start, &wire.Packet{Local: c.Name(), Msg: &wire.Pulse{}}) != c {
			t.Fatalf("dial %d was not taken", i)
		}
		return c
	}
	conns := make([]*Conn, tuning.MaxSlots)
	for i := range conns {
		conns[i] = dial(i)
	}
	for i := 0; i < len(conns); i += 2 {
		table.Drop(start, conns[i])
		dial(i + 1) // a repeat
	}
	for i, c := range conns {
		kept := i%2 == 1
		if table.Introduces(host(0), &wire.Introduce{Target: id(i)}) != kept || (table.Named(c.Name()) == c) != kept {
			t.Fatalf("connection %d is found: %v", i, !kept)
		}
	}
	left := 0
	for range table.All() {
		left++
	}
	if left != len(conns)/2 {
		t.Errorf("%d connections are left of %d", left, len(conns))
	}
}
