package peer

import (
	"testing"
	"time"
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
