package e2e

// Going back and returning, in Chromium and Firefox and in both pages, judged by the time that each frame carries.

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/websocket"

	"umbra/internal/app/httpapi"
	"umbra/lab/browser"
)

// Only a quiet machine can be held to these.
const backWithin, returnWithin = 300 * time.Millisecond, time.Second

// glance is what testdata/watcher.js saw at one time. Its times are Unix ms.
type glance struct {
	At, Made, OrderedAt               int64
	Orders                            int
	Paused, Ready                     bool
	State, Lag, Note, Quality, Errors string
}

// age is that of the frame on the screen. With no frame it is years.
func (g glance) age() time.Duration { return time.Duration(g.At-g.Made) * time.Millisecond }

func (g glance) isLive() bool { return strings.HasPrefix(g.State, "Live") && g.age() < livePromise }

// watcher stands before a page, and talks to the script that it adds to that.
type watcher struct {
	http.ServeMux
	t       *testing.T
	mu      sync.Mutex
	glances []glance // since the last order
	order   string
	orders  int
}

// toAnyPeer is overBridge for a page that has more than one peer. The first message of each WebSocket is the peer's address.
const toAnyPeer = overBridge + `
RTCPeerConnection.prototype.localDescription = {sdp: "m=application"};
RTCPeerConnection.prototype.setRemoteDescription = async function ({sdp}) {
	const [, host, port] = /a=candidate:\S+ \d+ \w+ \d+ (\S+) (\d+)/.exec(sdp), send = this.socket.send;
	this.socket.send = function (data) {
		send.call(this, host + ":" + port);
		(this.send = send).call(this, data);
	};
};`

func watch(t *testing.T, program, page, link string, programsFlags ...string) *watcher {
	w := &watcher{t: t}
	var address, token string
	if page == "program" {
		viewer := startViewer(t, link, programsFlags...)
		address, token = viewer.HTTP, viewer.Token
	} else if program == browser.Firefox { // it gets no WebRTC connection on loopback
		address = serve(t, siteFor(t, link).WithScript(toAnyPeer))
	} else {
		address = serve(t, siteFor(t, link))
	}
	target, err := url.Parse(address)
	must(t, err)
	w.Handle("/", &httputil.ReverseProxy{ModifyResponse: addFramesScript, ErrorHandler: quietly, Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(target)
		r.Out.Header.Set("Origin", address)
	}})
	w.Handle("/datagrams", websocket.Handler(func(page *websocket.Conn) {
		var peer string
		if websocket.Message.Receive(page, &peer) == nil && strings.HasPrefix(peer, "127.0.0.1:") {
			bridge(peer)(page)
		}
	}))
	w.HandleFunc("/frames.js", func(out http.ResponseWriter, r *http.Request) { http.ServeFile(out, r, "testdata/watcher.js") })
	w.HandleFunc("/looks", func(out http.ResponseWriter, r *http.Request) {
		var glances []glance
		json.NewDecoder(r.Body).Decode(&glances)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.glances = append(w.glances, slices.DeleteFunc(glances, func(g glance) bool { return g.Orders != w.orders })...)
		io.WriteString(out, w.order)
		w.order = ""
	})
	openHeadless(t, program, httpapi.OwnerURL(serve(t, w), token))
	return w
}

// do gives an order, as testdata/watcher.js describes it.
func (w *watcher) do(format string, args ...any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.order, w.orders, w.glances = fmt.Sprintf(format, args...), w.orders+1, nil
}

// until returns the glances since the last order, up to the first that is as wanted.
func (w *watcher) until(what string, wanted func(glance) bool) (seen []glance) {
	w.t.Helper()
	defer func() {
		if w.t.Failed() {
			w.t.Logf("the page was last seen as %+v", seen[max(0, len(seen)-1):])
		}
	}()
	eventually(w.t, what, func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		seen = slices.Clone(w.glances)
		i := slices.IndexFunc(seen, wanted)
		if i >= 0 {
			seen = seen[:i+1]
		}
		return i >= 0
	})
	if errors := seen[len(seen)-1].Errors; errors != "" {
		w.t.Fatalf("the page threw: %s", errors)
	}
	return seen
}

// within is until for something that should be quick, and returns the glance that was wanted.
func (w *watcher) within(limit time.Duration, what string, wanted func(glance) bool) glance {
	w.t.Helper()
	seen := w.until(what, wanted)
	last := seen[len(seen)-1]
	took := time.Duration(last.At-last.OrderedAt) * time.Millisecond
	w.t.Logf("%s: %v", what, took)
	if onQuietMachine && took > limit {
		w.t.Errorf("%s took %v", what, took)
	}
	return last
}

// goTo follows a link to a moment. A link starts 5 s before its time.
func (w *watcher) goTo(what string, made int64, before string) {
	w.t.Helper()
	w.do("%s#at=%d", before, made+5000)
	// A frame is dated when the origin gets it, which on a busy machine is well after it was made.
	w.within(backWithin, what, func(g glance) bool { return g.State == "Not live" && g.Made > made-2500 && g.Made < made+1000 })
}

func (w *watcher) returnToLive(what string) glance {
	w.t.Helper()
	w.do("go-live")
	return w.within(returnWithin, "returning to live "+what, glance.isLive)
}

// With UMBRA_LARGE_TESTS set, it is timed. It runs beside no other test, since a starved encoder leaves no live picture to return to.
func TestPagesGoBackAndReturnInEveryBrowser(t *testing.T) {
	for _, program := range []string{browser.Chromium, browser.Firefox} {
		for _, page := range []string{"program", "site"} {
			t.Run(program+"/"+page, func(t *testing.T) { goBackAndReturn(t, program, page) })
		}
	}
}

