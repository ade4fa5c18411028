//go:build unix

package e2e

// The page that needs no install never needs a reload.

import (
	"maps"
	"net/http"
	"path"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"umbra/internal/app/site"
	"umbra/internal/net/invite"
)

// siteFor is the site of a link, with no gateway.
func siteFor(t *testing.T, link string) site.Files {
	t.Helper()
	files, err := plainSite()
	must(t, err)
	parsed, err := invite.Parse(link)
	must(t, err)
	files, err = site.WithLink(t.Context(), files, parsed)
	must(t, err)
	return files
}

// flakyHost cuts off the requests for which lose is true, and counts them.
func flakyHost(files http.Handler, lost *atomic.Int32, lose func(name string) bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if lose(path.Base(r.URL.Path)) {
			lost.Add(1)
			panic(http.ErrAbortHandler)
		}
		files.ServeHTTP(w, r)
	})
}

func waitArchived(t *testing.T, origin *node, seconds int) {
	t.Helper()
	eventually(t, "the show to be archived", func() bool {
		var listing struct{ Total int }
		origin.awaitList("/archive/items?stream=1&limit=1", &listing)
		return listing.Total >= seconds
	})
}

func TestBothPagesPlayAgainWhenTheBroadcastIsReopened(t *testing.T) {
	t.Parallel()
	origin, _, _, program := startWatching(t)
	pages := []*page{openPage(t, serveSite(t, origin.Link).HTTP), program}
	pages[0].waitFresh("opening the page")
	origin.control("end", "", http.StatusNoContent)
	for _, p := range pages {
		p.waitText("replay", "Watch it again")
	}
	eventually(t, "the video to run out", func() bool { return eval[bool](pages[0], `document.querySelector("video").ended`) })
	eventually(t, "its last picture to be old", func() bool { return pages[0].pictureLag() > livePromise })
	eval[bool](pages[0], `(window.falseLooks = 0, setInterval(() => (falseLooks += document.getElementById("state").textContent.startsWith("Live") && document.querySelector("video").ended), 100) > 0)`)
	origin.control("reopen", "", http.StatusNoContent)
	for _, p := range pages {
		p.waitFresh("the reopening")
		p.waitText("state", "Live")
		p.refuseText("state", "gap")
	}
	if looks := eval[int](pages[0], "falseLooks"); looks > 0 {
		t.Errorf("the page said that it was live over the last picture, for %d tenths of a second", looks)
	}
}

// holeAtNewSettings leaves a hole of 80 ms before the second encoder's video, as one with B-frames does now and then.
const holeAtNewSettings = `{
	const { set } = Object.getOwnPropertyDescriptor(Worker.prototype, "onmessage");
	let encoders = 0;
	Object.defineProperty(Worker.prototype, "onmessage", { set(take) {
		set.call(this, (event) => { if (event.data.type) encoders++; if (event.data.kind === "segment") event.data.bytes.late = encoders > 1; take(event) });
	} });
	const append = SourceBuffer.prototype.appendBuffer;
	SourceBuffer.prototype.appendBuffer = function (bytes) {
		if (bytes.late) this.timestampOffset += 0.08;
		append.call(this, bytes);
	};
	setInterval(() => (window.sawHole ||= document.querySelector("video")?.buffered.length > 1), 50);
}`

func TestTheBrowsersReplayStepsOverAHoleAtAChangeOfEncoder(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	for range 3 {
		startKeeper(t, origin.Link)
	}
	began := time.Now()
	encoder := publishClock(t, origin.RTMPURL)
	waitArchived(t, origin, 3)
	encoder.kill()
	changed := time.Now()
	publishClock(t, origin.RTMPURL, "-vf", "scale=768:432", "-bf", "2")
	waitArchived(t, origin, int(changed.Sub(began).Seconds())+10)

	p := openPrepared(t, serveSite(t, origin.Link).HTTP, holeAtNewSettings+`; if (!location.search) location.search = "replay"`)
	eventually(t, "a picture from well after the change", func() bool { return p.pictureLag() < time.Since(changed)-6*time.Second })
	if !eval[bool](p, "window.sawHole") {
		t.Error("the video had no hole")
	}
}

func TestThePageLoadsWhateverDownloadFailsAtFirst(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	files := siteFor(t, origin.Link)
	p := openBrowser(t)
	for file, says := range map[string]string{"node.bin": "could not be downloaded", "wasm_exec.js": "could not be downloaded", "stage.js": ""} {
		var lost atomic.Int32
		var mended atomic.Bool
		p.visit(serve(t, flakyHost(files, &lost, func(name string) bool { return name == file && !mended.Load() })))
		eventually(t, file+" to be lost", func() bool { return lost.Load() > 0 })
		if says != "" {
			p.waitText("curtain-detail", says)
		}
		mended.Store(true)
		p.waitLoaded()
		p.waitFresh("the loss of " + file)
	}
}

func TestThePagePlaysAtAHostThatDropsTheFoldersSlash(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	files := siteFor(t, origin.Link)
	p := openBrowser(t)
	p.visit(serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/") {
			http.Redirect(w, r, "/eclipse", http.StatusPermanentRedirect)
			return
		}
		http.StripPrefix("/eclipse", files).ServeHTTP(w, r)
	})) + "/eclipse")
	p.waitFresh("opening the page")
	p.look("site-without-slash")
}

// gatewaySite starts a gateway, and writes a site that names it.
func gatewaySite(t *testing.T, link string) site.Files {
	t.Helper()
	gateway := ownPort(t)
	startNode(t, nodeCommand(t, "relay", link, "--gateway", gateway))
	files, err := writeSite(link, "--gateway", "http://"+gateway)
	must(t, err)
	return files
}

