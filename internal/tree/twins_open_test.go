package tree_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
	"umbra/internal/tree/failover"
	"umbra/internal/tree/pictures"
	"umbra/lab/knownbug"
)

// missedOf describes the seconds that a viewer has skipped, or is nil. It fails the test
// if there are more than so many, if the viewer has stopped, or if the replay lacks a second too.
func (w *twins) missedOf(viewer *screen, most int) error {
	w.t.Helper()
	w.replay()
	passed := int(w.now.Sub(1e18) / time.Second)
	if len(viewer.seconds) == 0 || slices.Max(viewer.seconds) < passed-4 || viewer.skipped() > most {
		w.t.Fatalf("in %d s the viewer played %v", passed, viewer.seconds)
	}
	if viewer.skipped() == 0 {
		return nil
	}
	return fmt.Errorf("the replay has every second, and the viewer played %v", viewer.seconds)
}

func TestViewersGetASecondThatOnlyTheStandbyGot(t *testing.T) {
	t.Parallel()
	w, viewer := withLateBackup(t, 0)
	w.miss(w.first, time.Second)
	w.run(10 * time.Second)
	knownbug.Open(t, "If the acting origin's feed breaks for a second or less, all viewers can miss a second that the backup has.", w.missedOf(viewer, 1))
}

func TestATakeoverCostsTheSmallPictureNoSecond(t *testing.T) {
	t.Parallel()
	const shrinkTime = 400 * time.Millisecond
	w := newTwins(t)
	var origins []*pictures.Origin
	unshown := map[uint64]bool{} // as in the program, these get no small chunk
	for _, o := range []*twin{w.first, w.backup} {
		cfg := w.nextStart(o)
		cfg.SmallRate = streamRate / 2
		archive := cfg.Unshown
		cfg.Unshown = func(c *chunk.Chunk) { unshown[c.Seq] = true; archive(c) }
		both := pictures.NewOrigin(w.now, cfg, signing{o.machine, w})
		o.node, o.Node, origins = both.Full, both, append(origins, both)
	}
	shrunk := 0
	runWithSmall := func(seconds int) {
		for range seconds {
			for w.run(shrinkTime); shrunk < len(w.archive); shrunk++ {
				for _, o := range origins { // each takes only the chunks of its own run
					if c := w.archive[shrunk]; !unshown[c.Seq] {
						o.AddSmall(c.Header, c.Bytes())
					}
				}
			}
			w.run(time.Second - shrinkTime)
		}
	}
	small := &screen{machine: w.add(hasIPv4, leafUpload)}
	small.config.Origins = w.link()
	viewer := pictures.NewViewer(w.now, pictures.ViewerConfig{ViewerConfig: tree.ViewerConfig{Config: small.config}, Small: small}, small.machine)
	viewer.SaveData(w.now, true)
	small.Node = viewer
	runWithSmall(10)
	w.missedOf(small, 0)

	w.run(shrinkTime / 2)
	w.first.Node = nil
	w.run(time.Second - shrinkTime/2)
	runWithSmall(15)
	w.expectActing("after the first origin has died", w.backup, failover.OriginSilent)
	knownbug.Open(t, "When an origin dies, viewers of the small picture can miss a second or two.", w.missedOf(small, 2))
}

// numbersPlayed records which chunks a viewer plays.
type numbersPlayed struct {
	*machine
	seqs []uint64
}

func (p *numbersPlayed) Play(c *chunk.Chunk) { p.seqs = append(p.seqs, c.Seq) }

func TestTheReplayHasWhatTheSmallSideOfASplitSaw(t *testing.T) {
	t.Parallel()
	w := newTwins(t)
	lone := &numbersPlayed{machine: w.add(hasIPv4, leafUpload)}
	lone.config.Origins = w.link()
	lone.Node = cuttable{tree.NewViewer(w.now, tree.ViewerConfig{Config: lone.config}, lone), w, lone.machine}
	w.watch(12)
	w.run(15 * time.Second)
	w.isolate(lone.machine, w.backup.machine)
	w.backup.cutsApart = true
	w.run(15 * time.Second)
	if w.backup.node.Acting() == nil {
		t.Fatal("the backup has not taken over for its side")
	}
	w.parted, w.backup.cutsApart = nil, false
	w.run(10 * time.Second)

	_, notes := w.show()
	leftOut := 0
	for _, seq := range lone.seqs {
		if slices.ContainsFunc(notes, func(n chain.Note) bool { return n.Kind == chain.Unaired && n.From <= seq && seq <= n.To }) {
			leftOut++
		}
	}
	var seen error
	if leftOut > 0 {
		seen = fmt.Errorf("%d chunks that one viewer of 13 played are left out as unaired", leftOut)
	}
	knownbug.Open(t, "If under a tenth of the audience saw other pictures during a split, the replay and `export` leave those out.", seen)
}
