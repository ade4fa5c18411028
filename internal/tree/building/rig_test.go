package building

import (
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

const start = unit.Instant(time.Hour)

var server = netip.MustParseAddrPort("198.51.100.1:7000")

func id(n int) identity.ID { return identity.ID{Name: identity.Name(n)} }

// outbox is a conn.Network that keeps what is sent.
type outbox []wire.Packet

func (o *outbox) Send(p *wire.Packet) { *o = append(*o, *p) }
func (*outbox) Forget(wire.ConnID)    {}

func (o *outbox) take() (sent []wire.Packet) {
	sent, *o = *o, nil
	return sent
}

func newNode(self identity.ID, out *outbox) *local.Node {
	n := &local.Node{ID: self, Tuning: &tuning.Default, Uplink: new(lane.Uplink)}
	n.Conns = conn.Table{Config: conn.Config{Network: out, Uplink: n.Uplink}, NAT: nat.New(self, wire.Cone), Origins: []netip.AddrPort{server}}
	return n
}
