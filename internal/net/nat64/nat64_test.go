package nat64

import (
	"context"
	"net/netip"
	"testing"
)

// The addresses are the examples of RFC 6052, section 2.4.
func TestEveryLengthOfPrefixIsFoundAndUsed(t *testing.T) {
	peer := netip.MustParseAddrPort("192.0.2.33:7400")
	for prefix, want := range map[string]string{
		"2001:db8::/32": "2001:db8:c000:221::", "2001:db8:100::/40": "2001:db8:1c0:2:21::",
		"2001:db8:122::/48": "2001:db8:122:c000:2:2100::", "2001:db8:122:300::/56": "2001:db8:122:3c0:0:221::",
		"2001:db8:122:344::/64": "2001:db8:122:344:c0:2:2100:0", "64:ff9b::/96": "64:ff9b::c000:221",
	} {
		translator := Translator{LookUp: func(context.Context, string, string) ([]netip.Addr, error) {
			return []netip.Addr{embed(netip.MustParsePrefix(prefix), probeAddresses[1])}, nil
		}}
		translator.resting.Store(true)
		if translator.Out(peer) != peer {
			t.Error("an address was changed with no translator known")
		}
		translator.discover()
		if out := translator.Out(peer); out.Addr().String() != want || translator.In(out) != peer {
			t.Errorf("%s: %v, which comes back as %v", prefix, out, translator.In(out))
		}
		for _, own := range []string{"127.0.0.1:1", "192.168.1.2:1", "[2001:db9::1]:1"} {
			if addr := netip.MustParseAddrPort(own); translator.Out(addr) != addr || translator.In(addr) != addr {
				t.Errorf("%s: %s was changed", prefix, own)
			}
		}
	}
}
