//go:build unix

package e2e

// The timeline of the viewer's page, as a person uses it.

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"umbra/lab/clockstream"
)

// noteLanding is a script that notes when the frame was made to which the video has last gone.
// On a busy machine the screen can still be black then, which reads as a clock of zero.
var noteLanding = fmt.Sprintf(`addEventListener("seeked", function read() {
	const made = Date.now() - %s;
	if ((made + 100) %% 2 ** %d < 200) setTimeout(read, 20);
	else self.landed = made;
}, true)`, clockstream.LagScript, clockstream.Bits)

// waitPast waits until a page with noteLanding has gone to about a time, and says that this is not live.
// A frame is dated when the origin gets it, which on a busy machine is well after it was made.
func (p *page) waitPast(what string, at time.Time) {
	p.t.Helper()
	eventually(p.t, what, func() bool {
		off := time.UnixMilli(eval[int64](p, "self.landed ?? 0")).Sub(at)
		return p.text("state") == "Not live" && off > -4*time.Second && off < 1500*time.Millisecond
	})
	eval[bool](p, "delete self.landed")
}

// waitPlaysOn waits until the video has moved on by half a second, while the page gives exactly this state.
func (p *page) waitPlaysOn(state string) {
	p.t.Helper()
	from := math.Inf(1)
	eventually(p.t, fmt.Sprintf("the video to play on as %q", state), func() bool {
		if p.text("state") != state {
			from = math.Inf(1)
			return false
		}
		at := eval[float64](p, `document.querySelector("video").currentTime`)
		from = min(from, at)
		return at > from+0.5
	})
}

// pressTimeline clicks the timeline, at a share of its length.
func (p *page) pressTimeline(share float64) {
	p.t.Helper()
	at := eval[[]float64](p, `(r => [r.x + 8 + (r.width - 16) * %f, r.y + r.height / 2])(document.getElementById("timeline").getBoundingClientRect())`, share)
	run(p, chromedp.MouseClickXY(at[0], at[1]))
}

func TestAViewerGoesBackToAMarkerFromBeforeItJoinedAndKeepsItsPlace(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--title", "Totality from Luxor")
	startKeepers(t, origin, 3)
	publishClock(t, origin.RTMPURL)
	site := serveSite(t, origin.Link)
	waitArchived(t, origin, 8)
	origin.control("announce", `{"text":"Glasses off","seconds":600}`, http.StatusNoContent)
	origin.control("mark", `{"name":"Second contact"}`, http.StatusNoContent)
	leadIn := time.Now().Add(-5 * time.Second)
	waitArchived(t, origin, 14)
	origin.control("announce", `{"text":"Glasses on","seconds":600}`, http.StatusNoContent)

	for name, start := range map[string]func(*testing.T) *node{
		"program": func(t *testing.T) *node { return startViewer(t, origin.Link) },
		"site":    func(*testing.T) *node { return site },
	} {
		t.Run(name, func(t *testing.T) {
			starting := time.Now()
			viewer := start(t)
			p := openPrepared(t, viewer.HTTP, noteLanding)
			p.waitFresh("opening the page")
			joined := time.Now()
			p.waitUntil(`document.getElementById("timeline")?.checkVisibility() && document.querySelector("#ticks i")`)
			p.click("#mute")
			p.look("timeline-live-" + name)
			type place struct {
				Peer     string
				Counters struct{ Chunks, Gaps int }
			}
			var before, after place
			viewer.getJSON("/status", &before)

			p.click("#chapters a")
			p.waitPast("the marker's moment", leadIn)
			p.waitText("lag", "behind live")
			p.look("timeline-past-" + name)
			p.click("#full-screen")
			p.waitUntil("document.fullscreenElement")
			eval[string](p, `location.hash = "#at=%d"`, starting.UnixMilli())
			p.waitPast("the seconds before the viewer joined", starting.Add(-5*time.Second))
			eventually(t, "the keepers' seconds to lead into the viewer's own", func() bool {
				if state, note, said := p.text("state"), p.text("curtain-title"), p.text("announcement"); state != "Not live" || strings.Contains(note, "missing") || said != "Glasses on" {
					t.Fatalf("in the past the page says %q and %q, and announces %q", state, note, said)
				}
				return p.pictureLag() < time.Since(joined.Add(2*time.Second))
			})
			p.waitText("behind", "behind live")
			p.click("#go-live")
			p.waitFresh("the return")
			if !eval[bool](p, `!!document.fullscreenElement && !document.querySelector("video").muted`) {
				t.Error("the sound or the full screen has not carried over")
			}
			if viewer.getJSON("/status", &after); after.Peer != before.Peer || after.Counters.Gaps != before.Counters.Gaps || after.Counters.Chunks < before.Counters.Chunks+8 {
				t.Errorf("the viewer was %+v, and is %+v", before, after)
			}
			p.press("f")
			p.waitUntil("!document.fullscreenElement")

			p.tabTo("#timeline")
			p.press(kb.PageDown)
			p.waitPast("the marker, by the keyboard", leadIn)
			p.waitUntil(`/behind live, Second contact/.test(document.getElementById("timeline").ariaValueText)`)
			p.press(kb.End)
			p.waitFresh("the key End")
			p.pressTimeline(eval[float64](p, `Number(document.querySelector("#ticks i").style.getPropertyValue("--at")) + 0.004`))
			p.waitPast("the marker, by the mouse", leadIn)

			eval[bool](p, `!!(navigator.clipboard.writeText = async (link) => (self.link = link))`)
			shared := time.Now().Add(-p.pictureLag())
			eval[bool](p, `!document.getElementById("share").click()`)
			link := eval[string](p, "self.link")
			p.visit(viewer.HTTP + "/status")
			p.visit(link)
			p.waitPast("the link's moment", shared)
		})
	}
}

