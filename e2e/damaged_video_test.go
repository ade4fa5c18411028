//go:build unix

package e2e

import (
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"umbra/internal/stream/media/mediatest"
)

// damagedStream is MPEG-TS with B-frames, which has lost a datagram in each of its seconds from 5 to 11. The pictures
// that refer to a lost one make Chromium's decoder fail.
func damagedStream(t *testing.T, seconds float64, keyframeEvery int) (stream []byte) {
	const datagram = 7 * 188
	whole := mediatest.FFmpeg(t, nil, fmt.Sprintf("-f lavfi -i testsrc2=s=160x90:r=30 -f lavfi -i sine=r=48000 -t %g -c:v libx264 -threads 1 -preset veryfast -pix_fmt yuv420p "+
		"-g %d -sc_threshold 0 -b:v 150k -maxrate 150k -bufsize 150k -c:a aac -b:a 32k -f mpegts -", seconds, 30*keyframeEvery))
	datagrams := slices.Collect(slices.Chunk(whole, datagram))
	for second := 11.0; second >= 5; second-- {
		at := int((second + second/15) / seconds * float64(len(datagrams)))
		datagrams = slices.Delete(datagrams, at, at+1)
	}
	return slices.Concat(datagrams...)
}

// watchVideo counts a page's decoding errors, and notes the seconds that it plays.
const watchVideo = `var errors = 0, seen = new Set();
	addEventListener("error", (e) => errors += e.target instanceof HTMLVideoElement, true);
	addEventListener("timeupdate", (e) => e.target.seeking || seen.add(Math.floor(e.target.currentTime)), true)`

// startPipedOrigin starts an origin that reads its standard input, and three keepers.
func startPipedOrigin(t *testing.T) (origin *node, source io.Writer) {
	command := nodeCommand(t, "origin", "--rtmp", "off", "--stdin")
	source, err := command.StdinPipe()
	must(t, err)
	origin = startNode(t, command)
	startKeepers(t, origin, 3)
	return origin, source
}

func TestTheBrowsersReplayPlaysAgainIfTheDecoderRefusesItsEnd(t *testing.T) {
	t.Parallel()
	origin, source := startPipedOrigin(t)
	go source.Write(damagedStream(t, 16, 60))
	waitArchived(t, origin, 13)
	p := openPrepared(t, serveSite(t, origin.Link).HTTP+"/?replay", watchVideo)
	eventually(t, "the replay to fail, and wait at its beginning", func() bool {
		return eval[bool](p, `(v => errors > 0 && !v.error && v.paused && v.readyState > 1 && v.currentTime < 1)(document.querySelector("video"))`)
	})
	eval[bool](p, `(seen.clear(), document.querySelector("video").play(), true)`)
	eventually(t, "it to play again", func() bool { return eval[bool](p, "seen.has(1) || seen.has(2)") })
}

func TestThePagesPlayOnAfterVideoThatTheDecoderRefuses(t *testing.T) {
	t.Parallel()
	stream := damagedStream(t, 90, 1)
	origin, source := startPipedOrigin(t)
	viewer := startViewer(t, origin.Link)
	// hls.js may reset the video before its error event is delivered.
	live := openPrepared(t, viewer.HTTP, watchVideo+`; addEventListener("error", (e) => e.stopImmediatePropagation(), true)`)
	go func() { // in real time, or it would not be live
		tenth := time.NewTicker(time.Second / 10)
		defer tenth.Stop()
		for part := range slices.Chunk(stream, len(stream)/900) {
			_, err := source.Write(part)
			if err != nil {
				return
			}
			<-tenth.C
		}
	}()

	waitArchived(t, origin, 24)
	eventually(t, "the live page to play", func() bool {
		return eval[bool](live, `!document.querySelector("video").paused`) && live.text("state") == "Live"
	})
	t.Log("the live page met", eval[int](live, "errors"), "errors")

	archive, site := openPrepared(t, viewer.HTTP+"/browse", watchVideo), openPrepared(t, serveSite(t, origin.Link).HTTP+"/?replay", watchVideo)
	archive.waitText("show-detail", "About")
	archive.tabTo("#play")
	archive.press(kb.Enter)
	for name, p := range map[string]*page{"the Archive page": archive, "the browser's replay": site} {
		eventually(t, name+" to pass the damage", func() bool { return eval[bool](p, "Math.max(...seen) > 19") })
		if eval[int](p, "errors") == 0 {
			t.Errorf("the decoder of %s refused nothing, so nothing was tested", name)
		}
		if !eval[bool](p, "[15, 16, 17, 18].some((second) => seen.has(second))") {
			t.Errorf("%s showed only the seconds %s", name, eval[string](p, "[...seen].join()"))
		}
	}
}

