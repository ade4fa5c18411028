package parent

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
)

// Just after a move, the viewer gives up on a whole search's candidates, none of which has answered.
func TestCandidatesThatSentNothingDoNotHideTheOldParent(t *testing.T) {
	var p Parent
	now, old := unit.Instant(1e18), identity.OfExchangeKey([]byte("old"))
	p.others.heard(now, old)
	if now = now.Add(100 * time.Millisecond); !slices.Contains(p.AlsoFrom(now), old) {
		t.Fatal("even with no candidates it is not named")
	}
	for candidate := range byte(12) {
		p.others.heard(now, identity.OfExchangeKey([]byte{candidate}))
	}
	if !slices.Contains(p.AlsoFrom(now), old) {
		t.Error("the peer that sent the stream until 0.1 s ago is not named")
	}
}
