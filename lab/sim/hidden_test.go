package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"umbra/internal/net/wire"
	"umbra/lab/scenario"
)

// hiddenEvent has both origins behind three servers, with keepers, a station and every kind of viewer.
func hiddenEvent(t *testing.T, faults string) *scenario.Scenario {
	return withBothPictures(t, `
		duration_s = 50
		origin = {upload_mbps = 30, hidden = true}
		backup = {upload_mbps = 30, hidden = true}
		crowd = [
			{name = "first", count = 1, kind = "relay", in_link = 1, arrive_s = 0, upload = [{share = 1, mbps = 40}]},
			{name = "servers", count = 2, kind = "relay", in_link = 2, arrive_s = [0, 2], upload = [{share = 1, mbps = 40}]},
			{name = "people", count = 8, arrive_s = [2, 8], upload = [{share = 1, mbps = [1, 8]}], unreachable = 0.6, symmetric = 0.3},
			{name = "tabs", count = 4, kind = "browser", arrive_s = [2, 8], upload = [{share = 1, mbps = [1, 8]}], unreachable = 1},
			{name = "offices", count = 2, kind = "browser", udp = false, arrive_s = [2, 8], upload = [{share = 1, mbps = 1}], unreachable = 1},
			{name = "keepers", count = 3, arrive_s = [0, 4], upload = [{share = 1, mbps = 15}], keep_mb = 2000},
		]
		ingest = [{at_s = 22, files = 2, file_mb = 1, upload_mbps = 20}]
		fault = [`+faults+`]`)
}

func TestHiddenOriginsNeedNoOneServerAndStayUnknown(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		faults    string
		takeovers int
	}{
		"the first server vanishes":    {`{at_s = 15, do = "vanish", who = "crowd:first"}`, 0},
		"each server restarts in turn": {`{at_s = 15, do = "kill", who = "crowd:first", for_s = 1}, {at_s = 25, do = "kill", who = "crowd:servers", count = 1, for_s = 1}`, 0},
		"the origin's address changes": {`{at_s = 15, do = "readdress", who = "origin"}`, 0},
		"then the origin vanishes":     {`{at_s = 15, do = "vanish", who = "crowd:first"}, {at_s = 30, do = "vanish", who = "origin"}`, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := play(t, hiddenEvent(t, c.faults), Options{})
			if r.ViolationCount > 0 || r.OriginStrangers > 0 || r.Archive.Unarchived > 0 || r.Archive.Archived < 40 || r.Owed == 0 || r.Dark > 0 || r.Takeovers != c.takeovers {
				r.WriteSummary(t.Output())
				t.Errorf("%d takeovers and %d strangers", r.Takeovers, r.OriginStrangers)
			}
		})
	}
}

// The servers come back with no memory, into a tree that is short of room.
func TestAFullTreeResumesWhenAllServersReturn(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"", `{at_s = 6, do = "vanish", who = "origin", for_s = 3},`} {
		s := withBothPictures(t, `
			duration_s = 40
			origin = {upload_mbps = 8, hidden = true}
			backup = {upload_mbps = 8, hidden = true}
			crowd = [
				{name = "servers", count = 3, kind = "relay", in_link = 3, arrive_s = 0, upload = [{share = 1, mbps = 15}]},
				{name = "people", count = 60, arrive_s = [1, 4], upload = [{share = 1, mbps = 1}]},
			]
			fault = [`+first+`{at_s = 18, do = "wipe", who = "crowd:servers", share = 1, for_s = 2.5}]`)
		r := play(t, s, Options{})
		if before, after := r.Timeline[13], r.Timeline[23]; before.Lost == before.Owed || after.Dark > 0 || after.Lost > before.Lost+2 {
			t.Errorf("after %q, before the servers went: %+v, and just after their return: %+v", first, before, after)
		}
	}
}

