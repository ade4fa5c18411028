//go:build unix

package e2e

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
)

const (
	pictureTarget = 4 * time.Second // how close to the source the picture should be
	livePromise   = 8 * time.Second // beyond which the page may not say "Live"
)

// waitFresh waits for a picture that was made after the call and is close to
// live, and for the page to say so.
func (p *page) waitFresh(after string) {
	p.t.Helper()
	began := time.Now()
	eventually(p.t, "a fresh picture after "+after, func() bool {
		return p.pictureLag() < min(pictureTarget, time.Since(began)) && strings.HasPrefix(p.text("state"), "Live")
	})
	p.t.Logf("a fresh picture %.1f s after %s", time.Since(began).Seconds(), after)
}

// startWatching puts the clock stream on a screen, one hop from the origin.
func startWatching(t *testing.T, encoderOptions ...string) (origin, viewer *node, encoder *process, p *page) {
	origin = startOrigin(t, "--listen", ownPort(t))
	encoder = publishClock(t, origin.RTMPURL, encoderOptions...)
	viewer = startViewer(t, origin.Link)
	p = openPage(t, viewer.HTTP)
	eval[bool](p, "window.neverReloaded = true")
	t.Cleanup(func() {
		if !eval[bool](p, "window.neverReloaded === true") {
			t.Error("the page was reloaded")
		}
	})
	p.waitFresh("the start")
	return origin, viewer, encoder, p
}

func TestPictureThreeHopsDown(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--upload", oneSlot)
	publishClock(t, origin.RTMPURL)
	relays, viewer := startThreeHops(t, origin)
	p := openPage(t, viewer.HTTP)
	p.waitFresh("opening the page")
	p.waitText("depth", "3")

	var lags, errors []time.Duration
	for range 50 {
		time.Sleep(200 * time.Millisecond)
		lag := p.pictureLag()
		var said float64
		fmt.Sscan(p.text("lag"), &said)
		lags = append(lags, lag)
		errors = append(errors, (lag - time.Duration(said*float64(time.Second))).Abs())
	}
	slices.Sort(lags)
	slices.Sort(errors)
	t.Logf("picture lag: median %v, worst %v; the page's own figure is off by %v (median)", lags[25], lags[49], errors[25])
	if lags[25] > pictureTarget {
		t.Errorf("the picture is %v behind the source", lags[25])
	}
	if errors[25] > time.Second {
		t.Errorf("the page's figure for the lag is off by %v", errors[25])
	}

	first, second := openPage(t, relays[0].HTTP), openPage(t, relays[1].HTTP)
	eventually(t, "each relay's page to count those below it", func() bool {
		said := []string{first.text("carrying"), second.text("carrying")}
		if relays[0].status().Depth == 1 {
			slices.Reverse(said)
		}
		return slices.Equal(said, []string{"You are carrying 1 person", "You are carrying 2 people"})
	})
}

func TestPictureThroughEncoderAndOriginRestarts(t *testing.T) {
	t.Parallel()
	origin, _, encoder, p := startWatching(t)

	encoder.kill()
	p.waitText("state", "Source offline")
	p.look("viewer-source-offline")
	encoder = publishClock(t, origin.RTMPURL, "-vf", "scale=768:432")
	p.waitFresh("an encoder restart with another size")

	origin.kill()
	encoder.kill()
	p.waitText("state", "Behind")
	publishClock(t, origin.restart().RTMPURL)
	p.waitFresh("an origin restart")
}

func TestPictureThroughAGapAndAViewerRestart(t *testing.T) {
	t.Parallel()
	_, viewer, _, p := startWatching(t)

	viewer.signal(syscall.SIGSTOP) // as when a laptop sleeps
	p.waitText("state", "Not running")
	time.Sleep(livePromise)
	viewer.signal(syscall.SIGCONT)
	p.waitText("state", "after a gap")
	p.waitFresh("a gap")

	viewer.restart()
	p.waitFresh("a restart of the viewer")
}

