package peer

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/socket"
)

func TestAPauseIsSeenByTimersAndDatagramsAndCountsOnce(t *testing.T) {
	const start, ms = unit.Instant(time.Hour), time.Millisecond
	began := time.Now()
	p := Peer{turnAt: began}
	for _, turn := range []struct {
		name                   string
		at, due, arrived, want time.Duration
	}{
		{"an idle time", 100 * ms, 200 * ms, 100 * ms, 0},
		{"a late timer", 250 * ms, 200 * ms, 240 * ms, 50 * ms},
		{"a datagram that has waited", 400 * ms, 390 * ms, 330 * ms, 70 * ms},
		{"the rest of that backlog", 401 * ms, 500 * ms, 340 * ms, ms},
	} {
		p.armed = start.Add(turn.due)
		batch := []socket.Datagram{{Arrived: began.Add(turn.arrived).UnixNano()}}
		if got := p.heldUp(began.Add(turn.at), start.Add(turn.at), batch); got != turn.want {
			t.Errorf("%s counts as a pause of %v", turn.name, got)
		}
	}
}
