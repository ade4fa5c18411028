package feed_test

import (
	"fmt"
	"testing"
	"time"

	"umbra/internal/play/feed"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/lab/knownbug"
	"umbra/lab/recut"
)

func TestAFeedHasEachPictureOnceWhereTwoOriginsCutDifferently(t *testing.T) {
	for name, cuts := range recut.Takeovers {
		var f feed.Feed
		var played media.Ticks
		for i, cut := range cuts {
			seg, err := f.Add(chunk.Full, cut.Seq(i), cut.Chunk(t))
			if err != nil {
				t.Fatal(err)
			}
			if seg != nil {
				played += seg.End - seg.Start
			}
		}
		var seen error
		if length := played.Duration().Round(time.Second / 100); length != 3*time.Second {
			seen = fmt.Errorf("if %s, three seconds play for %v", name, length)
		}
		if name == "its first keyframe's chunk has nothing new" {
			knownbug.Open(t, "Where two origins cut a stalling stream at different pictures, the replay in the page that needs no install can show part of a second twice.", seen)
		} else if seen != nil {
			t.Error(seen)
		}
	}
}