// fullAfter has the browser's storage refuse writes once it holds so many bytes.
const fullAfter = `{
	const put = IDBObjectStore.prototype.put, remove = IDBObjectStore.prototype.delete, sizes = new Map();
	IDBObjectStore.prototype.put = function (chunk, key) {
		if ([...sizes.values()].reduce((a, b) => a + b, chunk.bytes.length) > %d) throw new DOMException("", "QuotaExceededError");
		sizes.set(key, chunk.bytes.length);
		return put.call(this, chunk, key);
	};
	IDBObjectStore.prototype.delete = function (range) {
		for (const key of sizes.keys()) if (range.includes(key)) sizes.delete(key);
		return remove.call(this, range);
	};
}`

func TestAPagesStoreKeepsWithinItsBounds(t *testing.T) {
	t.Parallel()
	address := serve(t, http.FileServer(http.Dir("../internal/app/web/assets"))) + "/tab/"
	for _, c := range []struct {
		name, script      string
		size, least, most int
	}{
		{"with storage", "", 100, 900, 900},
		{"without", withoutStorage, 100, 60, 60},
		{"without, at a high rate", withoutStorage, 1e6, 16, 16},
		{"with little", fmt.Sprintf(fullAfter, 30_000_000), 1e5, 200, 300},
	} {
		p := openBrowser(t)
		p.prepare(c.script)
		p.visit(address)
		got := eval[struct{ Kept, Stored, Whole, Last int }](p, `import("/past/store.js").then(async ({Store}) => {
			const store = new Store(), chunks = Math.min(1000, 5e7 / %[1]d);
			for (let seq = 1; seq <= chunks; seq++) {
				store.add({seq, picture: "full", timeMs: seq, keyframe: true, signed: Uint8Array.of(seq), bytes: new Uint8Array(%[1]d).fill(seq)});
				if (seq %% 10 === 0) await new Promise((later) => setTimeout(later)).then(() => store.read(store.seconds[0]));
				if (seq %% 10 === 0 && !%[2]t) await settled();
			}
			const read = await Promise.all(store.seconds.map((second) => store.read(second)));
			const whole = read.filter((chunk) => chunk?.bytes[9] === chunk?.seq %% 256 && chunk.signed[0] === chunk.bytes[9]).length;
			return {kept: read.length, whole, last: chunks - store.seconds.at(-1).seq, stored: %[2]t ? 0 : await settled()};

			async function settled() {
				const result = (request) => new Promise((done) => (request.onsuccess = () => done(request.result)));
				for (;;) {
					const [found] = await indexedDB.databases();
					if (found) return result((self.database ??= await result(indexedDB.open(found.name))).transaction("chunks").objectStore("chunks").count());
				}
			}
		})`, c.size, c.script == withoutStorage)
		if got.Kept < c.least || got.Kept > c.most || got.Whole != got.Kept || got.Stored > got.Kept || got.Last != 0 {
			t.Errorf("%s, the store ends as %+v", c.name, got)
		}
	}
}

func TestAPageNamesWhatItsPastLacksAndGoesBackAfterTheEnd(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	// The page has no storage, and three of its seconds are lost.
	p := openPrepared(t, serveSite(t, origin.Link).HTTP, withoutStorage+`self.Worker = class extends Worker {
		constructor(...args) {
			super(...args);
			let kept = 0;
			this.addEventListener("message", (event) => event.data.kind === "keep" && (self.kept = ++kept) > 5 && kept <= 8 && event.stopImmediatePropagation());
		}
	}`)
	p.waitFresh("opening the page")
	p.waitUntil("self.kept > 13")
	eval[string](p, `location.hash = "#at=%d"`, time.Now().Add(-time.Hour).UnixMilli())
	p.waitText("curtain-title", "That moment is missing")
	p.waitText("curtain-detail", "The picture skips 3 seconds from")

	origin.control("end", "", http.StatusNoContent)
	p.waitText("lag", "Recorded at")
	p.waitText("replay", "Watch it again") // the past has played to the end
	p.look("timeline-ended")
	p.press(kb.ArrowLeft)
	p.waitText("state", "Not live")
	eventually(t, "a picture from before the end", func() bool { return p.pictureLag() < time.Hour && p.text("curtain-title") == "" })
}

