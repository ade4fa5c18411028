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
		g, holder := testGate(92, 100), netip.MustParseAddrPort(c.holder)
		g.meet(start, holder, &wire.Ask{})
		j := g.meet(start.Add(c.after), netip.MustParseAddrPort(c.from), &wire.Ask{Ticket: g.ticket(start, holder.Addr(), start)})
		if (j.waited == c.after) != c.good || j.shared || j.queue != firstQueue {
			t.Errorf("%s: %+v", name, j)
		}
	}
}

func TestAJoinerThatKeepsAskingKeepsItsPlace(t *testing.T) {
	g := testGate(92, 100)
	var ask wire.Ask
	for now := start; now < start.Add(time.Hour); now = now.Add(tuning.MostQueueRetry + tuning.LastRetry) {
		j := g.meet(now, host(1), &ask)
		if j.waited != now.Sub(start) {
			t.Fatalf("after %v it has waited %v", now.Sub(start), j.waited)
		}
		ask.Ticket = g.ticket(now, host(1).Addr(), now.Add(-j.waited))
	}
}
