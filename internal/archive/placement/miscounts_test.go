package placement

import (
	"errors"
	"net/netip"
	"testing"

	"umbra/lab/knownbug"
)

// The first two keepers stand in one home. Nothing in their records shows that they are apart.
func TestAHomeWithAKeeperInEachAddressFamilyIsOneHost(t *testing.T) {
	keepers := crowd(3)
	for i, addr := range []string{"192.0.2.1:7400", "[2001:db8::1]:7400", "198.51.100.1:7400"} {
		keepers[i].Addr = netip.MustParseAddrPort(addr)
	}
	var seen error
	switch hosts := len(Distinct(keepers)); hosts {
	case 2:
	case 3:
		seen = errors.New("two homes make a quorum")
	default:
		t.Fatalf("two homes count as %d hosts", hosts)
	}
	knownbug.Open(t, "A keeper with only IPv4 and one with only IPv6 count as two hosts, even in one home.", seen)
}
