package admission

import (
	"crypto/ed25519"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const start = unit.Instant(time.Hour)

func testGate() *Gate {
	return NewGate(start, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), 60*unit.Mbps, &tuning.Default)
}

var processes atomic.Uint32

// newProcess returns the number of a joiner that is not one of the last few.
func newProcess() uint8 { return uint8(processes.Add(1)%255) + 1 }

func host(n int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, byte(n >> 16), byte(n >> 8), byte(n)}), 7000)
}

func (g *Gate) meet(now unit.Instant, w *wire.Welcome, m *wire.Ask, class wire.ReachClass) joiner {
	j := g.recognise(now, w.Observed, m, class)
	g.greet(now, w, &j)
	return j
}

func (g *Gate) meetHost(now unit.Instant, n int, ticket wire.Ticket) joiner {
	return g.meet(now, &wire.Welcome{Observed: host(n)}, &wire.Ask{Process: newProcess(), Ticket: ticket}, wire.OverIPv4)
}

// admits reports whether a joiner gets one of so many permits.
func (g *Gate) admits(now unit.Instant, permits int, j joiner) bool {
	closed, turn := g.judge(now, wire.ByClass[int]{wire.OverIPv4: permits}, j)
	return turn && !closed.Has(j.class)
}

func TestTheReserveFitsTheWidestRelayAndGrowsSlowly(t *testing.T) {
	for _, c := range []struct{ size, widest, own, least, most int }{
		{20, 0, 20, 0, 0}, {1000, 8, 20, 16, 25}, {10_000, 300, 20, 300, 400}, {1_000_000, 8, 20, 75, 150}, {100, wire.MaxCount, 0, 0, 20},
		{wire.MaxCount, wire.MaxCount, 0, 0, tuning.MaxSlots + 300},
	} {
		if got := int(testGate().reserve(&wire.Totals{Size: uint32(c.size), Widest: uint32(c.widest)}, c.own)); got < c.least || got > c.most {
			t.Errorf("%+v: the reserve is %d", c, got)
		}
	}
}

func TestAViewerInNeedHoldsPermitsUpToABound(t *testing.T) {
	g, now := testGate(), start
	j := g.meetHost(now, 2, wire.Ticket{})
	for range 100 {
		now = now.Add(tuning.AskAgain)
		g.noteNeed(now, host(1).Addr(), wire.OverIPv4)
	}
	if most := tuning.Default.MostHeldForNeed; g.admits(now, most, j) || !g.admits(now, most+1, j) {
		t.Errorf("one viewer in need holds %d permits, not %d", g.classes[wire.OverIPv4].held, most)
	}
}

func TestTheLongestWaitGoesFirstAndCannotBeForged(t *testing.T) {
	g := testGate()
	first := g.ticket(start, host(1).Addr(), start, false)
	now := start.Add(time.Minute)
	old := g.meetHost(now, 1, first)
	for range 400 {
		g.answered(now, old, &wire.Welcome{})
	}
	newcomer, forger := g.meetHost(now, 2, wire.Ticket{}), g.meetHost(now, 1, wire.Ticket{Issued: start - 1, MAC: first.MAC})
	if g.admits(now, 1, newcomer) || g.admits(now, 1, forger) || !g.admits(now, 1, old) {
		t.Errorf("admits newcomer %v, forger %v, oldest %v", g.admits(now, 1, newcomer), g.admits(now, 1, forger), g.admits(now, 1, old))
	}
}

func TestTheQueueCountsThoseWhoAreYetToComeBack(t *testing.T) {
	var q queue
	q.round(start, 0)
	for i := range 60 {
		q.add(start, joiner{}, time.Duration(i+1)*time.Second)
	}
	for _, second := range []int{0, 10, 59, 61} {
		if q.round(start.Add(time.Duration(second)*time.Second+2*stepTime), 0); q.length() != max(0, 60-second) {
			t.Errorf("after %d s, %d are waiting", second, q.length())
		}
	}
}

