package ingest

// Streams that have more, or less, than they should.

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"umbra/internal/base/health"
	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

func TestASecondSoundTrackIsWarnedOf(t *testing.T) {
	const two = picture + sound + sound + x264 + keys + "-t 2 -map 0 -map 1 -map 2 "
	mustPipeIn(t, encode(t, good+"-t 2")).wantNoWarning(codeSoundTracks)
	for _, codecs := range []string{"", "-c:a:0 mp2", "-c:a:1 ac3"} {
		mustPipeIn(t, encode(t, two+codecs)).wantWarning(codeSoundTracks, "-map")
	}
	for tag, warned := range map[string]bool{
		"\x95\x01mp4a\x00data":                           false,
		"\x95\x01mp4a\x01data":                           true,
		"\x95\x11mp4a\x00\x00\x00\x01a\x01\x00\x00\x01b": true,
	} {
		r := newRig(t)
		(&flvReader{session: r.camera("a").session}).audioTag(0, []byte(tag))
		if got := slices.ContainsFunc(r.health.List(), func(w health.Warning) bool { return w.Code == codeSoundTracks }); got != warned {
			t.Errorf("%q by RTMP is warned of: %v", tag, got)
		}
	}
}

func TestAHeaderThatBreaksOffAmongItsHintsIsMended(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"-profile:v baseline", "-s 160x92 -bf 3 -flags +ildct -x264-params cqm4=6,9,9,20,9,9,20,30,9,20,30,40,20,30,40,50 -vf setsar=7/5 -color_primaries bt709 -b:v 200k -maxrate 200k -bufsize 100k -nal-hrd vbr"} {
		source := encode(t, good+options+" -ac 1 -t 1")
		want, whole := mediatest.Pictures(t, source), programmeOf(mustPipeIn(t, source))
		units := unitsOf(whole.video[0])
		sps, mended := units[0], 0
		for size := len(sps) - 1; size > 0; size-- {
			var read h264.SPS
			err := read.Unmarshal(sps[:size])
			if err == nil {
				continue
			} else if read.VUI == nil {
				break // the hints begin here
			}
			units[0] = bytes.TrimRight(sps[:size], "\x00")
			whole.video[0].Data = media.JoinUnits(units)
			r := takeRTMP(t, packRTMP(seeded(1), whole))
			if len(r.made()) == 0 {
				t.Fatalf("%s: with %d of %d bytes it is refused", options, size, len(sps))
			}
			mended++
			if mended%4 == 1 && !slices.Equal(mediatest.Pictures(t, r.export()), want) {
				t.Errorf("%s: with %d of %d bytes the pictures differ", options, size, len(sps))
			}
		}
		if mended < 10 {
			t.Errorf("%s: only %d lengths were tried", options, mended)
		}
	}
}
