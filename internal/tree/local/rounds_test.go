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
