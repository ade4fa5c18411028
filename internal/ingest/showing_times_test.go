package ingest

import (
	"bytes"
	"fmt"
	"testing"

	"umbra/internal/stream/media/mediatest"
	"umbra/lab/knownbug"
)

func TestBFramesWithoutDecodingTimesKeepTheirTimesOfShowing(t *testing.T) {
	t.Parallel()
	sound := mediatest.FFmpeg(t, nil, "-f lavfi -i testsrc2=s=160x90:r=30:d=3 -c:v libx264 -g 30 -bf 2 -b_strategy 0 -f mpegts -")
	// Each picture's PES header says that it has both times. With the flag for the second cleared, that one is only filling.
	onlyShowing := bytes.ReplaceAll(sound, []byte("\x00\x00\x01\xe0\x00\x00\x80\xc0"), []byte("\x00\x00\x01\xe0\x00\x00\x80\x80"))
	want, got := programmeOf(takeTS(t, bytes.NewReader(sound))).video, programmeOf(takeTS(t, bytes.NewReader(onlyShowing))).video
	if bytes.Equal(sound, onlyShowing) || len(got) != len(want) {
		t.Fatalf("the times were not taken out, or %d of %d pictures came", len(got), len(want))
	}
	var wrong error
	for i := range got {
		if off := got[i].DTS + got[i].Delay - got[0].DTS - got[0].Delay - (want[i].DTS + want[i].Delay - want[0].DTS - want[0].Delay); off != 0 {
			wrong = fmt.Errorf("picture %d is shown %v from its time", i, off.Duration())
		}
	}
	knownbug.Open(t, "If MPEG-TS has B-frames and no decoding times, pictures are shown at wrong times, and browsers drop many.", wrong)
}
