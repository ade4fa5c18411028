package tree_test

import (
	"testing"
	"time"

	"umbra/internal/stream/playout"
	"umbra/internal/tree/census"
	"umbra/internal/tree/upstream"
)

func (w *internet) quality() census.Quality { return w.origin().Status(w.now).Origin.Quality }

func TestTheOriginCountsTheSecondsThatViewersWhoAreCutOffLose(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	relays := w.join(2, hasIPv4, 10*streamRate, false)
	leaves := w.join(12, hasIPv4, leafUpload, false)
	w.broadcast(25, streamRate, nil)
	unplayed := func() (chunks int) {
		for _, m := range leaves {
			s := m.Status(w.now)
			chunks += int(s.Played) - s.Counters.Chunks
		}
		return chunks
	}
	before, unplayedBefore := w.quality(), unplayed()
	if before.Recent.Lost != 0 || before.Recent.Owed < 100 || before.MaxLag > 2*time.Second {
		t.Fatalf("with all well: %+v", before)
	}
	for _, m := range relays {
		m.Node = nil
	}
	w.broadcast(10, streamRate, nil)
	if q := w.quality(); q.Recent.LostShare() < 0.1 || q.MaxLag < 7*time.Second {
		t.Errorf("10 s after most were cut off: %+v", q)
	}
	w.broadcast(20, streamRate, nil)
	cutOff := 0
	for _, m := range leaves {
		if s := m.Status(w.now); s.State == playout.Behind {
			if cutOff++; s.WaitingFor != upstream.ForRoom {
				t.Errorf("a viewer that has no place waits for %q", s.WaitingFor)
			}
		}
	}
	if got, want := w.quality().Recent.LostShare(), float64(cutOff)/12; cutOff < 9 || got < want-0.1 || got > want+0.1 {
		t.Errorf("with %d of 12 cut off, the share lost is %.2f", cutOff, got)
	}

	// Once they are back, the total is what the players themselves skipped.
	w.join(2, hasIPv4, 10*streamRate, false)
	w.broadcast(45, streamRate, nil)
	skipped, q := unplayed()-unplayedBefore, w.quality()
	if got := int(q.Total.Lost - q.Total.Queued); q.Recent.Lost != 0 || got > skipped+skipped/20 || got < skipped-skipped/20 {
		t.Errorf("the players skipped %d chunks, and the origin counts %d: %+v", skipped, got, q)
	}
}

func TestTheQueueCountsAsLostOnlyWhileThereIsAShow(t *testing.T) {
	t.Parallel()
	w := newInternet(t)
	w.join(4, hasIPv4, leafUpload, false) // twice as many as there is room for
	w.broadcast(20, streamRate, nil)
	if q := w.quality().Recent; q.LostShare() < 0.4 || q.LostShare() > 0.55 || q.GapShare() != 0 {
		t.Errorf("with half of the audience queued: %+v", q)
	}
	w.pass(20 * time.Second)
	if q := w.quality().Recent; q != (census.Seconds{}) {
		t.Errorf("with no source: %+v", q)
	}
}