func TestACrowdedHostWaitsBehindOthersAndGetsWhatTheyLeave(t *testing.T) {
	g := testGate()
	var squatter joiner
	for range 400 {
		squatter = g.meetHost(start, 1, wire.Ticket{})
		squatter.waited = time.Minute
		g.answered(start, squatter, &wire.Welcome{})
	}
	for i := range 4 {
		g.meetHost(start, 10+i, wire.Ticket{})
	}
	if newcomer := g.meetHost(start, 2, wire.Ticket{}); !g.admits(start, 4, newcomer) || g.admits(start, 4, squatter) {
		t.Errorf("admits the newcomer %v, the crowded host %v", g.admits(start, 4, newcomer), g.admits(start, 4, squatter))
	}
	now := start
	for ; now < start.Add(time.Minute); now = now.Add(tuning.QuickRound) {
		g.classes[wire.OverIPv4].queue.round(now, tuning.QuickRound)
	}
	if !g.admits(now, 4, squatter) {
		t.Error("slots that nobody else wants are kept from a crowded host")
	}
}

func TestTheCensusTellsAMillionHostsApart(t *testing.T) {
	var c joinCounts
	mistaken := 0
	for i := range 1_000_000 {
		if c.count(start, host(i), newProcess(), true).joins > 1 {
			mistaken++
		}
	}
	if mistaken > 100 {
		t.Errorf("%d single hosts count as more", mistaken)
	}
	subnet := netip.MustParseAddr("2001:db8::")
	for range tuning.ManyJoins + 1 {
		subnet = subnet.Next()
		c.count(start, netip.AddrPortFrom(subnet, 1), newProcess(), true)
	}
	later := start.Add(tuning.JoinCountHalfLife + 1)
	if c.count(later, netip.AddrPortFrom(subnet, 1), newProcess(), false).joins <= tuning.ManyJoins {
		t.Error("a /64 does not count as one host, or is forgotten while it keeps asking")
	}
	c.count(later.Add(tuning.JoinCountHalfLife+1), host(1), newProcess(), false)
	if c.count(later.Add(2*tuning.JoinCountHalfLife+2), netip.AddrPortFrom(subnet, 1), newProcess(), true).joins > tuning.ManyJoins {
		t.Error("a host stays crowded long after it has stopped asking")
	}
}

func TestOneViewerHoldsEachLineUntilItStopsClaiming(t *testing.T) {
	const lease = 10 * time.Second
	h := lineHolders{since: start}
	for i, c := range []struct {
		second, host int
		claim        wire.LineClaim
		holds        bool
	}{
		{0, 3, wire.LineClaim{Tag: 9}, false}, // the line's holder may not have found this origin yet
		{0, 1, wire.LineClaim{Line: 7, Tag: 1, Holds: true}, true},
		{1, 1, wire.LineClaim{Line: 7, Tag: 2, Holds: true}, false},
		{1, 1, wire.LineClaim{Line: 8, Tag: 3, Holds: true}, true},
		{1, 2, wire.LineClaim{Line: 7, Tag: 4, Holds: true}, true},
		{8, 1, wire.LineClaim{Line: 7, Tag: 1, Holds: true}, true},
		{16, 1, wire.LineClaim{Line: 7, Tag: 2}, false},
		{19, 1, wire.LineClaim{Line: 7, Tag: 2}, true},
		{20, 1, wire.LineClaim{Line: 7, Tag: 1, Holds: true}, false},
	} {
		if got := h.holds(start.Add(time.Duration(c.second)*time.Second), host(c.host).Addr(), &c.claim, lease); got != c.holds {
			t.Errorf("claim %d: holds is %v", i, got)
		}
	}
}

func TestTheAudienceIsBelievedAsFarAsTheOriginHasEvidence(t *testing.T) {
	const claimed, own = 2000, 5
	for name, c := range map[string]struct{ heard, counted, want uint32 }{
		"a liar":                          {3, 3, own + 12},
		"a crowd just after a restart":    {0, wire.MaxCount, claimed},
		"phones that joined at entries":   {0, 1900, claimed},
		"a rush that the census has lost": {1500, 0, claimed},
	} {
		g := testGate()
		g.heard.this, g.Counted = c.heard, c.counted
		if got := g.believed(claimed, own); got != c.want {
			t.Errorf("%s: the origin believes in %d viewers, want %d", name, got, c.want)
		}
	}
}

func TestOneHostIsHeardAsFewViewersAndThoseWhoLeftAreForgotten(t *testing.T) {
	var h heard
	for line := range 1 << 16 {
		h.note(start, host(1).Addr(), uint16(line))
	}
	if h.count() > perHost {
		t.Errorf("one host counts as %d viewers", h.count())
	}
	for period := range 3 {
		h.note(start.Add(time.Duration(period)*time.Hour), host(2).Addr(), 0)
	}
	if h.count() != 1 {
		t.Errorf("one viewer is left, and %d are counted", h.count())
	}
}
