package ingest

import (
	"bytes"
	"testing"

	"umbra/internal/stream/media/mediatest"
)

func TestBFramesWithoutDecodingTimesKeepTheirTimesOfShowing(t *testing.T) {
	t.Parallel()
	for _, habit := range []string{"-bf 2 -b_strategy 0", "-bf 7 -b_strategy 0 -r 10", "-bf 1 -b_strategy 0 -r 2 -g 4"} {
		t.Run(habit, func(t *testing.T) {
			t.Parallel()
			expectTimesOfShowing(t, mediatest.FFmpeg(t, nil, "-f lavfi -i testsrc2=s=160x90:r=30:d=3 -c:v libx264 -g 30 "+habit+" -f mpegts -"))
		})
	}
}

func expectTimesOfShowing(t *testing.T, sound []byte) {
	// Each picture's PES header says that it has both times. With the flag for the second cleared, that one is only filling.
	onlyShowing := bytes.ReplaceAll(sound, []byte("\x00\x00\x01\xe0\x00\x00\x80\xc0"), []byte("\x00\x00\x01\xe0\x00\x00\x80\x80"))
	want, got := programmeOf(takeTS(t, bytes.NewReader(sound))).video, programmeOf(takeTS(t, bytes.NewReader(onlyShowing))).video
	if bytes.Equal(sound, onlyShowing) || len(got) != len(want) {
		t.Fatalf("the times were not taken out, or %d of %d pictures came", len(got), len(want))
	}
	for i := range got {
		if off := got[i].DTS + got[i].Delay - got[0].DTS - got[0].Delay - (want[i].DTS + want[i].Delay - want[0].DTS - want[0].Delay); off != 0 {
			t.Errorf("picture %d is shown %v from its time", i, off.Duration())
		}
		// Only the first B-frames come as a surprise.
		if i > 0 && got[i].DTS <= got[i-1].DTS || i > 10 && got[i].Delay < 0 {
			t.Errorf("picture %d is decoded %v after the last, and shown %v after that", i, (got[i].DTS - got[i-1].DTS).Duration(), got[i].Delay.Duration())
		}
	}
}
