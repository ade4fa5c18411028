package peer

import (
	"testing"
	"time"

	"umbra/internal/net/transport"
)

func TestLoadIsTheSendingAndTheTimeSpentBehindWithReading(t *testing.T) {
	const turnEvery, sending = 10 * time.Millisecond, 3 * time.Millisecond
	for waited, want := range map[time.Duration]time.Duration{5 * time.Millisecond: loadEvery * 3 / 10, time.Second: loadEvery} {
		now := time.Unix(1e9, 0)
		l := load{since: now, countedTo: now}
		for range loadEvery / turnEvery {
			now = now.Add(turnEvery)
			l.read(now.Add(-sending), waited)
			l.count(now.Add(-sending), now)
		}
		busy, span := l.take(now)
		if busy != want || span != loadEvery {
			t.Errorf("with datagrams that wait %v, it was busy for %v of %v", waited, busy, span)
		}
	}
}

func TestTheLoadIsThatOfWhateverRunsOutFirst(t *testing.T) {
	for name, c := range map[string]struct {
		node, want time.Duration
		workers    transport.Effort
	}{
		"no workers":                        {50, 50, transport.Effort{}},
		"the node":                          {70, 70, transport.Effort{All: 40, Most: 10}},
		"one worker":                        {10, 90, transport.Effort{All: 120, Most: 90}},
		"all four cores":                    {40, 80, transport.Effort{All: 280, Most: 70}},
		"a node that waits for its workers": {90, 95, transport.Effort{All: 360, Most: 90, Waited: 70}},
	} {
		if got := bottleneck(c.node, c.workers, 4); got != c.want {
			t.Errorf("%s: it is busy for %d", name, got)
		}
	}
}
