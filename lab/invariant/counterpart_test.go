package invariant

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// A relay takes small children, and then sends its only full one away. That is right only if it has lost the slots of both pictures.
func TestARelayThatLosesItsLineIsJudgedByBothPicturesAsTheyAreNow(t *testing.T) {
	for smallSlots, wantBreach := range map[int]bool{0: false, 6: true} {
		full, small := newRelay(), newRelay()
		small.watch.Pair(&full.watch)
		full.setUpload(4400 * unit.Kbps)
		small.status.Rate, small.status.Upload, small.status.SafeSlots = 300*unit.Kbps, full.status.Upload, 6
		full.fill(1)
		full.status.SafeSlots = 0
		for lane := range wire.ConnID(6) {
			small.grant(lane+1, wire.Attach{Intent: wire.Rescue}, false)
		}
		small.wait(time.Second)
		small.status.SafeSlots, full.found = smallSlots, nil
		if full.sendAway(1); slices.Contains(full.found, SentAway) != wantBreach {
			t.Errorf("with %d slots for the small picture, the breaches are %v", smallSlots, full.found)
		}
	}
}
