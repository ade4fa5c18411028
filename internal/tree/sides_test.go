package tree_test

import (
	"testing"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
)

func TestChunksOnTheSideOfASplitWithNextToNobodyCountAsUnseen(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		first, backup int // viewers on each side
		unseen        bool
	}{{3, 0, true}, {12, 1, true}, {3, 1, false}, {0, 0, false}} {
		w := newTwins(t)
		keeper := w.add(hasIPv4, leafUpload)
		keeper.config.Origins = w.link()
		keeper.Node = cuttable{tree.NewViewer(w.now, tree.ViewerConfig{Config: keeper.config, Keeper: true}, keeper), w, keeper}
		viewers := w.watch(c.first + c.backup)
		w.run(15 * time.Second)
		w.isolate(append(viewers[c.first:], keeper, w.backup.machine)...)
		w.run(15 * time.Second)
		if w.backup.node.Acting() == nil {
			t.Fatalf("%+v: the backup has not taken over for its side", c)
		}
		unseen := func(o *twin) bool { return o.node.Feed.SignChunk().Flags&chunk.Unseen != 0 }
		if unseen(w.backup) != c.unseen || c.first > 0 && unseen(w.first) {
			t.Errorf("%+v: the first origin's chunks are unseen: %v; the backup's: %v", c, unseen(w.first), unseen(w.backup))
		}
	}
}

func TestATakeoverThatLosesNothingIsAGapButNoSkip(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	viewers := w.watch(3)
	counters := func() tree.Counters { return viewers[0].Node.Status(w.now).Counters }
	w.run(10 * time.Second)
	w.isolate(w.first.machine)
	if w.run(10 * time.Second); counters().Gaps != 1 || counters().Skips != 0 {
		t.Errorf("a takeover gave %d gaps and %d skips", counters().Gaps, counters().Skips)
	}
	w.parted = func(a, b *machine) bool { return a == w.first.machine || a == viewers[0] }
	w.run(15 * time.Second)
	w.isolate(w.first.machine)
	if w.run(15 * time.Second); counters().Skips != 1 {
		t.Errorf("an outage gave %d skips", counters().Skips)
	}
}