// No test call can reach this server: the link does not name it as an entry peer, and it has no neighbour but the origin.
func TestAHiddenOriginsOnlyServerFeedsThoseWhoNeedAnOpenRelay(t *testing.T) {
	t.Parallel()
	r := play(t, withBothPictures(t, `
		duration_s = 20
		origin = {upload_mbps = 20, hidden = true}
		crowd = [
			{count = 1, kind = "relay", arrive_s = 0, upload = [{share = 1, mbps = 20}]},
			{name = "offices", count = 2, udp = false, arrive_s = 2, upload = [{share = 1, mbps = 1}], unreachable = 1},
		]`), Options{})
	if r.Owed == 0 || r.Lost > 0 || r.ViolationCount > 0 {
		r.WriteSummary(t.Output())
		t.Fail()
	}
}

// umbra gives no viewer the address, so here two are given it: one in its link, and one in a message.
func TestViewersThatLearnAHiddenOriginsAddressAreCounted(t *testing.T) {
	t.Parallel()
	const server, linked, told = 1, 2, 3
	s := withBothPictures(t, `
		duration_s = 15
		origin = {upload_mbps = 20, hidden = true}
		crowd = [
			{count = 1, kind = "relay", in_link = 1, arrive_s = 0, upload = [{share = 1, mbps = 20}]},
			{name = "people", count = 4, arrive_s = 2, upload = [{share = 1, mbps = 1}]},
		]`)
	r := play(t, s, Options{Workers: 1, EachViewer: func(at time.Duration, v Viewer) {
		origin := []netip.AddrPort{v.p.host.sim.originAddress()}
		switch {
		case v.ID == linked:
			v.p.node.SetOrigins(origin)
		case v.ID == told || v.ID == server:
			welcome := &wire.Packet{Msg: &wire.Welcome{Entries: origin}}
			v.p.after(time.Second, func() { v.p.receive(welcome, welcome.Size()) })
		}
	}})
	if r.OriginStrangers != 2 {
		t.Errorf("%d peers are strangers", r.OriginStrangers)
	}
}

func TestAddressesAreFoundAnywhereInAMessage(t *testing.T) {
	addr := netip.MustParseAddrPort("11.0.0.0:7000")
	for _, m := range []wire.Message{
		&wire.Welcome{Entries: []netip.AddrPort{{}, addr}},
		&wire.Welcome{Servers: []wire.Server{{IP: addr.Addr().As4(), Port: addr.Port()}}},
		&wire.Knock{Addr: addr},
		&wire.Welcome{Offers: []wire.Offer{{}, {Contact: wire.Contact{Other: &wire.Way{Addr: addr}}}}},
		&wire.Report{Summary: &wire.Summary{Self: wire.Offer{Contact: wire.Contact{Way: wire.Way{Via: addr}}}}},
	} {
		if found := appendAddresses(nil, m); !slices.Contains(found, addr) {
			t.Errorf("found %v in %+v", found, m)
		}
	}
	s := &simulation{hidden: [2]bool{true, false}}
	if !s.isHiddenOrigin(addr) || !s.isHiddenOrigin(inIPv6(addr)) || s.isHiddenOrigin(backupAddress) || s.isHiddenOrigin(netip.AddrPort{}) {
		t.Error("the hidden origin's addresses are not told from others")
	}
}

// An entry peer tells the server of the small picture before its tunnel is up. It may then be at the door of a backup that does not exist.
// It brings no slot, like a real one until it knows the stream's rate, so it is waitlisted.
func TestAHiddenOriginsOnlyServerGetsTheFullPictureAfterEachRestart(t *testing.T) {
	t.Parallel()
	for turn := range 10 {
		r := play(t, withBothPictures(t, fmt.Sprintf(`
			duration_s = 30
			origin = {upload_mbps = 30, hidden = true}
			crowd = [
				{name = "server", count = 1, kind = "relay", in_link = 1, arrive_s = 0, upload = [{share = 1, mbps = 2.6}]},
				{name = "entries", count = 2, in_link = 2, arrive_s = 0, upload = [{share = 1, mbps = 20}]},
			]
			fault = [{at_s = 8, do = "kill", who = "crowd:server", for_s = 5}, {at_s = 12.9, do = "pause", who = "origin", for_s = %.1f}]`, 0.2*float64(1+turn))), Options{})
		if late := r.Timeline[len(r.Timeline)-2]; late.OriginMbps < 2 {
			t.Errorf("after pause %d, the origin sends only the small picture: %+v", turn, late)
		}
	}
}
