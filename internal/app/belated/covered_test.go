package belated

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/sent"
	"umbra/internal/tree/failover"
)

// The other origin had the show until 100 s, and this one began at 120 s.
func TestAnEncodersQueueIsNotWantedForATimeThatTheOtherOriginHasCovered(t *testing.T) {
	began := time.Now()
	for at, want := range map[unit.Instant]need{90e9: needless, 110e9: needed} {
		j := judge{
			node: new(failover.Broadcaster), archive: picturesUntil{end: 100e9}, knownSince: knownFor(0), local: 200e9,
			choices: choicesOf(cut{"east", 10e9, 10e9, present}), holesKnownFrom: began,
		}
		if got := j.needFor(sent.Second{Telescope: "east", Made: began.Add(at.Sub(120e9))}, at); got != want {
			t.Errorf("at %v the need is %d", at.Sub(0), got)
		}
	}
}
