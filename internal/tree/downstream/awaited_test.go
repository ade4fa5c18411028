package downstream

import (
	"errors"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/lab/knownbug"
)

// For 20 s the origin hears the questions, and none of its answers gets out. So no viewer can have come back.
func TestSlotsAreKeptUntilAnAnswerGetsOut(t *testing.T) {
	now := unit.Instant(time.Hour)
	cs := Children{awaited: awaited{viewers: 4, awayAt: now}}
	for range 20 {
		now = now.Add(time.Second)
		cs.Asked(now, 4)
	}
	var seen error
	if cs.missing(now) < 4 {
		seen = errors.New("the viewers' slots are free for joiners before any viewer could return")
	}
	knownbug.Open(t, "After a full origin could receive but not send for over 8 s, a joiner can be let in and then lose the stream.", seen)
}
