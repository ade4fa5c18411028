package tree_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/tree"
	"umbra/internal/tree/failover"
)

// screen records the encoder's seconds that a viewer plays.
type screen struct {
	*machine
	seconds []int
	sizes   []int
}

func (s *screen) Play(c *chunk.Chunk) {
	s.sizes = append(s.sizes, len(c.Bytes()))
	s.seconds = append(s.seconds, int(time.Duration(binary.BigEndian.Uint64(c.Bytes())-1e18)/time.Second))
}

// skipped counts the seconds that are missing between those that were played. It fails the test if one comes twice.
func (s *screen) skipped() int {
	if !slices.IsSorted(s.seconds) || len(slices.Compact(slices.Clone(s.seconds))) != len(s.seconds) {
		s.net.t.Errorf("the viewer went back: %v", s.seconds)
	}
	return s.seconds[len(s.seconds)-1] - s.seconds[0] + 1 - len(s.seconds)
}

// withLateBackup starts a show whose backup gets the stream so much later, and a viewer.
func withLateBackup(t *testing.T, later time.Duration) (*twins, *screen) {
	w := newTwins(t)
	w.backup.later, w.backup.noSource = later, true
	w.run(later)
	w.backup.noSource = false
	w.watch(2)
	s := &screen{machine: w.add(hasIPv4, leafUpload)}
	s.config.Origins = w.link()
	s.Node = tree.NewViewer(w.now, tree.ViewerConfig{Config: s.config}, s)
	w.run(6 * time.Second)
	return w, s
}

// setSource stops or starts an origin's source, between two chunks.
func (w *twins) setSource(o *twin, on bool) {
	if o.noSource = !on; o.inChunk {
		o.node.Feed.EndChunk(w.now)
		o.inChunk = false
	}
}

func forEachLagAndBreak(t *testing.T, shortest int, test func(t *testing.T, later, lasts int)) {
	for later := range 8 {
		for _, lasts := range []int{shortest, 4, 9} {
			t.Run(fmt.Sprintf("%d s later, for %d s", later, lasts), func(t *testing.T) {
				t.Parallel()
				test(t, later, lasts)
			})
		}
	}
}

func TestTheBackupFillsAHoleInTheOtherOriginsFeed(t *testing.T) {
	t.Parallel()
	forEachLagAndBreak(t, 2, func(t *testing.T, later, lasts int) {
		w, viewer := withLateBackup(t, time.Duration(later)*time.Second)
		w.setSource(w.first, false)
		w.run(time.Duration(lasts) * time.Second)
		w.setSource(w.first, true)
		w.run(20 * time.Second)
		w.expectActing("after the break", w.first, failover.SourceLost, failover.HandBack)
		if viewer.skipped() > 0 {
			t.Errorf("the viewer played %v", viewer.seconds)
		}
	})
}

// The backup cannot know in time that its own feed is about to stop too.
func TestAnEncodersRestartCostsNoMoreWithALateBackup(t *testing.T) {
	t.Parallel()
	forEachLagAndBreak(t, 2, func(t *testing.T, later, lasts int) {
		w, viewer := withLateBackup(t, time.Duration(later)*time.Second)
		for second := range later + lasts + 20 {
			w.setSource(w.first, second >= lasts)
			w.setSource(w.backup, second < later || second >= later+lasts)
			w.run(time.Second)
		}
		if viewer.skipped() != lasts || w.first.node.Acting() == nil {
			t.Errorf("the viewer played %v, and the takeovers were %q and %q", viewer.seconds, w.backup.causes, w.first.causes)
		}
	})
}

// Until the later feed has brought a chunk from after the reopening, the first origin could not know where to go on.
func TestAHandBackAfterAReopeningLosesNothing(t *testing.T) {
	t.Parallel()
	w, viewer := withLateBackup(t, 6*time.Second)
	w.setSource(w.first, false)
	w.run(2 * time.Second)
	w.setSource(w.first, true)
	w.run(2 * time.Second)
	w.first.node.SetEnded(w.now, true)
	w.run(12 * time.Second)
	w.first.node.SetEnded(w.now, false)
	reopened := int(w.now.Sub(1e18) / time.Second)
	viewer.seconds = nil
	w.run(7 * time.Second)
	w.expectActing("until the later feed is past the reopening", w.backup, failover.SourceLost)
	w.run(13 * time.Second)
	w.expectActing("after the reopening", w.first, failover.SourceLost, failover.HandBack)
	if viewer.skipped() > 0 || viewer.seconds[0] < reopened || viewer.seconds[0] > reopened+1 {
		t.Errorf("after a reopening at %d s, the viewer played %v", reopened, viewer.seconds)
	}
}
