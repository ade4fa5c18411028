package feed_test

import (
	"bytes"
	"strings"
	"testing"

	"umbra/internal/app/demo/clip"
	"umbra/internal/play/feed"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media/mediatest"
)

func TestAFeedStartsWithSettingsAndHasNoHoles(t *testing.T) {
	var f feed.Feed
	if _, err := f.Add(chunk.Full, 1, []byte("opaque")); err == nil {
		t.Error("bytes that are no video were taken")
	}
	seconds, err := clip.Seconds()
	if err != nil {
		t.Fatal(err)
	}
	var last *feed.Segment
	for i, content := range seconds[:6] {
		if i == 3 {
			continue // a gap
		}
		seg, err := f.Add(chunk.Full, uint64(10+i), mediatest.Chunk(t, content))
		if err != nil || seg == nil {
			t.Fatalf("chunk %d: %v", i, err)
		}
		hasSettings := bytes.Equal(seg.Bytes[4:8], []byte("ftyp"))
		if first := last == nil; hasSettings != first || strings.HasPrefix(seg.Type, `video/mp4; codecs="avc1.`) != first {
			t.Errorf("chunk %d has type %q and begins with %q", i, seg.Type, seg.Bytes[:8])
		}
		if last != nil && seg.Start != last.End {
			t.Errorf("chunk %d starts at %d, after one that ended at %d", i, seg.Start, last.End)
		}
		last = seg
	}
}
