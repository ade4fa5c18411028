//go:build unix

package e2e

// The page on small screens, and for those whom the tree gives no picture.

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// overAnnouncement names what lies over the announcement, or the stage if that cuts it off.
const overAnnouncement = `{
	const box = (e) => e.getBoundingClientRect(), a = box(document.getElementById("announcement")), stage = box(document.querySelector(".stage"));
	[...document.querySelectorAll("#sound, #curtain p, #replay")]
		.filter((e) => e.checkVisibility() && box(e).left < a.right && a.left < box(e).right && box(e).top < a.bottom && a.top < box(e).bottom)
		.map((e) => e.id).concat(a.top < stage.top || a.bottom > stage.bottom ? ["stage"] : []).join()
}`

// pretending lets a test change what the node says of itself.
const pretending = `self.Worker = class extends Worker {
	constructor(...args) {
		super(...args);
		this.addEventListener("message", ({data: {status}}) => status && Object.assign(status, self.pretend));
	}
};
addEventListener("umbra-status", async ({detail}) => {
	self.pretended = detail.name;
	if (!detail.unanswered_s || !detail.name) return;
	// A page that is cut off shows the announcement for 3 s more, which is too short to try every size.
	const {followProgramme} = await import(performance.getEntriesByType("resource").find(({name}) => name.endsWith("/programme.js")).name);
	followProgramme({...detail, unanswered_s: 0});
});`

func TestNothingCoversAnAnnouncementAndTheNoticeNeedsNoScrolling(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--title", "Totality from Luxor")
	warning := strings.Repeat("Put your eclipse glasses back ON now. ", 6)[:200]
	origin.control("announce", fmt.Sprintf(`{"text":%q,"seconds":600}`, warning), http.StatusNoContent)
	origin.control("mark", `{"name":"Second contact"}`, http.StatusNoContent)
	address := serveSite(t, origin.Link).HTTP
	pages := map[string]*page{"en": openPrepared(t, address, pretending), "ar": openPrepared(t, address, pretending)}
	pages["ar"].visit(address + "/?lang=ar")
	check := func(state string, reached func(*page)) {
		for language, p := range pages {
			p.asDesktop()
			reached(p)
			p.waitText("announcement", "glasses")
			for _, size := range [][2]int64{{360, 740}, {320, 568}, {740, 360}, {700, 900}, {1366, 650}} {
				run(p, chromedp.EmulateViewport(size[0], size[1]))
				name := fmt.Sprintf("%s-%s-%d", state, language, size[0])
				p.checkLayout(name, int(size[0]))
				if over := eval[string](p, overAnnouncement); over != "" {
					t.Errorf("%s: the announcement is covered by %s", name, over)
				}
			}
			if !eval[bool](p, `document.getElementById("relaying").getBoundingClientRect().bottom <= innerHeight`) {
				t.Errorf("%s in %s: on a laptop, the notice about relaying is out of sight", state, language)
			}
		}
	}
	shows := func(selector string) func(*page) {
		return func(p *page) {
			eventually(t, selector+" to show", func() bool { return eval[bool](p, `!!document.querySelector(%q)?.checkVisibility()`, selector) })
		}
	}
	check("waiting", shows("#state[data-tone=degraded]"))
	encoder := publishClock(t, origin.RTMPURL)
	check("live", shows("#state[data-tone=good]"))
	for state, status := range map[string]string{
		"joining":   `state: "joining"`,
		"queued":    `state: "queued", wait_s: 90`,
		"too-slow":  `state: "queued", waiting_for: "download"`,
		"behind":    `state: "behind"`,
		"displaced": `state: "behind", waiting_for: "room"`,
		"cut-off":   `state: "joining", parent: "", unanswered_s: 60`,
		"refused":   `state: "refused"`,
		"ended":     `state: "ended", origin_time_ms: Date.now() + 60000`,
		"small":     `showing: {picture: "small", state: "live", why: "slow-line", small_offered: true}`,
	} {
		for _, p := range pages {
			eval[bool](p, "!!(self.pretend = {name: %q, %s})", state, status)
		}
		check(state, func(p *page) {
			eventually(t, "the page to be "+state, func() bool { return eval[bool](p, "self.pretended === %q", state) })
		})
	}
	for _, p := range pages {
		eval[bool](p, "delete self.pretend")
	}
	check("paused", func(p *page) {
		eval[bool](p, `!document.getElementById("picture").pause()`)
		shows("#state[data-tone=plain]")(p)
	})
	for _, p := range pages {
		p.click("#go-live")
	}
	encoder.kill()
	check("offline", shows("#state[data-tone=degraded]"))
	if direction := eval[string](pages["ar"], "getComputedStyle(document.body).direction"); direction != "rtl" {
		t.Errorf("Arabic runs %s", direction)
	}

	p := pages["en"]
	p.visit(address + "/?replay&lang=fr")
	p.waitText("other-view", "Revenir au direct")
	p.waitText("title", "Totality from Luxor")
	p.waitText("chapters", "Second contact")
}

func TestAPageInTheQueuePlaysFromAGatewayThatRedirects(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--upload", "3Mbps", "--small", "off") // one slot, which the gateway takes
	publishClock(t, origin.RTMPURL)
	edge := ownPort(t)
	startNode(t, nodeCommand(t, "relay", origin.Link, "--gateway", edge, "--upload", "1Mbps")).waitState("live")
	balancer := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		http.Redirect(w, r, "http://"+edge+r.RequestURI, http.StatusFound)
	}))
	files, err := writeSite(origin.Link, "--gateway", balancer)
	must(t, err)
	p := openBrowser(t)
	p.prepare(`localStorage.setItem("umbra-relay", "off")`) // or it would bring room of its own
	p.visit(serve(t, files))
	p.waitText("state", "In the queue")
	p.waitGatewayPicture("a wait in the queue")
	origin.control("announce", `{"text":"Glasses on"}`, http.StatusNoContent)
	p.waitText("announcement", "Glasses on")
}

func TestAPageThatSavesDataAndGetsNoSmallPictureCatchesUp(t *testing.T) {
	t.Parallel()
	p := openPage(t, serve(t, http.FileServer(http.Dir("../internal/app/web/assets")))+"/tab/")
	got := eval[string](p, `import("/screen.js").then(({Screen}) => {
		let nowMs = 0;
		performance.now = () => nowMs;
		const video = Object.assign(new EventTarget(), {currentTime: 0, playbackRate: 1, buffered: {length: 1, end: () => 2 + nowMs / 1000}});
		const screen = new Screen(video);
		return [0, 20000].map((atMs) => {
			nowMs = atMs;
			screen.follow({showing: {picture: "full", saves_data: true, small_offered: true}});
			screen.steer(2);
			return video.currentTime + " s at speed " + video.playbackRate;
		}).join(", then ");
	})`)
	if want := "0 s at speed 0.75, then 20 s at speed 1"; got != want {
		t.Errorf("a video that has stalled is at %s, and should be at %s", got, want)
	}
}
