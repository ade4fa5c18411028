//go:build unix

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
	"umbra/lab/knownbug"
)

// openExport plays the export of some chunks in a browser.
func openExport(t *testing.T, chunks ...[]byte) *page {
	file := mediatest.Export(t, chunks...)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/show.mp4" {
			http.ServeContent(w, r, "show.mp4", time.Time{}, bytes.NewReader(file))
			return
		}
		io.WriteString(w, `<!doctype html><video src="show.mp4" muted autoplay onresize="heights.push(videoHeight)"></video>
			<script>var heights = [], video = document.querySelector("video")</script>`)
	}))
	t.Cleanup(site.Close)
	return openPage(t, site.URL)
}

// playExport returns the error with which the browser stops before the end, if any.
func playExport(t *testing.T, chunks ...[]byte) error {
	p := openExport(t, chunks...)
	eventually(t, "the export to end or fail", func() bool { return eval[bool](p, "video.ended || !!video.error") })
	if problem := eval[string](p, `video.error?.message ?? ""`); problem != "" {
		return errors.New(problem)
	}
	return nil
}

func TestBrowserPlaysAnExportWhoseSoundBeginsLate(t *testing.T) {
	t.Parallel()
	tone := mediatest.Encoded(t, "-ar 16000")
	must(t, playExport(t, mediatest.Soundless(t, tone), tone))
}

func TestBrowserPlaysAnExportWhoseSampleRateChanges(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, "If the sound's sample rate changes during a show, a browser stops there in the exported file, or plays on at the wrong pitch.",
		playExport(t, mediatest.Encoded(t, "-ar 48000"), mediatest.Encoded(t, "-ar 16000")))
}

func TestBrowserPlaysAndSeeksAnExportWhoseSettingsChange(t *testing.T) {
	t.Parallel()
	p := openExport(t, mediatest.Changes(t)...)
	waitFor := func(condition string) {
		eventually(t, condition, func() bool {
			if problem := eval[string](p, `video.error?.message ?? ""`); problem != "" {
				t.Fatal(problem)
			}
			return eval[bool](p, "%s", condition)
		})
	}
	waitFor("video.ended && Math.round(video.duration) == 6")
	if heights := eval[string](p, "heights.join()"); !strings.HasSuffix(heights, "360,720,360") {
		t.Errorf("the picture's heights were %s", heights)
	}
	eval[float64](p, "video.currentTime = 3")
	waitFor("!video.seeking && video.videoHeight == 720")
}

func TestReplayFollowsAQuickChangeOfSettings(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	for range 3 {
		startKeeper(t, origin.Link)
	}
	viewer := startViewer(t, origin.Link)
	const playlist = "/archive/replay/replay.m3u8"
	// waitForEncoders waits until so many different initialisation segments each head a stretch of three segments.
	// An encoder that is short of processor time pauses, and each pause begins one more stretch with the same settings.
	waitForEncoders := func(count int) {
		eventually(t, "the replay to grow", func() bool {
			_, list := viewer.get(playlist)
			settings := map[string]bool{}
			for stretch := range strings.SplitSeq(string(list), "#EXT-X-DISCONTINUITY\n") {
				if _, named, found := strings.Cut(stretch, `#EXT-X-MAP:URI="`); found && strings.Count(stretch, ".m4s") >= 3 {
					name, _, _ := strings.Cut(named, `"`)
					if code, init := viewer.get("/archive/replay/" + name); code == http.StatusOK {
						settings[string(init)] = true
					}
				}
			}
			return len(settings) == count
		})
	}
	publishClock(t, origin.RTMPURL)
	waitForEncoders(1)
	publishClock(t, origin.RTMPURL, "-vf", "scale=1280:720,setsar=1", "-ar", "44100", "-ac", "2") // takes over with no pause
	waitForEncoders(2)

	p := openPage(t, viewer.HTTP+"/browse")
	p.waitText("show-detail", "About")
	p.waitText("show-as-of", "Complete as of")
	p.tabTo("#play")
	p.press(kb.Enter)
	eventually(t, "the replay to reach the larger picture", func() bool {
		return eval[bool](p, `document.querySelector("video").videoHeight == 720`)
	})
}

func TestBrowserShowsEveryPictureAfterASlowCamera(t *testing.T) {
	t.Parallel()
	c, err := media.Parse(mediatest.Soundless(t, mediatest.Encoded(t, "-bf 0")))
	must(t, err)
	slow := media.Content{Settings: c.Settings, Video: slices.Clone(c.Video[:4])}
	for i := range slow.Video {
		slow.Video[i].DTS, slow.Video[i].Length = media.Ticks(i)*media.Second, media.Second
	}
	c.Break = true
	p := openExport(t, mediatest.Chunk(t, slow), mediatest.Chunk(t, c))
	eventually(t, "the end", func() bool { return eval[bool](p, `video.ended`) })
	if dropped := eval[int](p, `video.getVideoPlaybackQuality().droppedVideoFrames`); dropped > 0 {
		err = fmt.Errorf("it dropped %d pictures", dropped)
	}
	knownbug.Open(t, "Where an ordinary camera follows one with a picture a second, Chromium drops part of its first second.", err)
}
