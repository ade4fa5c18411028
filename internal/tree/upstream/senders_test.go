package upstream

import (
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
)

// Just after a move, the viewer gives up on a whole search's candidates, none of which has answered.
func TestCandidatesThatSentNothingDoNotHideTheOldParent(t *testing.T) {
	var u Upstream
	now, old := unit.Instant(1e18), identity.OfExchangeKey([]byte("old"))
	u.parent.others.heard(now, old)
	if now = now.Add(100 * time.Millisecond); !slices.Contains(u.AlsoFrom(now), old) {
		t.Fatal("even with no candidates it is not named")
	}
	for candidate := range byte(maxAttempts) {
		u.parent.others.heard(now, identity.OfExchangeKey([]byte{candidate}))
	}
	if !slices.Contains(u.AlsoFrom(now), old) {
		t.Error("the peer that sent the stream until 0.1 s ago is not named")
	}
}
