package rpc

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/base/task"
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

func TestAPrivateAddressIsNoHostIfTheLinkMayBeUsedFromTheInternet(t *testing.T) {
	for name, c := range map[string]struct {
		origins []string
		counts  bool
	}{
		"a private link":                 {[]string{"192.168.1.2"}, true},
		"a home network with IPv6":       {[]string{"192.168.1.2", "2a00:1::2"}, true},
		"a computer's own name":          {[]string{"dome"}, true},
		"a local name":                   {[]string{"Dome.local."}, true},
		"a name that only looks local":   {[]string{"local.milan"}, false},
		"a name and a private address":   {[]string{"192.168.1.2", "eclipse.example.org"}, false},
		"a public address and a private": {[]string{"11.0.0.2", "192.168.1.2"}, false},
	} {
		var link invite.Link
		for _, host := range c.origins {
			link.Origins = append(link.Origins, invite.Address{Host: host, Port: 7400})
		}
		n := NewNetwork(link)
		n.OfOrigin = true
		n.Resolve(t.Context(), insideDNS{})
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
	if n.Counts(netip.MustParseAddrPort("192.168.1.9:7400")) {
		t.Error("it counts")
	}
}

func TestACallThatRanOutOfTimeIsNoAnswerOfTheOrigin(t *testing.T) {
	n := NewNetwork(invite.Link{Key: make([]byte, 32), Origins: []invite.Address{{Host: "127.0.0.1", Port: 1}, {Host: "127.0.0.1", Port: 2}}})
	n.Resolve(t.Context(), QUIC{})
	for _, failure := range []error{nil, context.DeadlineExceeded} {
		if n.AtOrigin(nil, func(Contact) error { return failure }); n.KnowsOrigin() != (failure == nil) {
			t.Errorf("after a call that gave %v, it knows the origin: %v", failure, n.KnowsOrigin())
		}
	}
}

// A Network knows nothing of the computer's own addresses, so any /64 may be its home.
func TestNoKeeperCanSteerAFetcherIntoItsOwnIPv6Network(t *testing.T) {
	n := NewNetwork(invite.Link{Origins: []invite.Address{{Host: "eclipse.example.org", Port: 7400}}})
	var seen error
	if printer := netip.MustParseAddrPort("[2001:db8:1:1::2]:631"); n.Allowed(printer) {
		seen = fmt.Errorf("on any keeper's word it may dial %v", printer)
	}
	knownbug.Open(t, "A keeper can have those who use the archive send a few handshakes to any public IPv6 address, also one on their own network.", seen)
}

func TestADeadOriginDelaysAQuestionToTheOtherOnlyALittle(t *testing.T) {
	n := NewNetwork(invite.Link{Key: make([]byte, 32), Origins: []invite.Address{{Host: "127.0.0.1", Port: 1}, {Host: "127.0.0.1", Port: 2}}})
	n.Resolve(t.Context(), QUIC{})
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			alive uint16
			took  time.Duration
		}{{2, time.Second}, {2, 0}, {1, time.Second}, {0, HandshakeTimeout + time.Second}} {
			began := time.Now()
			port, from, err := AskOrigin(t.Context(), n, time.Second, func(ctx context.Context, origin Contact) (uint16, error) {
				if origin.Addr.Port() == c.alive {
					return c.alive, nil
				}
				task.Sleep(ctx, HandshakeTimeout)
				return 0, cmp.Or(ctx.Err(), ErrUnreachable)
			})
			if found := c.alive != 0; port != c.alive || from.Addr.Port() != c.alive || (err == nil) != found || n.KnowsOrigin() != found || time.Since(began) != c.took {
				t.Errorf("with port %d alive, %v answered after %v: %v", c.alive, from.Addr, time.Since(began), err)
			}
		}
	})
}

// A backup that is given this link must see that the origin stays behind those servers.
func TestAnArchiveLinkKeepsTheServers(t *testing.T) {
	servers := []invite.Address{{Host: "11.0.0.1", Port: 7400}}
	n := NewNetwork(invite.Link{Origins: []invite.Address{{Host: "11.0.0.1", Port: 7401}}, Entries: servers})
	if link := n.Link(nil); !slices.Equal(link.Entries, servers) {
		t.Errorf("it names the servers %v", link.Entries)
	}
}
