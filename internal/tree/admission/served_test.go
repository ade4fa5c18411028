package admission

import (
	"testing"
	"time"

	"umbra/internal/tuning"
)

func TestAnOriginCountsOnItsServersUntilOnlyOthersReachIt(t *testing.T) {
	var s served
	for range time.Minute / tuning.QuickRound {
		if !s.round(tuning.QuickRound) {
			t.Fatal("it gave its servers up while its own line was down")
		}
	}
	var waited time.Duration
	for s.asked = true; s.round(tuning.QuickRound) && waited < time.Minute; s.asked = true {
		waited += tuning.QuickRound
	}
	if waited < 2*tuning.EnlistEvery || waited > 3*time.Second {
		t.Errorf("it waited %v for a server to enlist", waited)
	}
}
