package local

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

func TestANodeThatIsAlwaysWokenLateStillHasItsRounds(t *testing.T) {
	const start, span = unit.Instant(time.Hour), 10 * time.Second
	r, rounds := NewRounds(start, start, tuning.EarliestRound), 0
	for now := start; now.Sub(start) < span; now = r.Sleep(now).Add(2 * tuning.StallAfter) {
		if r.Wake(now) {
			rounds++
			r.Finished(now, tuning.SlowRound)
		}
	}
	if rounds < int(span/tuning.SlowRound)*2/3 {
		t.Errorf("it had %d rounds in %v", rounds, span)
	}
}

func TestANodeBlamesPeersOnlyAsOfWhatItHasRead(t *testing.T) {
	const start, period = unit.Instant(time.Hour), 100 * time.Millisecond
	r := NewRounds(start, start, tuning.EarliestRound)
	turn := func(now unit.Instant) (readUpTo unit.Instant) {
		r.Wake(now)
		readUpTo = r.ReadUpTo(now)
		r.Finished(now, tuning.SlowRound)
		r.Sleep(max(r.DrainUntil(), now.Add(time.Millisecond)))
		return readUpTo
	}
	if got := turn(start); got != start {
		t.Errorf("a node that is on time has read up to %v", got.Sub(start))
	}
	if got := turn(start.Add(period)); got != 0 {
		t.Errorf("after one stall it has read up to %v", got.Sub(start))
	}
	for now := start.Add(2 * period); now.Sub(start) < time.Second; now = now.Add(period) {
		if got := turn(now); got != now.Add(-period) {
			t.Errorf("in its turn at %v it has read up to %v", now.Sub(start), got.Sub(start))
		}
	}
}
