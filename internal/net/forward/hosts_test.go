package forward

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

func expectHost(t *testing.T, when string, o *testOrigin, host netip.Addr) {
	t.Helper()
	if hosts := o.Hosts(); !slices.Contains(hosts, host) {
		t.Errorf("%s, a keeper at %v would count: the origins are said to be at %v", when, host, hosts)
	}
}

func TestTheSiteOfAnOriginThatIsDownStaysKnown(t *testing.T) {
	w := newWorld(2, rightPass)
	site, first := w.origins[Backup].addr.Addr(), w.addOrigin(First) // which runs later
	w.origins = w.origins[:1]
	w.run(2 * time.Second)
	expectHost(t, "with the backup down", w.origins[0], site)

	w.origins[0] = first
	w.run(2 * time.Second)
	expectHost(t, "after the first origin's restart", first, site)

	w.restart(w.servers[0], rightPass)
	w.run(2 * time.Second)
	expectHost(t, "after the server's restart", first, site)
}

func TestTheSiteOfAnOriginThatIsDownOutlastsARestartOfAllOthers(t *testing.T) {
	w := newWorld(2, rightPass)
	backup, first := w.origins[Backup], w.addOrigin(First)
	site := backup.addr.Addr()
	w.origins = w.origins[:1]
	w.run(2 * time.Second)
	expectHost(t, "with the backup down", w.origins[0], site)

	cfg := first.cfg
	cfg.Others = w.origins[0].Others()
	first.Origin = NewOrigin(cfg)
	first.Budget = testBudget
	first.SetServer(0, []netip.AddrPort{w.servers[0].addr})
	w.origins[0] = first
	w.restart(w.servers[0], rightPass)
	w.run(2 * time.Second)
	expectHost(t, "after the restarts", first, first.addr.Addr())
	expectHost(t, "after the restarts", first, site)

	moved := w.addOrigin(Backup)
	moved.addr = netip.MustParseAddrPort("203.0.113.99:4000")
	w.run(2 * time.Second)
	if others := first.Others(); !slices.Equal(others, []netip.Addr{moved.addr.Addr()}) {
		t.Errorf("the backup has moved to %v, and is said to be at %v", moved.addr, others)
	}
}

func TestASitesIPv4AddressIsKnownThoughItsTunnelIsOverIPv6(t *testing.T) {
	w := newWorld(2, rightPass)
	backup, s := w.origins[Backup], w.servers[0]
	site, server6 := backup.addr, netip.MustParseAddrPort("[2001:db8::1]:7400")
	backup.addr = netip.MustParseAddrPort("[2001:db8:9::2]:4000")
	backup.cfg.Write = func(to netip.AddrPort, data []byte) {
		if to.Addr().Is4() {
			w.post(site, to, data)
		} else {
			w.post(backup.addr, netip.AddrPortFrom(s.addr.Addr(), to.Port()), data)
		}
	}
	backup.SetServer(0, []netip.AddrPort{server6})
	w.restart(s, rightPass)
	w.run(2 * time.Second)
	backup.SetServer(0, []netip.AddrPort{s.addr, server6})
	w.run(2 * time.Second)
	for _, o := range w.origins {
		expectHost(t, "over IPv6", o, backup.addr.Addr())
		expectHost(t, "over IPv6", o, site.Addr())
	}
	if len(backup.got) > 0 {
		t.Errorf("the origin has got %v", backup.got)
	}
}

func TestAnOriginThatIsAloneIgnoresWhereTheServersOnceSawTheOther(t *testing.T) {
	w := newWorld(2, rightPass)
	o, backup := w.addOrigin(First), w.addOrigin(Backup)
	o.cfg.Alone, w.origins = true, []*testOrigin{o} // it starts while the servers still take the earlier two for running
	if w.run(2 * time.Second); len(o.Others()) > 0 {
		t.Errorf("it believes in another origin at %v", o.Others())
	}
	w.origins = append(w.origins, backup)
	if w.run(2 * time.Second); !slices.Contains(o.Hosts(), backup.addr.Addr()) {
		t.Errorf("another origin is running, and the hosts are %v", o.Hosts())
	}
}

func TestAnOriginThatRestartsElsewhereDoesNotTakeItsEarlierRunForTheOtherOrigin(t *testing.T) {
	w := newWorld(1, rightPass)
	o := w.addOrigin(First)
	w.origins = []*testOrigin{o}
	if w.run(2 * time.Second); !slices.Equal(o.Hosts(), []netip.Addr{o.addr.Addr()}) {
		t.Errorf("it believes that the origins are at %v", o.Hosts())
	}
	rival := w.addOrigin(First)
	rival.addr, rival.process = netip.MustParseAddrPort("203.0.113.77:4000"), [processBytes]byte{77}
	rival.random.Uint64() // or it would repeat the other's nonce
	if w.run(2 * time.Second); !slices.Contains(rival.Hosts(), o.addr.Addr()) || !slices.Contains(o.Hosts(), rival.addr.Addr()) {
		t.Errorf("two that run in one seat believe in %v and %v", o.Hosts(), rival.Hosts())
	}
}
