package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
)

// liveShow gains a chunk each second. Its first search waits for a line that is down.
type liveShow struct {
	client.Index
	began time.Time
}

func (s liveShow) Search(_ context.Context, _ catalogue.Filter, found func(catalogue.Signed, []catalogue.Item)) (catalogue.Coverage, error) {
	time.Sleep(time.Until(s.began.Add(8 * time.Second)))
	for seq := range uint64(time.Since(s.began) / time.Second) {
		entry := &catalogue.Entry{Telescope: catalogue.Stream, Files: []catalogue.File{{Name: catalogue.ChunkName(1, seq), Seq: seq}}}
		found(nil, entry.Items())
	}
	return catalogue.Coverage{Current: true}, nil
}

func TestTheReplayGrowsAgainSoonAfterADrop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, chunks := httpSource{Fetcher: &client.Fetcher{Index: liveShow{began: time.Now()}}}, listing{filter: catalogue.Filter{Telescope: catalogue.Stream}}
		chunks.get(t.Context(), source, listingLife)
		time.Sleep(5 * time.Second)
		if list, _, err := chunks.get(t.Context(), source, listingLife); err != nil || len(list.items) != 13 {
			t.Errorf("5 s after the line's return, the list has %d of 13 chunks: %v", len(list.items), err)
		}
	})
}

func TestAListIsNotKeptLongerBecauseItsSearchWaitedForALine(t *testing.T) {
	const drop = 8 * time.Second
	var first, later, slow searchPace
	if got := first.note(20, drop); got > time.Second {
		t.Errorf("a short list that was first asked for during a drop counts as taking %v", got)
	}
	if later.note(10_000, time.Second); later.note(10_020, drop) > 2*time.Second {
		t.Error("a long list counts as slow after one drop")
	}
	if got := slow.note(4000, 12*time.Second); got != 12*time.Second {
		t.Errorf("a long list on a slow line counts as taking %v", got)
	}
}
