package e2e

// What people get who have only the small picture: in the queue, and from a gateway.

import (
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"umbra/internal/base/unit"
)

// loudness is a script for the highest sample that the page's video sounds just now.
const loudness = `{
	if (!self.meter) {
		const context = new AudioContext();
		self.meter = context.createMediaElementSource(document.querySelector("video")).connect(context.createAnalyser());
		meter.connect(context.destination);
	}
	const samples = new Float32Array(meter.fftSize);
	meter.getFloatTimeDomainData(samples);
	Math.max(...samples);
}`

func (p *page) waitNewPicture(what string) {
	p.t.Helper()
	began := time.Now()
	eventually(p.t, what, func() bool { return p.pictureLag() < time.Since(began) })
}

func TestQueuedPagesPlayTheSmallPictureAndHearTheOperator(t *testing.T) {
	t.Parallel()
	origin := startTwoPictures(t, "encoded", "--upload", "9Mbps", "--title", "Totality from Luxor")
	var viewers []*node
	for len(viewers) == 0 || viewers[len(viewers)-1].status().State != "queued" {
		viewer := startViewer(t, origin.Link, "--max-upload", "100kbps")
		eventually(t, "a place, or the queue", func() bool {
			s := viewer.showing()
			return s.State == "live" && (s.Picture == "full" || s.Why == "room")
		})
		viewers = append(viewers, viewer)
	}
	queued := viewers[len(viewers)-1]
	pages := map[string]*page{
		"program": openPage(t, queued.HTTP),
		"site":    openPrepared(t, serveSite(t, origin.Link).HTTP, `localStorage.setItem("umbra-relay", "off")`),
	}
	for name, p := range pages {
		p.waitText("quality-notice", "no place for you")
		p.waitText("state", "Live")
		p.waitNewPicture("the small picture")
		run(p, chromedp.Click("#sound"))
		eventually(t, "sound on the page of the "+name, func() bool { return eval[float64](p, "%s", loudness) > 0.05 })
	}
	origin.control("announce", `{"text":"Put your eclipse glasses back ON now.","seconds":600}`, http.StatusNoContent)
	origin.control("mark", `{"name":"Third contact"}`, http.StatusNoContent)
	for name, p := range pages {
		p.waitText("title", "Totality from Luxor")
		p.waitText("announcement", "glasses")
		p.waitText("chapters", "Third contact")
		p.look("small-" + name)
	}

	guest := pages["program"]
	run(guest, chromedp.Click("#save-data"))
	guest.waitText("quality-notice", "Only the owner")
	for language, button := range map[string]string{"ar": "توفير البيانات", "es": "Ahorrar datos", "fr": "Économiser les données"} {
		guest.visit(queued.HTTP + "/?lang=" + language)
		guest.waitText("save-data", button)
		guest.waitText("lag", " ")
		guest.look("small-" + language)
		run(guest, chromedp.EmulateViewport(360, 740))
		if over := eval[string](guest, overAnnouncement); over != "" {
			t.Errorf("in %s the announcement is covered by %s", language, over)
		}
	}

	for _, viewer := range viewers {
		viewer.kill()
	}
	pages["site"].waitText("quality-notice", "This is the full picture")
	pages["site"].waitNewPicture("the full picture")
}

// slowLine passes a server's answers on at the rate that it holds. Zero is no limit.
type slowLine struct {
	httputil.ReverseProxy
	rate atomic.Int64
}

func newSlowLine(host string) *slowLine {
	l := new(slowLine)
	l.Rewrite = func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: host}) }
	l.ErrorHandler, l.FlushInterval = quietly, -1
	l.ModifyResponse = func(r *http.Response) error {
		r.Body = slowBody{r.Body, l}
		return nil
	}
	return l
}

type slowBody struct {
	io.ReadCloser
	line *slowLine
}

func (b slowBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), 4000)])
	if rate := b.line.rate.Load(); rate > 0 {
		time.Sleep(time.Duration(8*n) * time.Second / time.Duration(rate))
	}
	return n, err
}

