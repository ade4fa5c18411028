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

func TestAMappingIsBelievedOnlyOnceAStrangerHasUsedIt(t *testing.T) {
	seen, mapped := netip.MustParseAddrPort("11.0.0.1:40000"), netip.MustParseAddrPort("11.0.0.1:7000")
	origin, stranger := netip.MustParseAddr("11.0.0.2"), netip.MustParseAddr("11.0.0.3")
	for _, routerAnswersFirst := range []bool{false, true} {
		now, random := unit.Instant(time.Hour), rand.New(rand.NewPCG(1, 2))
		r := New(identity.ID{}, wire.Cone)
		expect := func(when string, addr netip.AddrPort, open bool) {
			t.Helper()
			if r.Self().Addr != addr || r.Open() != open {
				t.Fatalf("%s: the peer is at %v, and open is %v", when, r.Self().Addr, r.Open())
			}
		}
		if routerAnswersFirst {
			r.Mapped(now, mapped)
		}
		r.SeenByOrigin(now, seen, origin)
		if !routerAnswersFirst {
			r.Mapped(now, mapped)
		}
		expect("before any test", seen, false)
		check := r.DueTest(now, random)
		if check == nil || check.Addr != mapped {
			t.Fatalf("the test is %v", check)
		}
		r.TestArrived(now, origin, check.Nonce, false)
		expect("after a datagram from a host that it has sent to", seen, false)
		r.TestArrived(now, stranger, check.Nonce, false)
		expect("after a stranger's datagram", mapped, true)

		r.Mapped(now, netip.MustParseAddrPort("11.0.0.1:7001"))
		r.DueTest(now, random)
		r.TestArrived(now, stranger, check.Nonce, false)
		expect("after a new mapping and a late datagram through the old one", seen, false)

		// A mapping that does not work must not hide a port that is open anyway.
		now = now.Add(time.Minute)
		r.TestArrived(now, stranger, r.DueTest(now, random).Nonce, false)
		expect("after a stranger's datagram to the unmapped port", seen, true)
		r.Mapped(now, netip.AddrPort{})
		expect("after the loss of a mapping that was not in use", seen, true)
	}
}
