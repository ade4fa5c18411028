//go:build unix

package e2e

import (
	"fmt"
	"path/filepath"
	"testing"
)

// A hole in the video, a seek over one, or a picture that the next encoder's has overwritten would each cost pictures.
func TestTheArchivePageDecodesEveryPictureWhereAnEncoderReconnected(t *testing.T) {
	t.Parallel()
	const bFrames = "-bf 2 -x264-params b-adapt=0"
	type encoder struct {
		fps, seconds int
		options      string
	}
	for name, encoders := range map[string][]encoder{
		"30 pictures a second": {{30, 2, "-bf 0"}, {30, 2, bFrames}, {30, 2, bFrames + " -s 320x180"}},
		"one a second":         {{1, 6, bFrames + " -g 3"}, {1, 5, bFrames}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin := startOrigin(t)
			startKeepers(t, origin, 3)
			pictures, seconds := 0, 0
			for _, e := range encoders {
				clip := filepath.Join(t.TempDir(), "clip.flv")
				must(t, ffmpeg(t, fmt.Sprintf("-f lavfi -i testsrc=s=160x90:r=%d:d=%d -f lavfi -i sine=r=48000:d=%[2]d -pix_fmt yuv420p -c:v libx264 -sc_threshold 0 -c:a aac %s %s",
					e.fps, e.seconds, e.options, clip)).Run())
				must(t, ffmpeg(t, "-re -i "+clip+" -c copy -f flv "+origin.RTMPURL).Run())
				pictures, seconds = pictures+e.fps*e.seconds, seconds+e.seconds
			}
			origin.waitReplay(seconds)
			p := openPrepared(t, origin.HTTP+"/browse", `var seeks = 0; addEventListener("seeking", () => seeks++, true)`)
			p.click("#play")
			eventually(t, "the replay to end", func() bool { return eval[bool](p, `document.querySelector("video").ended`) })
			const summary = "%d pictures in 1 piece, with 0 seeks"
			got := eval[string](p, "(v => `${v.getVideoPlaybackQuality().totalVideoFrames} pictures in ${v.buffered.length} piece, with ${seeks} seeks`)(document.querySelector('video'))")
			// The first picture is shown two pictures' time after it is decoded.
			spare := eval[float64](p, `document.querySelector("video").duration`) - float64(seconds) - 2/float64(encoders[0].fps)
			if want := fmt.Sprintf(summary, pictures); got != want || spare > 0.25 {
				t.Errorf("it decoded %s, and took %.2f s longer than the show; want %s", got, spare, want)
			}
		})
	}
}

// Firefox would drop B-frames whenever it had to wait for a segment.
func TestTheArchivePageGivesASlowCamerasBFramesAHeadStart(t *testing.T) {
	t.Parallel()
	const seconds = 6
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	clip := filepath.Join(t.TempDir(), "clip.flv")
	must(t, ffmpeg(t, fmt.Sprintf("-f lavfi -i testsrc=s=160x90:r=1:d=%d -pix_fmt yuv420p -c:v libx264 -bf 2 -x264-params b-adapt=0 %s", seconds, clip)).Run())
	must(t, ffmpeg(t, "-re -i "+clip+" -c copy -f flv "+origin.RTMPURL).Run())
	origin.waitReplay(seconds)
	p := openPrepared(t, origin.HTTP+"/browse", `var waited = false; addEventListener("pause", ({target}) => waited ||= !target.ended, true)`)
	p.click("#play")
	eventually(t, "the replay to end", func() bool { return eval[bool](p, `document.querySelector("video").ended`) })
	if !eval[bool](p, "waited") {
		t.Error("it began to play with the first segment")
	}
}