// umbra has every chunk on time here, so only the picture can show that it is behind.
func TestBehindIsJudgedFromThePicture(t *testing.T) {
	t.Parallel()
	_, viewer, _, p := startWatching(t)
	block := func(patterns ...*network.BlockPattern) {
		_, err := chromedp.Call(p.ctx, network.SetBlockedURLs, network.SetBlockedURLsParams{URLPatterns: patterns})
		must(t, err)
	}

	block(&network.BlockPattern{URLPattern: viewer.HTTP + "/live/*", Block: true})
	newest := time.Now().Add(-pictureTarget) // when the newest frame shown was made
	eventually(t, "the picture to fall out of the promise", func() bool {
		if made := time.Now().Add(-p.pictureLag()); made.After(newest) {
			newest = made
		}
		return time.Since(newest) > livePromise
	})
	for range 30 {
		if state := p.text("state"); state != "Behind" {
			t.Fatalf("with the picture frozen the page says %q", state)
		}
		time.Sleep(200 * time.Millisecond)
	}
	if state := viewer.status().State; state != "live" {
		t.Fatalf("umbra itself is %s, so this shows nothing", state)
	}
	block()
	p.waitFresh("the browser's own stall")
}

func TestScrollingAwayAndPausing(t *testing.T) {
	t.Parallel()
	_, _, _, p := startWatching(t)
	run(p, chromedp.EmulateViewport(360, 300))
	eval[bool](p, "scrollTo(0, 5000), true")
	time.Sleep(livePromise)
	if state := p.text("state"); state != "Live" {
		t.Errorf("with the picture scrolled out of sight the page says %q", state)
	}

	p.asDesktop()
	p.tabTo("video")
	p.press(" ")
	p.waitText("state", "Paused")
	time.Sleep(livePromise)
	p.press(" ")
	p.waitText("state", "Not live")
	p.click("#go-live")
	p.waitFresh("a pause")
}

// Older iPhones have no Media Source, and play HLS by themselves, as Chromium can.
func TestPictureWithTheBrowsersOwnHLS(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	viewer := startViewer(t, origin.Link)
	p := openPage(t, viewer.HTTP+"/status")
	_, err := chromedp.Call(p.ctx, cdppage.AddScriptToEvaluateOnNewDocument,
		cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: "delete window.MediaSource; delete window.ManagedMediaSource"})
	must(t, err)
	p.visit(viewer.HTTP)
	eventually(t, "a live picture", func() bool { return p.pictureLag() < livePromise })
	if source := eval[string](p, `document.querySelector("video").src`); source != viewer.HTTP+"/live.m3u8" {
		t.Errorf("the video plays %s, not the playlist itself", source)
	}
}

// OBS's default puts a keyframe only every 250 frames.
func TestPictureWithRareKeyframesAndNoSound(t *testing.T) {
	t.Parallel()
	_, viewer, _, p := startWatching(t, "-g", "250", "-an")
	p.visit(viewer.HTTP) // joins between two keyframes
	eval[bool](p, "window.neverReloaded = true")
	p.waitFresh("joining between keyframes")
}

// These encoders send an IDR frame only once, and the page is opened after it has left the playlist.
func TestPictureWithOnlyRecoveryPoints(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]string{
		"intra refresh":             "intra-refresh=1",
		"open GOP":                  "open-gop=1:bframes=3:b-adapt=0:b-pyramid=none",
		"open GOP with a B-pyramid": "open-gop=1:bframes=3:b-adapt=0:b-pyramid=normal",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin := startOrigin(t)
			publishClock(t, origin.RTMPURL, "-x264-params", settings)
			eventually(t, "the IDR frame to be long past", func() bool {
				var s struct{ Encoder struct{ Chunks int } }
				origin.getJSON("/status", &s)
				return s.Encoder.Chunks > 6
			})
			p := openPage(t, startViewer(t, origin.Link).HTTP)
			p.waitFresh("joining at a recovery point")
			time.Sleep(3 * time.Second)
			p.waitFresh("some more recovery points")
		})
	}
}
