package tree_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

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
