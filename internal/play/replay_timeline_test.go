package play

import (
	"context"
	"net/http/httptest"
	"testing"
	"time"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media/mediatest"
)

// The show has both sides of a fork, one after the other, so the second begins at a time that the first has passed.
func TestFFmpegGetsEveryPictureOfAReplayWithAFork(t *testing.T) {
	chunks := map[uint64][]byte{}
	replay := Replay{Load: func(_ context.Context, seq uint64) ([]byte, error) { return chunks[seq], nil }}
	want := 0
	for run, seconds := range [][]uint64{{0, 1, 2}, {2, 3, 4}} {
		for _, n := range seconds {
			seq := chunk.Number(uint32(run), uint32(n))
			chunks[seq] = second(t, n, true)
			replay.Entries = append(replay.Entries, Entry{Seq: seq, Time: epoch.Add(time.Duration(n) * time.Second), Keyframe: true})
		}
		want += len(picturesOf(t, seconds...))
	}
	site := httptest.NewServer(replay)
	defer site.Close()
	pixels := mediatest.FFmpeg(t, nil, "-i "+site.URL+"/replay.m3u8 -an -vf scale=1:1 -fps_mode passthrough -pix_fmt gray -f rawvideo -")
	if len(pixels) != want {
		t.Errorf("ffmpeg got %d of the %d pictures", len(pixels), want)
	}
}
