package admission

import (
	"net/netip"
	"testing"
	"time"

	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

func TestATicketWorksForItsHostUntilItExpires(t *testing.T) {
	for name, c := range map[string]struct {
		holder, from string
		after        time.Duration
		good         bool
	}{
		"the same address":   {"11.0.0.1:1", "11.0.0.1:1", 2 * time.Minute, true},
		"a new port":         {"11.0.0.1:1", "11.0.0.1:2", time.Minute, true},
		"the same /64":       {"[2001:db8::1]:1", "[2001:db8::2]:2", time.Minute, true},
		"another host":       {"11.0.0.1:1", "11.0.0.2:1", time.Minute, false},
		"after long silence": {"11.0.0.1:1", "11.0.0.1:1", 4 * time.Minute, false},
	} {
		g, holder := testGate(), netip.MustParseAddrPort(c.holder)
		g.meet(start, &wire.Welcome{Observed: holder}, &wire.Ask{}, wire.OverIPv4)
		j := g.meet(start.Add(c.after), &wire.Welcome{Observed: netip.MustParseAddrPort(c.from)}, &wire.Ask{Ticket: g.ticket(start, holder.Addr(), start, false)}, wire.OverIPv4)
		if (j.waited == c.after) != c.good || j.crowded {
			t.Errorf("%s: %+v", name, j)
		}
	}
}

func TestAJoinerThatKeepsAskingKeepsItsPlace(t *testing.T) {
	g := testGate()
	var ask wire.Ask
	for now := start; now < start.Add(time.Hour); now = now.Add(tuning.MostQueueRetry + tuning.LastRetry) {
		j := g.meetHost(now, 1, ask.Ticket)
		if j.waited != now.Sub(start) {
			t.Fatalf("after %v it has waited %v", now.Sub(start), j.waited)
		}
		ask.Ticket = g.ticket(now, host(1).Addr(), now.Add(-j.waited), false)
	}
}
