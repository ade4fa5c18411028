package placement

import (
	"net/netip"
	"strings"
	"testing"
)

// A keeper with only IPv4 and one with only IPv6 may stand in one home, since nothing in their records shows that they are apart.
func TestAHomeWithAKeeperInEachAddressFamilyIsOneHost(t *testing.T) {
	for addresses, want := range map[string]int{
		"11.0.0.1 2a00:1::1 11.0.0.2":                    2,
		"2a00:1::1 11.0.0.1 11.0.0.2 11.0.0.3":           3,
		"11.0.0.1 2a00:1::1 2a00:2::1 2a00:3::1":         3,
		"11.0.0.1 2a00:1::1 11.0.0.2+2a00:2::1":          2,
		"11.0.0.1 2a00:1::1+11.0.0.3 2a00:2::1+11.0.0.2": 3,
		"192.168.0.1 fd00::1 192.168.0.2":                3, // on one network, each computer is a host
		"127.0.0.1 ::1 127.0.0.1":                        3,
	} {
		keepers := crowd(len(strings.Fields(addresses)))
		for i, both := range strings.Fields(addresses) {
			known, other, hasOther := strings.Cut(both, "+")
			if keepers[i].Addr = netip.AddrPortFrom(netip.MustParseAddr(known), 7400); hasOther {
				keepers[i].OtherAddr = netip.AddrPortFrom(netip.MustParseAddr(other), 0)
			}
		}
		present := Policy{Absent: 1, Copies: FileCopies}.Judge(keepers).Present
		if hosts := len(Apart(keepers)); hosts != want || present != want {
			t.Errorf("%s are %d hosts, and %d for repair, and not %d", addresses, hosts, present, want)
		}
		if most := len(Distinct(keepers)); most != len(keepers) {
			t.Errorf("%s are at most %d hosts", addresses, most)
		}
	}
}