func TestAGatewaysSmallVariantServesSlowLinesAndOtherPlayers(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL, strings.Fields("-preset ultrafast -threads 1 -g 60 -vf format=yuv420p,noise=c0s=20:c0f=t")...) // the noise fills the rate
	var gateways []*node
	for range 2 {
		gateways = append(gateways, startNode(t, nodeCommand(t, "relay", origin.Link, "--gateway", anyPort)))
	}
	var masters []string
	for _, g := range gateways {
		direct := &node{process: g.process}
		direct.HTTP = "http://" + g.hostOf(g.Gateway)
		eventually(t, "a master playlist with both pictures", func() bool {
			code, _ := direct.get("/live-small.m3u8")
			_, master := direct.get("/live-both.m3u8")
			if code != http.StatusOK || !strings.Contains(master, "RESOLUTION=384x216\nlive-small.m3u8") {
				return false
			}
			masters = append(masters, master)
			return true
		})
	}
	if masters[0] != masters[1] || !strings.Contains(masters[0], "AVERAGE-BANDWIDTH=300000,") {
		t.Errorf("the master playlists are %q", masters)
	}
	cache := startNginx(t, gateways[0], gateways[1])
	var screens []*screen
	for player, playlist := range map[string]string{"vlc": "/live-both.m3u8", "mpv": "/live-small.m3u8"} {
		screens = append(screens, startScreen(t, player, cache+playlist, soundToStdout[player]))
	}

	line := newSlowLine(origin.hostOf(cache))
	line.rate.Store(int64(unit.Mbps))
	files, err := writeSite(origin.Link, "--gateway", serve(t, line)+"/live-both.m3u8")
	must(t, err)
	p := openBrowser(t)
	p.prepare("delete self.RTCPeerConnection")
	log := newFrameLog(t, serve(t, files))
	address := serve(t, log)
	p.visit(address)
	p.waitText("quality-notice", "too slow")
	p.waitGatewayPicture("a slow line")
	watchScreens(t, screens)
	for _, s := range screens {
		s.kill()
	}

	line.rate.Store(0)
	run(p, chromedp.Click("#save-data"))
	p.visit(address)
	p.waitText("quality-notice", "you chose to save data")
	p.look("small-gateway")
	log.waitFor(t, "you chose to save data")
	checkChange(t, "up", log.change(t, "the full picture"), "encoded")
}

// droppedAhead is a script that notes how much the video had in hand, if it ever leaps by hours.
// After a takeover at a keyframe the new pictures lie that far ahead, and it leaps to them when it has shown the old ones.
const droppedAhead = `{
	self.dropped = 0;
	const video = document.querySelector("video");
	let at = video.currentTime, ahead = 0;
	const look = () => {
		const { currentTime, buffered } = video;
		if (currentTime > at + 3600) dropped = Math.max(dropped, ahead);
		[at, ahead] = [currentTime, 0];
		for (let i = 0; i < buffered.length; i++) if (buffered.start(i) <= at) ahead = buffered.end(i) - at;
	};
	for (const event of ["timeupdate", "seeking"]) video.addEventListener(event, look);
	true;
}`

// The segments' numbers leap at a takeover, which hls.js takes for hours that it has missed.
func TestAGatewaysPageKeepsWhatItHasInHandAtATakeover(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	gateway := startNode(t, nodeCommand(t, "relay", first.Link, "--gateway", anyPort))
	publishToBoth(t, first.RTMPURL, backup.RTMPURL)
	files, err := writeSite(first.Link, "--gateway", gateway.Gateway)
	must(t, err)
	eventually(t, "a whole playlist, and the backup to be ready", func() bool {
		direct := &node{process: gateway.process}
		direct.HTTP = "http://" + gateway.hostOf(gateway.Gateway)
		_, list := direct.get("/live.m3u8")
		return strings.Count(list, "#EXTINF") >= 7 && first.pair().Ready && backup.pair().Ready
	})
	p := openBrowser(t)
	p.prepare("delete self.RTCPeerConnection")
	log := newFrameLog(t, serve(t, files))
	p.visit(serve(t, log))
	log.waitFor(t, "")
	eval[bool](p, droppedAhead)
	first.kill()
	backup.waitActing(true)
	log.waitFor(t, "")
	// With less, the browser may say that it is running out, and hls.js is right to leap.
	if dropped := eval[float64](p, "dropped"); dropped > 3 {
		t.Errorf("the page left out %.1f s that it had", dropped)
	}
}
