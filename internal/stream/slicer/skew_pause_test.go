package slicer

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
)

func TestALaterFeedIsStillDatedBackAfterAPause(t *testing.T) {
	const later = 3 * time.Second
	for reconnects, want := range map[bool]time.Duration{false: later, true: 0} {
		b, now := Buffer{Fingerprint: func(p []byte) uint64 { return uint64(p[0]) }}, unit.Instant(1e18)
		for _, letter := range []byte("abc") {
			b.OtherHas(now, uint64(letter), now.Add(-later))
			b.Begin(now, Start{Made: now})
			b.Write([]byte{letter})
			b.End()
			now = now.Add(time.Second)
		}
		b.Interrupted()
		if back := now.Sub(b.Begin(now, Start{Made: now, Break: reconnects}).Made); back != want {
			t.Errorf("with a new connection: %v, its chunk is dated %v back", reconnects, back)
		}
	}
}
