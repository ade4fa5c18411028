package wire

import (
	"net/netip"
	"testing"
)

func TestAPeerCannotSteerAnotherIntoItsHome(t *testing.T) {
	const public, private, loopback = "198.51.100.1", "192.168.1.1", "127.0.0.1"
	for target, allowedFrom := range map[string][3]bool{
		"203.0.113.9:7000":      {true, true, true},
		"[2001:db8::1]:7000":    {true, true, true},
		"203.0.113.9:0":         {},
		"10.0.0.1:53":           {false, true, false},
		"100.64.0.1:53":         {false, true, false},
		"192.0.0.2:53":          {false, true, false},
		"198.19.0.1:53":         {false, true, false},
		"240.0.0.1:53":          {false, true, false},
		"[fec0::1]:53":          {false, true, false},
		"[64:ff9b:1::1]:53":     {false, true, false},
		"[100::1]:53":           {},
		"[::10.0.0.1]:53":       {},
		"11.0.0.1:7000":         {true, true, true},
		"[fd00::1]:53":          {false, true, false},
		"[::ffff:10.0.0.1]:53":  {false, true, false},
		"127.0.0.2:53":          {false, false, true},
		"[::1]:53":              {false, false, true},
		"[::ffff:127.0.0.1]:53": {false, false, true},
		"0.0.0.0:53":            {},
		"0.1.2.3:53":            {},
		"169.254.1.1:53":        {},
		"[fe80::1]:53":          {},
		"224.0.0.1:53":          {},
		"255.255.255.255:53":    {},
	} {
		for i, origin := range []string{public, private, loopback} {
			if got := ScopeOf(netip.MustParseAddr(origin)).Allows(netip.MustParseAddrPort(target)); got != allowedFrom[i] {
				t.Errorf("with the origin at %s, %s is allowed: %v", origin, target, got)
			}
		}
	}
}

func TestTheShortcutToAScopeAgreesWithTheRanges(t *testing.T) {
	var addrs []netip.Addr
	for i := range 1 << 16 {
		addrs = append(addrs, netip.AddrFrom4([4]byte{byte(i >> 8), byte(i), 0, 1}))
	}
	for _, special := range specialPurpose {
		addrs = append(addrs, special.Addr())
	}
	for _, a := range addrs {
		if ScopeOf(a) != scopeByRanges(a) {
			t.Fatalf("%v has the scope %v, and by the ranges %v", a, ScopeOf(a), scopeByRanges(a))
		}
	}
}
