package census

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

func TestWaitingForAChildAllocatesNothing(t *testing.T) {
	var relay Relay
	var parent Link
	children := slices.Values([]*Link{{}})
	relay.CountSelf(unit.Instant(time.Hour), wire.People{Watching: 1})
	allocations := testing.AllocsPerRun(10, func() {
		if relay.Send(&parent, children, false) != nil {
			t.Error("the count went up before the child's had come")
		}
	})
	if allocations > 0 {
		t.Errorf("each look takes %v allocations", allocations)
	}
}
