package nat

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

const start = unit.Instant(time.Hour)

var (
	origin4, origin6 = netip.MustParseAddr("11.0.0.2"), netip.MustParseAddr("2001:db8::2")
	home4, home6     = netip.MustParseAddrPort("11.0.0.1:7400"), netip.MustParseAddrPort("[2001:db8:1::1]:7400")
)

func TestAnAnswerInOneFamilyLeavesTheOtherAlone(t *testing.T) {
	r := New(identity.ID{}, wire.Cone)
	r.SeenByOrigin(start, home4, origin4)
	for range 2 {
		r.SeenByOrigin(start, home6, origin6)
		if self := r.Self(); !Compatible(&self, &typical[wire.OpenIPv4]) || !Compatible(&self, &typical[wire.OverIPv6]) {
			t.Fatalf("the peer is at %v and %v", self.Way, self.Other)
		}
		r.SeenByOrigin(start, home4, origin4)
	}
}

func TestANewPortIsNotASymmetricNAT(t *testing.T) {
	at := func(port uint16) netip.AddrPort { return netip.AddrPortFrom(home4.Addr(), port) }
	for want, originSees := range map[wire.Reach]uint16{wire.Cone: 40000, wire.Symmetric: 40001} {
		r, later := New(identity.ID{}, wire.Cone), start.Add(time.Minute)
		r.SeenByOrigin(start, home4, origin4)
		r.SeenByPeer(later, at(40000), false)
		if doubted, _ := r.Doubted(); !doubted {
			t.Error("it does not ask the origin again")
		}
		r.SeenByOrigin(later, at(originSees), origin4)
		if doubted, _ := r.Doubted(); doubted || r.Self().Reach != want {
			t.Errorf("seen by the origin at port %d, its reach is %v, and doubted is %v", originSees, r.Self().Reach, doubted)
		}
	}
}

func TestAPortThatWasForwardedByHandIsTested(t *testing.T) {
	r, now, random := New(identity.ID{}, wire.Cone), start, rand.New(rand.NewPCG(1, 2))
	r.Traits = func() Traits { return Traits{Port: home4.Port()} }
	r.SeenByOrigin(now, netip.AddrPortFrom(home4.Addr(), 51000), origin4)
	for range 2 {
		if now = now.Add(time.Minute); !r.Open() {
			if check := r.DueTest(now, random); check.Addr == home4 {
				r.TestArrived(now, netip.MustParseAddr("11.0.0.3"), check.Nonce, false)
			}
		}
	}
	if !r.Open() || r.Self().Addr != home4 {
		t.Errorf("the peer is at %v, and open is %v", r.Self().Addr, r.Open())
	}
}
