package tree_test

import (
	"testing"
	"time"

	"umbra/internal/tree/failover"
)

func TestAShowThatOnlyTheBackupGetsBeginsWithItsFirstSecond(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	w.first.noSource, w.backup.noSource = true, true
	viewers := w.watch(3)
	w.run(6 * time.Second)
	w.backup.noSource = false
	const seconds = 10
	w.run(seconds*time.Second + 900*time.Millisecond)
	w.expectActing("once the source sends", w.backup, failover.SourceLost)
	for _, m := range viewers {
		if played := m.Status(w.now).Counters.Chunks; played != seconds {
			t.Errorf("the viewer at %v has played %d chunks of %d", m.addrs, played, seconds)
		}
	}
}