func TestALinkToAMomentPlaysWithTheOriginGone(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	keeper := startKeepers(t, origin, 3)[0]
	publishClock(t, origin.RTMPURL)
	waitArchived(t, origin, 3)
	moment := time.Now()
	waitArchived(t, origin, 12)
	origin.kill()
	link := origin.Link + "/keepers/" + keeper.Listen
	for _, address := range []string{serveSite(t, link).HTTP, startViewer(t, link).HTTP} {
		p := openPage(t, address+"/status")
		p.prepare(noteLanding)
		p.visit(fmt.Sprintf("%s/#at=%d", address, moment.Add(5*time.Second).UnixMilli()))
		p.waitPast("the link's moment", moment)
		p.waitText("lag", "Recorded at")
		p.waitText("state", "Not connected") // it has played all that there is
	}
}

func TestAPhoneGoesBackInAFrameByTouch(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL, "-x264-params", "intra-refresh=1") // no keyframe but the first is whole
	files := siteFor(t, origin.Link)
	address := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/framed" {
			fmt.Fprint(w, `<!doctype html><meta name="viewport" content="width=device-width"><body style="margin: 0">
				<iframe src="/?lang=fr" width="360" height="300" style="border: 0" allow="autoplay; fullscreen"></iframe>`)
			return
		}
		files.ServeHTTP(w, r)
	}))
	p := openPage(t, address+"/nothing")
	p.prepare(`Object.defineProperty(navigator, "userAgent", {value: "Android"})`)
	p.visit(address + "/framed")
	run(p, chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile, chromedp.EmulateTouch))
	const framed = "frames[0].document.getElementById"
	tap := func(id string, share float64) {
		at := eval[[]float64](p, `(r => [r.x + r.width * %f, r.y + r.height / 2, r.height])(%s(%q).getBoundingClientRect())`, share, framed, id)
		if at[2] < 44 {
			t.Errorf("#%s is %.0f px high", id, at[2])
		}
		for _, touch := range []input.DispatchTouchEventParams{{Type: "touchStart", TouchPoints: []*input.TouchPoint{{X: at[0], Y: at[1]}}}, {Type: "touchEnd", TouchPoints: []*input.TouchPoint{}}} {
			_, err := chromedp.Call(p.ctx, input.DispatchTouchEvent, touch)
			must(t, err)
		}
	}
	says := func(state string) { p.waitUntil(fmt.Sprintf(`%s("state").textContent === %q`, framed, state)) }
	says("En direct")
	p.waitUntil(framed + `("timeline")?.min < -14 && frames[0].document.querySelector(".idle")`)
	eventually(t, "a tap to bring the controls back, and the next to go back", func() bool {
		tap("timeline", 0.3)
		return eval[bool](p, `%s("state").textContent === "En différé"`, framed)
	})
	p.waitUntil(`(v => v.played.length && v.played.end(0) - v.played.start(0) > 1)(frames[0].document.querySelector("video"))`)
	p.waitUntil(framed + `("lag").textContent.includes("de retard sur le direct")`)
	p.checkLayout("timeline-framed", 360)
	tap("go-live", 0.5)
	says("En direct")
}

func TestAPauseEndsAtLiveIfNothingIsKept(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	// The program lists nothing, as on a full drive.
	p := openPrepared(t, startViewer(t, origin.Link).HTTP, `{ const real = fetch;
		window.fetch = (url, ...rest) => url === "/past/played" ? Promise.resolve(Response.json([])) : real(url, ...rest) }`)
	p.waitFresh("opening the page")
	p.waitUntil(`document.getElementById("timeline")`)
	p.press(" ")
	p.waitText("state", "Paused")
	time.Sleep(3 * time.Second)
	p.press(" ")
	p.waitFresh("the pause")
}

func TestAPauseHoldsItsFrameThoughTheBrowserTellsOfFramesLate(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	// From a word of the test until just after the pause, the browser tells of no frame.
	p := openPrepared(t, startViewer(t, origin.Link).HTTP, noteLanding+`; { const real = HTMLVideoElement.prototype.requestVideoFrameCallback;
		HTMLVideoElement.prototype.requestVideoFrameCallback = function (tell) {
			return real.call(this, (now, frame) => {
				if (!self.tellsLate) return tell(now, frame);
				self.untoldFrom = frame.mediaTime;
				this.addEventListener("pause", () => setTimeout(() => {
					self.tellsLate = false;
					tell(now, {mediaTime: this.currentTime});
				}), {once: true});
			});
		} }`)
	p.waitFresh("opening the page")
	p.waitUntil(`document.getElementById("timeline")`)
	eval[bool](p, `self.tellsLate = true`)
	p.waitUntil(`document.querySelector("video").currentTime > self.untoldFrom + 6`)
	stopped := eval[int64](p, `(document.querySelector("video").pause(), delete self.landed, Date.now() - %s)`, clockstream.LagScript)
	p.waitUntil(`self.landed`)
	if early := time.Duration(stopped-eval[int64](p, "self.landed")) * time.Millisecond; early > 3*time.Second {
		t.Errorf("the pause went back by %v", early)
	}
}
