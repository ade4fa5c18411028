package upstream

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/ledger"
	"umbra/internal/tree/local"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tree/upstream/search"
	"umbra/internal/tuning"
)

// sent is a conn.Network that keeps what it is given.
type sent []wire.Packet

func (s *sent) Send(p *wire.Packet) { *s = append(*s, *p) }
func (*sent) Forget(wire.ConnID)    {}

var originAddr = netip.MustParseAddrPort("203.0.113.1:7000")

func newJoiner(now unit.Instant, out *sent) *Upstream {
	u, player, self := new(Upstream), new(playout.Player), identity.ID{Name: 2}
	n := &local.Node{
		ID: self, Tuning: &tuning.Default, Limits: &local.LeafLimits, Store: &player.Store,
		Uplink: new(lane.Uplink), Rand: rand.New(rand.NewPCG(1, 2)), Account: new(ledger.Ledger).Open(),
	}
	n.Conns = conn.Table{Config: conn.Config{Network: out, Uplink: n.Uplink, Rand: n.Rand, Closed: u.Closed}, NAT: nat.New(self, wire.Cone), Origins: []netip.AddrPort{originAddr}}
	u.Init(now, n, new(downstream.Downstream), player, nil, nil, true)
	u.Enter(nil)
	return u
}

func TestAConnectionThatWaitsForItsTurnStaysOpen(t *testing.T) {
	var out sent
	now := unit.Instant(time.Hour)
	u := newJoiner(now, &out)
	u.indoors.Pause = true // so the search may dial, and not yet ask
	relay := search.OpenAt(netip.MustParseAddrPort("203.0.113.3:7000"))
	relay.ID.Name = 3
	u.finder.Consider(relay)
	u.finder.Proceed(now)
	l := u.finder.Attempts[0].Link
	u.node.Conns.Receive(now, &wire.Packet{Local: l.Name(), Peer: relay.ID, Msg: new(wire.Accept)})
	for range 40 {
		now = now.Add(tuning.QuickRound)
		if u.finder.Proceed(now); now.Sub(l.SentAt) >= tuning.UnprovenTimeout {
			t.Fatal("the other end has forgotten the connection")
		}
	}
}

func TestATakeoverGivesAJoinerNoPlacesWithoutPermits(t *testing.T) {
	now := unit.Instant(time.Hour)
	u := newJoiner(now, new(sent))
	u.parent.Trouble = parent.Silent // it has had a parent, and lost that before it played
	u.Rejoin(now, identity.ID{Name: 1}, originAddr)
	if !u.wantsPlace(now) {
		t.Errorf("it has left the waitlist to try %v", u.finder.Queue)
	}
}
