package media_test

import (
	"testing"

	"umbra/internal/stream/media"
)

// A slow camera's sound comes in lumps, so that a picture may have none though it never stops.
func TestSilenceNeverMakesUnbrokenSoundGoBack(t *testing.T) {
	const at = 1000 * media.Second
	settings := media.Settings{SPS: []byte{1}, PPS: []byte{2}, Audio: media.Audio{Rate: 48000, Channels: 2}}
	one := settings.Audio.Span(1)
	segment := func(dts media.Ticks, sound ...media.Frame) *media.Segment {
		return media.Standalone(media.Content{Video: []media.Frame{{DTS: dts, Length: media.Second}}, Audio: sound}, settings, false)
	}
	for _, heardUntil := range []media.Ticks{at - media.Second/5, at + media.Second/20, at + media.Second*4/5} {
		before, seg := segment(at-media.Second, media.Frame{DTS: heardUntil - one, Length: one, Data: []byte{1}}), segment(at)
		seg.JoinSound(before)
		seg.YieldToSound(before, []media.Frame{{DTS: heardUntil}})
		if len(seg.Audio) == 0 {
			t.Fatal("the segment has no sound")
		}
		if first, last := seg.Audio[0].DTS, seg.Audio[len(seg.Audio)-1].DTS; first < heardUntil-one || last >= heardUntil {
			t.Errorf("between frames at %d and %d, the sound goes from %d to %d", heardUntil-one, heardUntil, first, last)
		}
	}
}
