package belated

import (
	"fmt"
	"testing"

	"umbra/internal/app/director"
	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
)

// After a clock was set back, each new decision is dated above the last, and so in the future.
func TestATelescopeIsNotPassedOverWhileACutToItIsDatedInTheFuture(t *testing.T) {
	const now = 100
	var cuts []decision.Decision
	for at, telescope := range map[unit.Instant]string{now - 20: "south", now - 10: "east", now + 10: "west", now + 11: "north"} {
		cuts = append(cuts, decision.Decision{Key: decision.KeyOf(decision.ChosenKind, fmt.Sprint(at)), Value: "cut:" + telescope, Basis: decision.Decided, At: at})
	}
	j := judge{node: new(failover.Broadcaster), local: now, choices: director.ChoicesAmong(cuts)}
	for telescope, want := range map[string]bool{"south": false, "east": false, "West": true, "north": true} {
		if got := j.isChosenInFuture(telescope); got != want {
			t.Errorf("for %s it says %v", telescope, got)
		}
	}
}
