package rpc

import (
	"context"
	"errors"
	"net/netip"
	"testing"

	"umbra/internal/net/invite"
	"umbra/lab/knownbug"
)

// insideDNS is a socket in a building where every name leads to a private address.
type insideDNS struct{ Socket }

func (insideDNS) Resolve(_ context.Context, addresses []invite.Address) (found []netip.AddrPort, _ error) {
	for _, a := range addresses {
		ip, err := netip.ParseAddr(a.Host)
		if err != nil {
			ip = netip.MustParseAddr("192.168.1.2")
		}
		found = append(found, netip.AddrPortFrom(ip, a.Port))
	}
	return found, nil
}

func TestAPrivateAddressIsNoHostOnceTheLinkIsUsedFromTheInternet(t *testing.T) {
	for name, c := range map[string]struct {
		origins []string
		peer    string
		counts  bool
	}{
		"a private link":                 {[]string{"192.168.1.2"}, "192.168.1.7", true},
		"a home network with IPv6":       {[]string{"192.168.1.2", "2a00:1::2"}, "2a00:1::7", true},
		"a name that is used inside":     {[]string{"eclipse.example.org"}, "192.168.1.7", true},
		"a name that is used outside":    {[]string{"eclipse.example.org"}, "11.0.0.7", false},
		"a public address and a private": {[]string{"11.0.0.2", "192.168.1.2"}, "192.168.1.7", false},
	} {
		var link invite.Link
		for _, host := range c.origins {
			link.Origins = append(link.Origins, invite.Address{Host: host, Port: 7400})
		}
		n := NewNetwork(link)
		n.OfOrigin = true
		n.Resolve(t.Context(), insideDNS{})
		n.NotePeer(netip.MustParseAddr(c.peer))
		if got := n.Counts(netip.MustParseAddrPort("192.168.1.9:7400")); got != c.counts {
			t.Errorf("with %s, a keeper in the building counts: %v", name, got)
		}
		if !n.Counts(netip.MustParseAddrPort("11.0.0.9:7400")) {
			t.Errorf("with %s, a public keeper does not count", name)
		}
	}
}

func TestPublicKeepersCountWhileTheLinksNameDoesNotResolve(t *testing.T) {
	n := NewNetwork(invite.Link{Origins: []invite.Address{{Host: "eclipse.example.org", Port: 7400}}})
	if !n.Counts(netip.MustParseAddrPort("11.0.0.9:7400")) || n.Allowed(netip.MustParseAddrPort("192.168.1.9:7400")) {
		t.Error("the broadcast is not taken for a public one")
	}
}

func TestAKeeperInTheBuildingIsNoHostBeforeAnybodyComesFromOutside(t *testing.T) {
	n := NewNetwork(invite.Link{Origins: []invite.Address{{Host: "eclipse.example.org", Port: 7400}}})
	n.OfOrigin = true
	n.Resolve(t.Context(), insideDNS{})
	var seen error
	if n.Counts(netip.MustParseAddrPort("192.168.1.9:7400")) {
		seen = errors.New("it counts")
	}
	knownbug.Open(t, "If the link's name leads to a private address in the origin's building, keepers there count as separate hosts until a viewer or keeper comes from outside.", seen)
}
