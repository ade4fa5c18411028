package upstream

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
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

// void is a network in which nobody answers.
type void struct{}

func (void) Send(*wire.Packet)  {}
func (void) Forget(wire.ConnID) {}

func searchInNeed(now unit.Instant) *finder {
	n := &local.Node{ID: identity.ID{Name: 1000}, Tuning: &tuning.Default, Uplink: new(lane.Uplink), Rand: rand.New(rand.NewPCG(1, 1))}
	n.Conns = conn.Table{Config: conn.Config{Network: void{}, Rand: n.Rand, Uplink: n.Uplink}, NAT: nat.New(n.ID, wire.Open)}
	u := &Upstream{node: n}
	u.finder.u, u.asker.u = u, u
	u.finder.begin(now, wire.Need)
	return &u.finder
}

func candidate(name byte, features wire.Features) wire.Offer {
	o := openAt(netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, 0, 0, name}), 7000))
	o.ID, o.Features = identity.ID{Name: identity.Name(name)}, features
	return o
}

func (s *search) dialled() (names []identity.Name) {
	for _, a := range s.attempts {
		names = append(names, a.link.Peer.ID.Name)
	}
	return names
}

func TestAPeerThatIsNamedTwiceIsDialledOnce(t *testing.T) {
	now := unit.Instant(time.Hour)
	f := searchInNeed(now)
	f.takeOffers([]wire.Offer{candidate(1, 0), candidate(2, 0)})
	f.takeOffers([]wire.Offer{candidate(2, 0)})
	f.dialMore(now)
	if got := f.dialled(); !slices.Equal(got, []identity.Name{2, 1}) {
		t.Errorf("it dialled %v", got)
	}
}

func TestDialsToBrowsersKeepNoViewerInNeedFromAProgram(t *testing.T) {
	const program = 99
	now := unit.Instant(time.Hour)
	f := searchInNeed(now)
	for name := range byte(maxAttempts + 2) {
		f.queue = append(f.queue, candidate(name+1, wire.Browser))
	}
	f.queue = append(f.queue, candidate(program, 0))
	f.dialMore(now)
	if got := f.dialled(); !slices.Contains(got, program) {
		t.Errorf("it dialled only %v", got)
	}
}

func TestAPeerWhoseAnswerWasHeldUpIsDialledAfresh(t *testing.T) {
	for took, afresh := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true} {
		now := unit.Instant(time.Hour)
		f := searchInNeed(now)
		f.u.line.u, f.u.node.Conns.Closed = f.u, func(_ unit.Instant, c *conn.Conn) { f.forget(c.Role.(*link)) }
		f.consider(candidate(1, 0))
		f.dialMore(now)
		first := f.attempts[0].link
		now = now.Add(took)
		f.u.node.Conns.Receive(now, &wire.Packet{Local: first.Name(), Remote: 1, Peer: first.Peer.ID, Msg: &wire.Accept{}})
		f.retryDue(now)
		f.dialMore(now)
		if len(f.attempts) != 1 || f.attempts[0].link.Dialling() != afresh {
			t.Errorf("after an answer that took %v, want a fresh dial: %v", took, afresh)
		}
	}
}
