package downstream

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
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/ledger"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// picturesSent has the picture of each train of the stream.
type picturesSent []chunk.Picture

func (s *picturesSent) Send(p *wire.Packet) {
	if p.Msg == nil {
		*s = append(*s, p.Picture)
	}
}

func (*picturesSent) Forget(wire.ConnID) {}

// withOneChild returns a node's side of a picture, with one child that lacks the last of the stream.
func withOneChild(now unit.Instant, out *picturesSent, picture chunk.Picture, viewers int, lacks time.Duration) *Downstream {
	n := &local.Node{
		Tuning: &tuning.Default, Limits: &local.ViewerLimits, Store: new(playout.Store), Rate: unit.Mbps,
		Uplink: new(lane.Uplink), Rand: rand.New(rand.NewPCG(1, 2)), Account: new(ledger.Ledger).Open(),
	}
	n.Conns = conn.Table{Config: conn.Config{Network: out, Uplink: n.Uplink, Rand: n.Rand, Picture: picture}, NAT: nat.New(identity.ID{Name: 1}, wire.Open)}
	for i, age := range []time.Duration{lacks, 0} {
		n.Store.Add(&chunk.Slice{SliceHeader: chunk.SliceHeader{Pos: chunk.FirstPos(1) + chunk.Pos(i), Run: 1, Time: now.Add(-age)}, Raw: make([]byte, 100)}, false)
	}
	peer := wire.Contact{ID: identity.ID{Name: 2}, Way: wire.Way{Addr: netip.MustParseAddrPort("203.0.113.2:7000"), Reach: wire.Open}}
	ch := &child{link: &link{Conn: n.Conns.Dial(now, wire.Offer{Contact: peer})}, rank: wire.Rank{Size: uint32(viewers), Slots: 2}}
	ch.link.HeardAt = now
	ch.path.StartAt(now, 0, n.Rate)
	ch.out.Start(now, chunk.FirstPos(1))
	d := new(Downstream)
	d.Init(n, nil)
	n.Account.Grant(now, &ch.lease, ledger.Rank{Claim: ledger.Plain, Size: viewers, Slots: 2}, ledger.InBudget, nil)
	d.Children.add(now, ch)
	d.scheduler.added(now, ch)
	return d
}

func TestABranchOfTheSmallPictureIsServedBeforeTheFullOne(t *testing.T) {
	now := unit.Instant(time.Hour)
	for viewers, want := range map[int]chunk.Picture{1: chunk.Full, 100: chunk.Small} {
		for _, caller := range []chunk.Picture{chunk.Full, chunk.Small} {
			var out picturesSent
			full, small := withOneChild(now, &out, chunk.Full, 1, 4*time.Second), withOneChild(now, &out, chunk.Small, viewers, time.Second/2)
			small.node.Counterpart, full.node.Counterpart = full.node, small.node
			small.Pair(full)
			[...]*Downstream{chunk.Full: full, chunk.Small: small}[caller].scheduler.sendData(now)
			if len(out) == 0 || out[0] != want {
				t.Errorf("with %d viewers of the small picture, the pictures go out as %v", viewers, out)
			}
		}
	}
}
