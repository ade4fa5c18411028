package admission

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// heldFor passes a minute, in the first seconds of which strict viewers send so many words a second. It returns for how long each class held joiners back.
func heldFor(words, seconds int) (held wire.ByClass[time.Duration]) {
	var h CrowdHold
	for round := range 240 {
		for i := round * words / 4; i < (round+1)*words/4 && round < 4*seconds; i++ {
			h.Told(wire.StrictIPv4.Set())
		}
		for class := range h.Judge(unit.Instant(time.Hour).Add(time.Duration(round)*tuning.QuickRound), tuning.Default.NeedyWords).All {
			held[class] += tuning.QuickRound
		}
	}
	return held
}

func TestACrowdHoldsJoinersOnlyWhileManyHaveNoPlace(t *testing.T) {
	if held := heldFor(1, 60); held != (wire.ByClass[time.Duration]{}) {
		t.Errorf("a trickle of viewers in need held joiners for %v", held)
	}
	held := heldFor(1000, 5)
	if d := held[wire.StrictIPv4]; d < 5*time.Second || d > 10*time.Second || held[wire.OverIPv4] != 0 {
		t.Errorf("5 s of need in one class held joiners for %v", held)
	}
	if d := heldFor(1000, 60)[wire.StrictIPv4]; d > 46*time.Second {
		t.Errorf("endless words held joiners for %v of a minute", d)
	}
}
