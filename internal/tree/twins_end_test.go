package tree_test

import (
	"testing"
	"time"

	"umbra/internal/stream/playout"
)

// The viewer beside the first origin shows it, after its restart, what it signed itself in ignorance.
func TestARestartOfAnOriginThatIsCutOffUndoesNoEndOrReopening(t *testing.T) {
	t.Parallel()
	for _, decided := range []bool{false, true} {
		w := newTwins(t)
		viewers := w.watch(4)
		w.first.node.SetEnded(w.now, !decided)
		w.run(2 * time.Second)
		w.isolate(w.first.machine, viewers[0])
		w.run(5 * time.Second)
		w.backup.node.SetEnded(w.now, decided)
		w.run(5 * time.Second)
		w.start(w.first)
		w.run(8 * time.Second)
		w.parted = nil
		for range 200 {
			w.run(100 * time.Millisecond)
			if ended, _ := w.backup.decisions.Ended(); ended != decided {
				t.Fatalf("the backup has %v", w.backup.decisions.All())
			}
		}
		w.expectEnded("after the two have met", decided)
		w.expect("after the two have met", map[bool]playout.State{false: playout.Live, true: playout.Ended}[decided], viewers)
	}
}