func goBackAndReturn(t *testing.T, program, page string) {
	t.Parallel()
	first, backup := startPair(t)
	encoding := strings.Fields("-g 60 -bf 2 -preset ultrafast")
	toBackup, cut := cuttable(t, backup, false)
	publishToBoth(t, first.RTMPURL, toBackup, encoding...)
	w := watch(t, program, page, first.Link)
	seen := w.until("a live picture with a timeline", func(g glance) bool { return g.isLive() && g.Ready })
	began := seen[len(seen)-1]

	// The past gets a change of picture, a takeover and a break.
	w.until("a few seconds", func(g glance) bool { return g.Made > began.Made+3000 })
	w.do("save-data")
	seen = w.until("the small picture", func(g glance) bool { return strings.Contains(g.Quality, "you chose") })
	small := seen[len(seen)-1].At
	w.until("two seconds of it", func(g glance) bool { return g.Made > small+2000 })
	w.do("save-data")
	w.until("the full picture", func(g glance) bool { return g.isLive() && strings.HasPrefix(g.Quality, "This is the full") })
	eventually(t, "the backup to be ready", func() bool { return first.pair().Ready && backup.pair().Ready })
	w.goTo("going back", began.Made+1000, "")
	first.kill()
	tookOver := time.Now().UnixMilli()
	backup.waitActing(true)
	w.do("go-live")
	w.until("the backup's picture", func(g glance) bool { return g.isLive() && g.Made > tookOver+2000 })
	cut()
	time.Sleep(5 * time.Second)
	resumed := time.Now().UnixMilli()
	publishClock(t, backup.RTMPURL, encoding...)
	w.until("the picture after the break", func(g glance) bool { return g.isLive() && g.Made > resumed+1000 })

	w.goTo("going back across all that", began.Made+1000, "")
	w.do("1")
	var last glance
	sawSmall, sawNote := false, false
	for _, g := range w.until("the past to play through", func(g glance) bool { return g.Made > resumed+2000 }) {
		if g.Made == 0 {
			continue
		}
		if g.Made < last.Made || g.State != "Not live" || !strings.HasSuffix(g.Lag, "behind live") {
			t.Fatalf("in the past, %+v came after %+v", g, last)
		}
		sawSmall = sawSmall || g.Made > small && g.Made < small+3000
		sawNote = sawNote || g.Made > resumed && (strings.Contains(g.Note, "a break") || strings.Contains(g.Note, "skips"))
		last = g
	}
	var minutes, seconds time.Duration
	fmt.Sscanf(last.Lag, "%d:%d", &minutes, &seconds)
	if !sawSmall || !sawNote || (minutes*time.Minute+seconds*time.Second-last.age()).Abs() > 3*time.Second {
		t.Errorf("the small picture was played: %v, the break was named: %v, and the page ends as %+v", sawSmall, sawNote, last)
	}

	w.goTo("the last of some quick seeks", began.Made+2000, "go-live 30 go-back 30 ArrowLeft 150 ArrowRight go-live ArrowLeft 30 ")
	w.returnToLive("after quick seeks")

	w.do("go-back")
	w.within(backWithin, "going back 10 s", func(g glance) bool {
		return g.State == "Not live" && g.age() > 10*time.Second && g.age() < 20*time.Second
	})
	w.returnToLive("from 10 s back")

	w.do("play-pause")
	seen = w.until("a pause", func(g glance) bool { return g.Paused && g.Made > 0 && g.At > g.OrderedAt+200 })
	stopped := seen[len(seen)-1].Made
	w.until("a long pause", func(g glance) bool { return g.State == "Paused" && g.Made > 0 && g.At > g.OrderedAt+5000 })
	w.do("play-pause")
	seen = w.until("the picture to go on", func(g glance) bool { return g.Made > stopped+1000 })
	for _, g := range seen {
		if g.Made != 0 && (g.Made < stopped-500 || g.Made > stopped+500+g.At-g.OrderedAt) {
			t.Fatalf("the picture stopped at %d, and went on with %+v", stopped, g)
		}
	}
	w.returnToLive("after a pause")
}

func TestAPageThatLooksBackHasSoundAndGoesOnFeedingItsChild(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--upload", oneSlot, "--small", "off")
	publishClock(t, origin.RTMPURL, "-preset", "ultrafast")
	p := openPage(t, serveSite(t, origin.Link).HTTP)
	p.waitFresh("opening the page")
	child := startViewer(t, origin.Link, "--max-upload", "100kbps")
	child.waitState("live")
	p.waitUntil(`document.getElementById("timeline")?.min < -13`)
	p.click("#mute")
	var before, now struct {
		Parent   string
		Depth    int
		Counters struct{ Chunks, Gaps int }
	}
	child.getJSON("/status", &before)
	hasSound := func() bool { return eval[float64](p, "%s", loudness) > 0.05 }

	p.click("#go-back")
	eventually(t, "the child to play on while its parent hears the past", func() bool {
		child.getJSON("/status", &now)
		return now.Counters.Chunks > before.Counters.Chunks+5 && p.text("state") == "Not live" && hasSound()
	})
	p.click("#go-live")
	p.waitFresh("the return")
	eventually(t, "the live sound", hasSound)
	if child.getJSON("/status", &now); now.Depth != 2 || now.Parent != before.Parent || now.Counters.Gaps != before.Counters.Gaps {
		t.Errorf("the child was %+v, and is %+v", before, now)
	}
}
