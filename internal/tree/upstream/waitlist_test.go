package upstream

import (
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/ledger"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

func TestAStrongRelayBehindASymmetricNATGoesFirstInACrowd(t *testing.T) {
	for _, test := range []struct {
		upload   unit.Rate
		audience uint32
		first    bool
	}{{15 * unit.Mbps, 10_000, true}, {5 * unit.Mbps, 10_000, false}, {15 * unit.Mbps, 100, false}} {
		n := &local.Node{Tuning: &tuning.Default, Limits: &local.ViewerLimits, Rate: 2 * unit.Mbps, Uplink: new(lane.Uplink), Account: new(ledger.Ledger).Open()}
		n.Conns.NAT = nat.New(n.ID, wire.Symmetric)
		n.Uplink.Measured(test.upload, false)
		small := &Upstream{node: &local.Node{Position: local.Position{Audience: test.audience}}}
		u := &Upstream{counterpart: small}
		u.Init(1, n, new(downstream.Downstream), new(playout.Player), nil, nil, true)
		u.down.Init(n, nil)
		if u.goesFirst(1) != test.first {
			t.Errorf("with %v among %d, going first is not %v", test.upload, test.audience, test.first)
		}
	}
}
