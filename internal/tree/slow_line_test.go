package tree_test

import (
	"testing"

	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/upstream"
)

func TestAViewerWhoseLineSlowsDownIsToldSoAndStopsChangingParents(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	relays := w.join(8, hasIPv4, 10*streamRate, false)
	w.broadcast(10, streamRate, nil)
	m := w.add(hasIPv4, leafUpload)
	line := &slowLine{Node: tree.NewViewer(w.now, tree.ViewerConfig{Config: m.config}, m), rate: 100 * streamRate}
	m.Node = line
	w.broadcast(10, streamRate, nil)
	w.expect("on a fast line", playout.Live, []*machine{m})

	line.rate = streamRate / 3
	w.broadcast(15, streamRate, nil)
	moves, told := m.Status(w.now).Counters.Moves, false
	w.broadcast(30, streamRate, func() {
		// Now and then a whole chunk gets through, and the viewer is live for a moment.
		if s := m.Status(w.now); s.State != playout.Live {
			if told = s.WaitingFor == upstream.ForDownload; !told {
				t.Fatalf("the viewer is %v and waits for %q", s.State, s.WaitingFor)
			}
		}
	})
	if !told {
		t.Error("the viewer was never told that its line is too slow")
	}
	if moves = m.Status(w.now).Counters.Moves - moves; moves > 3 {
		t.Errorf("the viewer changed its parent %d times in 30 s", moves)
	}
	w.expect("beside the slow viewer", playout.Live, relays)

	line.rate = 100 * streamRate
	w.broadcast(15, streamRate, nil)
	if s := m.Status(w.now); s.State != playout.Live || s.WaitingFor != "" {
		t.Errorf("on a fast line again, the viewer is %v and waits for %q", s.State, s.WaitingFor)
	}
}