// The page tries 1, 3 and 7 s further on, and then offers what follows from 15 s.
func TestTheArchivePageKeepsItsPlaceAfterItHasGivenUpOnTheDecoder(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	publish(t, origin.RTMPURL)
	waitArchived(t, origin, 12)
	waitArchived(t, origin, 24)
	p := openPrepared(t, origin.HTTP+"/browse", `var refuses = true;
		addEventListener("loadstart", (e) => refuses && e.target.dispatchEvent(new Event("error")), true)`)
	p.click("#play")
	p.waitText("show-detail", "Press Play to try what follows")
	time.Sleep(3 * time.Second)
	eval[bool](p, "refuses = false")
	eval[bool](p, `new Promise((loading) => (document.querySelector("video").onloadstart = () => loading(true), document.getElementById("play").click()))`)
	eventually(t, "a picture", func() bool { return eval[bool](p, `document.querySelector("video").played.length > 0`) })
	if from := eval[float64](p, `document.querySelector("video").played.start(0)`); from > 21 {
		t.Errorf("the replay went on from %.1f s", from)
	}
}

// With B-frames, two pictures from after a pause are decoded before it. The cases differ in where chunks end among those.
func TestTheArchivePageHoldsAPauseInThePicturesForItsOwnLength(t *testing.T) {
	t.Parallel()
	const seconds = 24
	for name, pause := range map[string]string{
		"before a keyframe":                 "10,15.5",
		"one picture before a keyframe":     "9.95,15.5",
		"a few pictures before a keyframe":  "9.85,15.5",
		"a long one, with little before it": "2,20",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin := startOrigin(t)
			startKeepers(t, origin, 3)
			mediatest.FFmpeg(t, nil, fmt.Sprint("-re -f lavfi -i testsrc2=s=160x90:r=30 -f lavfi -i sine=r=48000 -t ", seconds,
				" -vf select='not(between(t,", pause, "))' -fps_mode passthrough -c:v libx264 -threads 1 -preset veryfast -pix_fmt yuv420p -g 60 -sc_threshold 0 -c:a aac -f flv ", origin.RTMPURL))
			var listing struct{ Items []struct{ Time time.Time } }
			eventually(t, "the show to be archived", func() bool {
				origin.awaitList("/archive/items?stream=1", &listing)
				n := len(listing.Items)
				return n > 0 && listing.Items[n-1].Time.Sub(listing.Items[0].Time) > (seconds-2)*time.Second
			})
			p := openPage(t, origin.HTTP+"/browse")
			ended := func() bool { return eval[bool](p, `document.querySelector("video").ended`) }
			p.click("#play")
			eventually(t, "the replay to end", ended)
			if end := eval[float64](p, `document.querySelector("video").currentTime`); math.Abs(end-seconds) > 2 {
				t.Errorf("a show of %d s ends at %.1f s", seconds, end)
			}
			at := listing.Items[0].Time.Add(18 * time.Second) // a link starts 5 s early
			eval[bool](p, `new Promise((loading) => (document.querySelector("video").onloadstart = () => loading(true), location.hash = "at=%d"))`, at.UnixMilli())
			eventually(t, "the replay to end after a start within the pause", ended)
		})
	}
}
