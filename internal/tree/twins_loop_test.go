package tree_test

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/stream/playout"
)

// In a rehearsal, each origin may have an encoder of its own that loops one clip.
func TestATakeoverDuringALoopLeavesViewersLive(t *testing.T) {
	t.Parallel()
	for _, loop := range []time.Duration{4 * time.Second, 7 * time.Second} {
		for _, apart := range []time.Duration{0, 2 * time.Second, loop - time.Second} {
			w := newTwins(t)
			w.loop, w.backup.later = loop, apart
			viewers := w.watch(3)
			w.run(10 * time.Second)
			before := viewers[0].Status(w.now).Counters.Chunks
			w.first.Node = nil
			w.run(15 * time.Second)
			name := fmt.Sprintf("with a loop of %v, sent %v apart", loop, apart)
			w.expect(name, playout.Live, viewers)
			// The clip goes on where it was if that is within a second.
			if s := viewers[0].Status(w.now); s.Counters.Chunks-before < 14 || s.Lag > 2*time.Second {
				t.Errorf("%s, a viewer played %d of 15 s, and is %v late", name, s.Counters.Chunks-before, s.Lag)
			}
		}
	}
}
