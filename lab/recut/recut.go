// Package recut cuts the demo's clip as two origins may, for tests of what joins their chunks.
package recut

import (
	"slices"
	"testing"

	"umbra/internal/app/demo/clip"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// A Cut is a chunk that one run has made of the demo's clip. It has the pictures From to before To, counted in tenths of a second.
// The clip has a keyframe each second.
type Cut struct {
	Epoch    uint32
	From, To int
}

// Takeovers are ways in which two origins can have cut the clip's first three seconds. Each has all of their pictures.
var Takeovers = map[string][]Cut{
	"the other origin fills a hole":               {{1, 0, 3}, {2, 3, 6}, {1, 6, 8}, {1, 8, 10}, {1, 10, 30}},
	"it goes on from some pictures earlier":       {{1, 0, 6}, {2, 3, 8}, {2, 8, 10}, {2, 10, 30}},
	"its first chunk has nothing new":             {{1, 0, 6}, {2, 2, 4}, {2, 4, 10}, {2, 10, 30}},
	"its first chunk ends at an earlier keyframe": {{1, 0, 14}, {2, 8, 10}, {2, 10, 30}},
	"it begins at a keyframe within a chunk":      {{1, 0, 14}, {2, 10, 20}, {2, 20, 30}},
	"their chunks alternate":                      {{1, 0, 8}, {1, 8, 17}, {2, 10, 20}, {1, 17, 27}, {2, 20, 30}},
	"one chunk lies across a keyframe":            {{1, 0, 10}, {2, 7, 16}, {1, 10, 20}, {1, 20, 30}},
	"its first keyframe's chunk has nothing new":  {{1, 0, 14}, {2, 10, 12}, {2, 12, 30}},
}

// Seq returns a number for the cut at an index of its list.
func (c Cut) Seq(index int) uint64 { return chunk.Number(c.Epoch, 100*c.Epoch+uint32(index)) }

// Chunk returns the cut's bytes. Each run has a timeline of its own.
func (c Cut) Chunk(t testing.TB) []byte {
	t.Helper()
	seconds, err := clip.Seconds()
	if err != nil {
		t.Fatal(err)
	}
	var video, sound []media.Frame
	for _, s := range seconds {
		shift := media.Ticks(c.Epoch) * 1000 * media.Second
		video, sound = append(video, media.Shifted(s.Video, shift)...), append(sound, media.Shifted(s.Audio, shift)...)
	}
	from, to := c.From*len(seconds[0].Video)/10, c.To*len(seconds[0].Video)/10
	content := media.Content{Video: video[from:to], Follows: media.Lineage(0).After(video[:from]...)}
	content.Audio = slices.DeleteFunc(sound, func(f media.Frame) bool { return f.DTS < video[from].DTS || f.DTS >= video[to].DTS })
	if video[from].IDR {
		content.Settings, content.Follows = seconds[0].Settings, 0
	}
	return mediatest.Chunk(t, content)
}