// waitGatewayPicture waits for a picture that was made after the call.
func (p *page) waitGatewayPicture(after string) {
	p.t.Helper()
	began := time.Now()
	eventually(p.t, "the gateway's picture after "+after, func() bool {
		return p.pictureLag() < time.Since(began) && p.text("state") == "Not verified" && p.text("curtain-title") == ""
	})
}

func TestAPageWithAGatewayWaitsForAnOriginThatStartsLate(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t), "--starts", time.Now().Add(time.Hour).Format(time.RFC3339))
	origin.kill()
	files, err := writeSite(origin.Link, "--gateway", "http://"+ownPort(t))
	must(t, err)
	var lost atomic.Int32
	p := openBrowser(t)
	// The visitor's network is away just when the page turns to the gateway.
	p.visit(serve(t, flakyHost(files, &lost, func(name string) bool { return strings.HasPrefix(name, "hls.") })))
	eventually(t, "the page to turn to the gateway", func() bool { return lost.Load() > 0 })
	p.waitText("curtain-detail", "not yet started")

	origin = origin.restart()
	p.waitText("curtain-title", "Starts in")
	publishClock(t, origin.RTMPURL)
	p.waitFresh("the start")
}

func TestAPageOnTheGatewayPlaysAgainAfterAReopeningAndAnOutage(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	encoder := publishClock(t, origin.RTMPURL)
	var lost atomic.Int32
	p := openBrowser(t)
	p.prepare("delete window.RTCPeerConnection")
	p.visit(serve(t, flakyHost(gatewaySite(t, origin.Link), &lost, func(name string) bool { return strings.HasPrefix(name, "hls.") && lost.Load() < 3 })))
	p.waitGatewayPicture("a failed download of its player")

	origin.control("end", "", http.StatusNoContent)
	p.waitText("state", "Ended")
	origin.control("reopen", "", http.StatusNoContent)
	p.waitGatewayPicture("the reopening")

	// The gateway goes on serving its last playlist, which must not be played again.
	encoder.kill()
	p.waitText("curtain-title", "Waiting for the organisers' gateway")
	for range 24 {
		time.Sleep(500 * time.Millisecond)
		if p.text("curtain-title") == "" {
			t.Fatal("the page plays old video again")
		}
	}
	publishClock(t, origin.RTMPURL)
	p.waitGatewayPicture("the encoder's return")
}

// waitLoaded waits for the page's node to run. Until then the page may load itself again, which cuts a question short.
func (p *page) waitLoaded() {
	p.t.Helper()
	eventually(p.t, "the page to load", func() bool {
		audience, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string](`document.getElementById("carrying").textContent`))
		return audience != ""
	})
}

// These encoders send an IDR frame only once, and the page is opened after it has left the playlist.
func TestAPageOnTheGatewayStartsAtARecoveryPoint(t *testing.T) {
	t.Parallel()
	for _, settings := range []string{"intra-refresh=1", "open-gop=1:bframes=3:b-adapt=0"} {
		t.Run(settings, func(t *testing.T) {
			t.Parallel()
			origin := startOrigin(t)
			publishClock(t, origin.RTMPURL, "-x264-params", settings)
			address := serve(t, gatewaySite(t, origin.Link))
			eventually(t, "the IDR frame to be long past", func() bool {
				var s struct{ Encoder struct{ Chunks int } }
				origin.getJSON("/status", &s)
				return s.Encoder.Chunks > 12
			})
			p := openBrowser(t)
			p.prepare("delete window.RTCPeerConnection")
			p.visit(address)
			p.waitGatewayPicture("joining at a recovery point")
		})
	}
}

func TestAPageThatHasPlayedTurnsToTheGatewayWhenItIsCutOff(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	p, block := openBlockable(t, origin)
	block()
	p.waitGatewayPicture("the network's closing")
	eval[bool](p, "window.blocked = false")
	p.waitFresh("the network's opening")
}

func TestAPageThatWasWrittenWithNoOriginOpensTheReplay(t *testing.T) {
	t.Parallel()
	files := maps.Clone(siteFor(t, someLink))
	files[site.Home] = regexp.MustCompile(`"origins":\[[^]]*]`).ReplaceAll(files[site.Home], []byte(`"origins":[]`))
	p := openBrowser(t)
	p.visit(serve(t, files))
	eventually(t, "the replay, with no link to a live page", func() bool {
		return eval[bool](p, `(link => link.textContent === "Return to live" && !link.checkVisibility())(document.getElementById("other-view"))`)
	})
}

func TestTheBrowsersReplayGoesOnWhereTheEncoderDroppedPictures(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	for range 3 {
		startKeeper(t, origin.Link)
	}
	publish(t, origin.RTMPURL, "-vf", "select='lt(t,3)+gte(t,8)'", "-fps_mode", "passthrough")
	waitArchived(t, origin, 8)
	p := openPage(t, serveSite(t, origin.Link).HTTP+"/?replay")
	eventually(t, "video on both sides of a wide hole", func() bool {
		return eval[bool](p, `(({buffered: b}) => Array.from({length: b.length}).some((_, i) => i > 0 && b.start(i) - b.end(i - 1) > 4))(document.querySelector("video"))`)
	})
	eventually(t, "the picture to move on beyond it", func() bool {
		return eval[bool](p, `document.querySelector("video").currentTime > 9`)
	})
}
