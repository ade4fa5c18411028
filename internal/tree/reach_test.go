package tree

import (
	"net/netip"
	"testing"
)

func TestOnlyAVisitorFromFarEnoughProvesTheLink(t *testing.T) {
	for _, c := range []struct {
		link, from string
		proves     bool
	}{
		{"203.0.113.1:7400", "198.51.100.7", true},
		{"203.0.113.1:7400", "192.168.1.7", false},
		{"203.0.113.1:7400", "127.0.0.1", false},
		{"203.0.113.1:7400", "203.0.113.1", false},
		{"192.168.1.2:7400", "192.168.1.7", true},
		{"192.168.1.2:7400", "192.168.1.2", false},
		{"127.0.0.1:7400", "127.0.0.1", true},
	} {
		if got := provesReach(netip.MustParseAddr(c.from), []netip.AddrPort{netip.MustParseAddrPort(c.link)}); got != c.proves {
			t.Errorf("%+v: %v", c, got)
		}
	}
}
