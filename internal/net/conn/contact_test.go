package conn

import (
	"net/netip"
	"testing"

	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

var (
	homeNetwork = netip.MustParsePrefix("2001:db8:1:1::/64")
	printer     = netip.MustParseAddrPort("[2001:db8:1:1::2]:9100")
	farServer   = netip.MustParseAddrPort("[2001:db8:9::2]:443")
)

// seenAtHome returns the table of a peer that has been seen at an address of homeNetwork.
func seenAtHome() *Table {
	t := untested()
	t.NAT.OtherSeenByOrigin(start, netip.MustParseAddrPort("[2001:db8:1:1::1]:7400"), netip.MustParseAddr("2001:db8:2::1"))
	return t
}

func TestNoPeerCanSteerAViewerIntoItsOwnIPv6Network(t *testing.T) {
	unseen := untested()
	unseen.AtHome = homeNetwork.Contains
	for name, table := range map[string]*Table{"seen there": seenAtHome(), "seen only over IPv4": unseen} {
		for addr, allowed := range map[string]bool{
			printer.String():                           false,
			"[2001:db8:1:1:211:22ff:fe33:4455]:9100":   false,
			"[2001:db8:1:1:8d3c:51a7:e2b9:64f1]:22":    false,
			"[2001:db8:1:1:8d3c:51a7:e2b9:64f1]:41000": true,
			"[2001:db8:1:1::2]:7400":                   true, // a relay
			farServer.String():                         true,
		} {
			if table.MayContact(netip.MustParseAddrPort(addr)) != allowed {
				t.Errorf("%s: %s is allowed: %v", name, addr, !allowed)
			}
		}
	}
}

func TestABrowserThatKnowsNoIPv6AddressOfItsOwnSendsToNoneThatCanBeGuessed(t *testing.T) {
	unseen, seen := untested(), seenAtHome()
	unseen.connector, seen.connector = struct{ Connector }{}, struct{ Connector }{}
	if unseen.MayContact(printer) || seen.MayContact(printer) || !seen.MayContact(farServer) || !unseen.MayContact(host(1)) {
		t.Error("it goes by a wrong idea of its own network")
	}
}

func TestTheLinkMayLeadIntoAViewersOwnIPv6Network(t *testing.T) {
	atOrigin, atEntry := seenAtHome(), seenAtHome()
	atOrigin.Origins = []netip.AddrPort{netip.MustParseAddrPort("[2001:db8:1:1::7]:7400")}
	atEntry.SetCarrier(nil, []netip.AddrPort{printer})
	if !atOrigin.MayContact(printer) || !atEntry.MayContact(printer) || atEntry.MayContact(netip.AddrPortFrom(printer.Addr(), 631)) {
		t.Error("an origin should open its network, and an entry peer only its own port")
	}
}

func TestADialTakesTheWayThatIsAllowed(t *testing.T) {
	open := func(addr netip.AddrPort) wire.Way { return wire.Way{Addr: addr, Reach: wire.Open} }
	for name, peer := range map[string]wire.Contact{
		"a server in the same network":  {Way: open(printer), Other: new(open(host(1)))},
		"a way that no dial would take": {Way: wire.Way{Addr: host(1), Reach: wire.Symmetric}, Other: new(open(printer))},
	} {
		table := seenAtHome()
		peer.ID = identity.ID{Name: 2}
		if to := table.Dial(start, wire.Offer{Contact: peer}).Peer.Addr; to != host(1) || table.CanReach(&peer) != (peer.Addr == printer) {
			t.Errorf("%s: it dials %v, and expects to succeed: %v", name, to, table.CanReach(&peer))
		}
	}
}
