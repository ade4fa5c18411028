package census

import (
	"testing"
	"time"

	"umbra/internal/net/wire"
)

func TestAServerPassesOnThoseWithNoParentOnce(t *testing.T) {
	var server Relay
	total := new(Total)
	// A waiter tells the origin of the first part of its wait, and the server of the rest.
	told, now := start.Add(1300*time.Millisecond), start.Add(2500*time.Millisecond)
	total.ReceiveAsk(told, &wire.Ask{Waiter: &wire.Waiter{ID: 1, Waited: time.Second}})
	behind := wire.Batch{ID: 2, Tally: wire.Tally{Second: secondOf(now), People: wire.People{Behind: 3}}}
	server.CountSelf(now, wire.People{})
	for range 2 {
		server.ReceiveAsk(now, &wire.Ask{Waiter: &wire.Waiter{ID: 1, Waited: now.Sub(told)}, Batches: []wire.Batch{behind}})
	}
	total.Receive(now, new(Link), server.Send(new(Link), noChildren, true))
	for i, want := range []wire.People{{}, {Queued: 1}, {Queued: 1, Behind: 3}} {
		if got := total.tallyOf(secondOf(start) + uint32(i)).People; got != want {
			t.Errorf("second %d has %+v, not %+v", i, got, want)
		}
	}
}
