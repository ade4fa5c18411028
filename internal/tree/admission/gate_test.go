package admission

import (
	"crypto/ed25519"
	"net/netip"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const start = unit.Instant(time.Hour)

func testGate(size, safe uint32) gate {
	g := newGate(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), 100)
	g.update(start, &wire.Totals{Size: size, Slots: safe * 4 / 5, Safe: safe})
	return g
}

func TestTheGateKeepsAReserveForOrphans(t *testing.T) {
	g, admitted := testGate(50, 100), 0
	for ; g.admits(joiner{}) && admitted < 100; admitted++ {
		g.count(joiner{})
	}
	if admitted != 42 {
		t.Errorf("50 watch on 100 slots, and %d more were let in, not 42", admitted)
	}
	if !g.admits(joiner{slots: 1}) {
		t.Error("a joiner that brings a slot was queued")
	}
}

func TestJoinersWaitWhileAViewerIsCutOff(t *testing.T) {
	for _, test := range []struct {
		name           string
		size, safe     uint32
		cutOff, admits bool
	}{
		{"the viewer is still fed", 75, 100, false, true},
		{"the viewer is cut off", 75, 100, true, false},
		{"room is not short", 65, 100, true, true},
		{"the tree is large", 750, 1000, true, true},
	} {
		g := testGate(test.size, test.safe)
		g.noteOrphan(&wire.Contact{Way: wire.Way{Addr: host(1)}}, test.cutOff)
		if got := g.admits(joiner{}); got != test.admits {
			t.Errorf("%s: a joiner without upload is admitted: %v", test.name, got)
		}
		if !g.admits(joiner{slots: 1}) {
			t.Errorf("%s: a joiner that brings a slot was queued", test.name)
		}
		for round := range window {
			g.update(start.Add(time.Duration(round+1)*tuning.QuickRound), &wire.Totals{Size: test.size, Slots: test.safe * 4 / 5, Safe: test.safe})
		}
		if !g.admits(joiner{}) {
			t.Errorf("%s: joiners still wait after the viewer has stopped asking", test.name)
		}
	}
}

func TestAJoinerIsNotCountedTwiceOnceItShows(t *testing.T) {
	g := testGate(50, 100)
	for range 10 {
		g.count(joiner{})
	}
	before := g.spare()
	g.update(start.Add(tuning.QuickRound), &wire.Totals{Size: 60, Slots: 80, Safe: 100})
	if g.spare() != before {
		t.Errorf("spare went from %d to %d", before, g.spare())
	}
}

func TestTheLongestWaitGoesFirstAndCannotBeForged(t *testing.T) {
	g := testGate(92, 100)
	first := g.ticket(start, host(1).Addr(), start)
	now := start.Add(time.Minute)
	old := g.meet(now, host(1), &wire.Ask{Ticket: first})
	for range 400 {
		g.enqueue(old, &wire.Welcome{}, g.retryRate)
	}
	g.update(now, &wire.Totals{Size: 91, Slots: 80, Safe: 100})
	newcomer := g.meet(now, host(2), &wire.Ask{})
	forger := g.meet(now, host(1), &wire.Ask{Ticket: wire.Ticket{Issued: start - 1, MAC: first.MAC}})
	if g.admits(newcomer) || g.admits(forger) || !g.admits(old) {
		t.Errorf("admits newcomer %v, forger %v, oldest %v", g.admits(newcomer), g.admits(forger), g.admits(old))
	}
}

func host(n int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, byte(n >> 16), byte(n >> 8), byte(n)}), 7000)
}

func TestACrowdedHostWaitsBehindOthersAndGetsWhatTheyLeave(t *testing.T) {
	g := testGate(88, 100)
	var squatter joiner
	for range 400 {
		squatter = g.meet(start, host(1), &wire.Ask{})
		squatter.waited = time.Minute
		g.enqueue(squatter, &wire.Welcome{}, g.retryRate)
	}
	for i := range 4 {
		g.meet(start, host(10+i), &wire.Ask{})
	}
	if newcomer := g.meet(start, host(2), &wire.Ask{}); !g.admits(newcomer) || g.admits(squatter) {
		t.Errorf("admits the newcomer %v, the crowded host %v", g.admits(newcomer), g.admits(squatter))
	}
	for now := start; now < start.Add(2*tuning.DemandMemory); now = now.Add(tuning.QuickRound) {
		g.update(now, &wire.Totals{Size: 88, Slots: 80, Safe: 100})
	}
	if !g.admits(squatter) {
		t.Error("slots that nobody else wants are kept from a crowded host")
	}
}

func TestTheCensusTellsAMillionHostsApart(t *testing.T) {
	var c joinCounts
	mistaken := 0
	for i := range 1_000_000 {
		if c.count(start, host(i), true).joins > 1 {
			mistaken++
		}
	}
	if mistaken > 100 {
		t.Errorf("%d single hosts count as more", mistaken)
	}
	subnet := netip.MustParseAddr("2001:db8::")
	for range tuning.ManyJoins + 1 {
		subnet = subnet.Next()
		c.count(start, netip.AddrPortFrom(subnet, 1), true)
	}
	later := start.Add(tuning.JoinCountHalfLife + 1)
	if c.count(later, netip.AddrPortFrom(subnet, 1), false).joins <= tuning.ManyJoins {
		t.Error("a /64 does not count as one host, or is forgotten while it keeps asking")
	}
	c.count(later.Add(tuning.JoinCountHalfLife+1), host(1), false)
	if c.count(later.Add(2*tuning.JoinCountHalfLife+2), netip.AddrPortFrom(subnet, 1), true).joins > tuning.ManyJoins {
		t.Error("a host stays crowded long after it has stopped asking")
	}
}

func TestOnlyAHostsLaterPortsShareItsUplink(t *testing.T) {
	g := testGate(50, 100)
	for _, c := range []struct {
		from   string
		shared bool
	}{{"11.0.0.1:1", false}, {"11.0.0.1:2", true}, {"11.0.0.1:1", false}, {"11.0.0.2:2", false}, {"127.0.0.1:1", false}, {"127.0.0.1:2", false}} {
		if got := g.meet(start, netip.MustParseAddrPort(c.from), &wire.Ask{}).shared; got != c.shared {
			t.Errorf("%s: shared is %v", c.from, got)
		}
	}
}

func TestLinesAtOneAddressAreToldApart(t *testing.T) {
	g := testGate(50, 100)
	for port, c := range []struct {
		line   wire.Line
		shared bool
	}{{7, false}, {8, false}, {7, true}, {0, false}, {0, true}} {
		from := netip.AddrPortFrom(host(1).Addr(), uint16(7000+port))
		if got := g.meet(start.Add(time.Duration(port)*time.Hour), from, &wire.Ask{Line: c.line}).shared; got != c.shared {
			t.Errorf("joiner %d: shared is %v", port, got)
		}
	}
}

func TestALieAboutTheAudienceDoesNotCloseTheGate(t *testing.T) {
	g := testGate(50, 100)
	g.update(start.Add(tuning.InheritFor), &wire.Totals{Size: wire.MaxCount, Slots: 80, Safe: 100})
	if !g.admits(joiner{}) {
		t.Errorf("the gate believes in %d viewers", g.size)
	}
}
