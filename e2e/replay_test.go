//go:build unix

package e2e

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"umbra/internal/stream/media"
	"umbra/internal/stream/media/mediatest"
)

// startArchiving starts an origin, three keepers and a viewer.
func startArchiving(t *testing.T) (origin, viewer *node) {
	origin = startOrigin(t)
	startKeepers(t, origin, 3)
	return origin, startViewer(t, origin.Link, "--http", ownPort(t))
}

func (n *node) waitReplay(segments int) {
	n.t.Helper()
	eventually(n.t, "the show to be archived", func() bool {
		_, list := n.get("/archive/replay/replay.m3u8")
		return strings.Count(string(list), ".m4s") >= segments
	})
}

// The second encoder's sound ends a second before its picture, as when one that looks ahead is stopped.
func TestTheReplayEndsAfterAChangeOfSize(t *testing.T) {
	t.Parallel()
	origin, viewer := startArchiving(t)
	large, err := media.Parse(mediatest.Encoded(t, "-s 1280x720 -b:v 500k -g 20 -bf 0 -ar 48000"))
	must(t, err)
	for _, data := range [][]byte{
		mediatest.Encoded(t, "-s 640x360 -b:v 500k -bf 0 -ar 48000 -t 1"),
		mediatest.Chunk(t, media.Content{Settings: large.Settings, Break: true, Video: large.Video[:20], Audio: large.Audio[:37]}),
		mediatest.Chunk(t, media.Content{Settings: large.Settings, Video: large.Video[20:40], Audio: large.Audio[37:41]}),
		mediatest.Chunk(t, media.Content{Settings: large.Settings, Video: large.Video[40:46]}),
	} {
		postBody(t, origin, "/source", fmt.Sprintf(`{"event":"chunk","size":%d}`+"\n%s", len(data), data))
		time.Sleep(time.Second)
	}
	viewer.waitReplay(4)
	p := openPage(t, viewer.HTTP+"/browse")
	p.click("#play")
	eventually(t, "the replay to end", func() bool {
		return eval[bool](p, `(v => v.ended && v.videoHeight == 720 && v.duration > 2.7)(document.querySelector("video"))`)
	})
}

func TestTheReplayOutlastsARestartOfUmbra(t *testing.T) {
	t.Parallel()
	origin, viewer := startArchiving(t)
	publish(t, origin.RTMPURL)
	viewer.waitReplay(9)
	origin.control("end", "", 204)
	p := openPage(t, viewer.HTTP+"/browse")
	// The player keeps only 2 s in hand, as it would keep half a minute of a long show.
	eval[bool](p, `!!Object.assign(Hls.DefaultConfig, {maxBufferLength: 2, maxMaxBufferLength: 2})`)
	p.click("#play")
	video := func(property string) float64 {
		return eval[float64](p, `document.querySelector("video").%s || 0`, property)
	}
	eventually(t, "the replay to play", func() bool { return video("currentTime") > 2 })
	whole := video("duration")
	viewer.stop()
	p.waitText("show-detail", "umbra does not answer")
	stoppedAt := video("currentTime")
	viewer.restart()
	var resumedAt float64
	eventually(t, "the replay to go on", func() bool {
		resumedAt = video("played.length && document.querySelector('video').played.start(0)")
		return p.text("curtain") == "" && video("currentTime") > stoppedAt+1
	})
	if resumedAt > stoppedAt+0.3 || video("duration") < whole-0.5 || p.text("left-out") != "" {
		t.Errorf("it stopped at %v of %v s, went on at %v of %v s, and says %q", stoppedAt, whole, resumedAt, video("duration"), p.text("left-out"))
	}
}

// Each request that needs the show's list takes longer than the page, or hls.js, waits for other answers.
func TestTheReplayWaitsForAListThatIsSlowToCome(t *testing.T) {
	t.Parallel()
	origin, viewer := startArchiving(t)
	encoder := publish(t, origin.RTMPURL)
	viewer.waitReplay(4)
	encoder.stop()
	target, err := url.Parse(viewer.HTTP)
	must(t, err)
	forward := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }}
	p := openPage(t, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("stream") || r.URL.Path == "/archive/show" || strings.HasSuffix(r.URL.Path, ".m3u8") {
			select {
			case <-time.After(31 * time.Second):
			case <-r.Context().Done():
				return
			}
		}
		forward.ServeHTTP(w, r)
	}))+"/browse")
	p.waitText("show-detail", "About")
	p.click("#play")
	eventually(t, "the curtain to rise", func() bool { return p.text("curtain") == "" })
	eventually(t, "the replay to play", func() bool { return eval[bool](p, `document.querySelector("video").currentTime > 1`) })
}

// With a B-pyramid, a decoder that jumps to a recovery point fails. Every second chunk has no keyframe.
func TestASeekInAReplayWithOpenGOPsLandsWhereItAims(t *testing.T) {
	t.Parallel()
	origin, source := startPipedOrigin(t)
	go source.Write(mediatest.FFmpeg(t, nil, "-f lavfi -i testsrc2=s=160x90:r=30 -f lavfi -i sine=r=48000 -t 32 -c:v libx264 -threads 1 -preset veryfast -pix_fmt yuv420p "+
		"-g 60 -sc_threshold 0 -x264-params open-gop=1:bframes=3:b-adapt=0:b-pyramid=normal -c:a aac -f mpegts -"))
	waitArchived(t, origin, 15)
	waitArchived(t, origin, 30)
	p := openPrepared(t, origin.HTTP+"/browse", `var playing = (v) => !v.seeking && !v.error && v.played.length > 0 && v.played.end(0) - v.played.start(0) > 1.5`)
	p.click("#play")
	eventually(t, "the replay to play", func() bool { return eval[bool](p, `playing(document.querySelector("video"))`) })
	for _, to := range []float64{16.5, 23.5, 7.5} { // ahead to a keyframe's chunk, ahead to another, and back to what is not loaded
		eval[bool](p, `(v => (window.loads = 0, v.onloadstart = () => loads++, v.currentTime = %g, true))(document.querySelector("video"))`, to)
		eventually(t, "a new decoder to play", func() bool { return eval[bool](p, `loads > 0 && playing(document.querySelector("video"))`) })
		if from := eval[float64](p, `document.querySelector("video").played.start(0)`); math.Abs(from-to) > 0.9 || p.text("left-out") != "" {
			t.Fatalf("a seek to %v s went on from %.1f s, and the page says %q", to, from, p.text("left-out"))
		}
	}
}

func TestTheSpaceBarPausesAFreshPage(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publish(t, origin.RTMPURL)
	p := openPage(t, startViewer(t, origin.Link).HTTP)
	p.waitText("state", "Live")
	p.press(" ")
	p.waitText("state", "Paused")
	p.waitText("lag", "behind live")
	p.press(" ")
	p.waitPlaysOn("Not live")
	p.click("#go-live")
	p.waitPlaysOn("Live")

	// A short pause is made up for. The page times it, since the test's own presses may come late.
	eval[bool](p, `new Promise((done) => {
		const press = () => document.body.dispatchEvent(new KeyboardEvent("keydown", {key: " ", bubbles: true}));
		press();
		setTimeout(() => (press(), setTimeout(done, 1500, true)), 500);
	})`)
	p.waitPlaysOn("Live")
}
