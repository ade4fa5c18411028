package sim

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"umbra/internal/net/wire"
)

// umbra's origin calls nobody, and its link names it. So when it is hidden, nobody gets a picture and everybody knows its address.
func TestAHiddenOriginIsOutOfReach(t *testing.T) {
	t.Parallel()
	s := withBothPictures(t, `
		duration_s = 16
		origin = {upload_mbps = 20}
		crowd = [
			{count = 2, kind = "relay", in_link = 2, arrive_s = 0, upload = [{share = 1, mbps = 20}]},
			{name = "people", count = 3, arrive_s = 1, upload = [{share = 1, mbps = 1}]},
		]
		fault = [{at_s = 2, do = "kill", who = "crowd:people", for_s = 0.5}]`)
	if r := play(t, s, Options{}); r.Dark > 0 || r.OriginStrangers > 0 {
		t.Errorf("in the open, %d seconds are dark and %d peers are strangers", r.Dark, r.OriginStrangers)
	}
	s.Origin.Hidden = true
	if r := play(t, s, Options{}); r.Owed == 0 || r.DarkShare < 1 || r.OriginStrangers != 3 {
		t.Errorf("hidden, %d of %d seconds are dark and %d peers are strangers", r.Dark, r.Owed, r.OriginStrangers)
	}
}

func TestAddressesAreFoundAnywhereInAMessage(t *testing.T) {
	addr := netip.MustParseAddrPort("11.0.0.0:7000")
	for _, m := range []wire.Message{
		&wire.Welcome{Entries: []netip.AddrPort{{}, addr}},
		&wire.Welcome{Servers: []wire.Server{{IP: addr.Addr().As4(), Port: addr.Port()}}},
		&wire.Knock{Addr: addr},
	} {
		if found := appendAddresses(nil, reflect.ValueOf(m)); !slices.Contains(found, addr) {
			t.Errorf("found %v in %+v", found, m)
		}
	}
	s := &simulation{hidden: [2]bool{true, false}}
	if !s.isHiddenOrigin(addr) || !s.isHiddenOrigin(inIPv6(addr)) || s.isHiddenOrigin(backupAddress) || s.isHiddenOrigin(netip.AddrPort{}) {
		t.Error("the hidden origin's addresses are not told from others")
	}
}
