package play

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"umbra/internal/stream/media"
)

// slowThenUsual has three pictures at one a second, of which the last is a B-frame, and then another encoder's second.
func slowThenUsual(t *testing.T) (replay Replay) {
	var chunks [][]byte
	for i, delay := range []media.Ticks{2, 3, 1} {
		chunks = append(chunks, second(t, 0, i == 0, func(c *media.Content) {
			c.Video, c.Audio = c.Video[:1], nil
			c.Video[0].DTS, c.Video[0].Delay, c.Video[0].Length = media.Ticks(10+i)*media.Second, delay*media.Second, media.Second
		}))
	}
	chunks = append(chunks, second(t, 1, true))
	for i := range chunks {
		replay.Entries = append(replay.Entries, Entry{Seq: uint64(i), Time: epoch.Add(time.Duration(i) * time.Second), Keyframe: i%3 == 0, Break: i%3 == 0})
	}
	replay.Load = func(_ context.Context, seq uint64) ([]byte, error) { return chunks[seq], nil }
	return replay
}

func (rp Replay) fetchSegment(t *testing.T, name string) media.Content {
	t.Helper()
	data := rp.fetch(name)
	c, err := media.Parse(append(media.Head(nil, false), data[strings.Index(data, "moof")-4:]...))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestAStretchThatEndsWithABFrameLastsUntilItsLastPictureHasBeenShown(t *testing.T) {
	const end = 15 * media.Second
	c := slowThenUsual(t).fetchSegment(t, fmt.Sprintf("2.m4s?browser=next&%s=3", thenQuery))
	for track, frames := range map[string][]media.Frame{"sound": c.Audio, "last decoded picture": c.Video} {
		if off := (media.ShownEnd(frames) - end).Duration(); off.Abs() > 50*time.Millisecond {
			t.Errorf("its %s ends %v from there", track, off)
		}
	}
}
