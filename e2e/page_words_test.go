//go:build unix

package e2e

// What the pages say is true.

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
)

func TestAPauseIsTheUsersAlone(t *testing.T) {
	t.Parallel()
	_, _, _, p := startWatching(t)
	for _, state := range []cdppage.SetWebLifecycleStateState{"frozen", "active"} {
		_, err := chromedp.Call(p.ctx, cdppage.SetWebLifecycleState, cdppage.SetWebLifecycleStateParams{State: state})
		must(t, err)
		time.Sleep(2 * time.Second)
	}
	eventually(t, "the video to play after the tab was frozen", func() bool { return !eval[bool](p, `document.querySelector("video").paused`) })
}

func TestAPauseOutlastsARestartOfUmbra(t *testing.T) {
	t.Parallel()
	_, viewer, _, p := startWatching(t)
	time.Sleep(3 * time.Second)
	p.press(" ")
	p.waitText("state", "Paused")
	// The past takes the paused frame from the program, which loses it in the restart.
	p.waitText("lag", "behind live")
	p.waitUntil(`(v => v.currentTime > 0 && v.readyState > v.HAVE_CURRENT_DATA)(document.querySelector("video"))`)
	viewer.restart().waitState("live")
	time.Sleep(5 * time.Second)
	p.waitText("state", "Paused")
	p.press(" ")
	p.waitPlaysOn("Not live")
	p.click("#go-live")
	p.waitFresh("the pause")
}

func TestThePageKeepsItsLanguageAndKeysAndLosesNothingAtAVisitToTheReplay(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	address := serveSite(t, origin.Link).HTTP
	p := openPage(t, address)
	p.waitFresh("opening the page")
	p.tabTo("#relaying-switch") // which scrolls to it
	at := eval[[]float64](p, `(r => [r.x + 5, r.y + 5])(document.activeElement.getBoundingClientRect())`)
	run(p, chromedp.MouseClickXY(at[0], at[1]))
	p.press(" ")
	p.waitText("state", "Paused")
	p.waitText("relaying-switch", "Pass it on")

	p.visit(address + "/?replay&lang=es")
	p.waitText("other-view", "Volver al directo")
	if link := eval[string](p, `document.getElementById("other-view").search`); link != "?lang=es" {
		t.Errorf("the link to the live page asks for %q", link)
	}
	time.Sleep(livePromise)
	p.visit(address + "/?lang=en")
	eventually(t, "the live picture", func() bool {
		state := p.text("state")
		if strings.Contains(state, "gap") {
			t.Fatalf("after the visit the page says %q", state)
		}
		return state == "Live"
	})
}

func TestTheConsoleShowsTheRateAsItIs(t *testing.T) {
	t.Parallel()
	console := openPage(t, startOrigin(t, "--stream", "1.25Mbps").ownPage())
	console.waitText("encoder-detail", "constant 1.25 Mbps")
	console.waitText("rate", "Change the rate")
	console.enter("rate-mbps", "9999")
	console.waitText("rate-result", "must be from")
	console.waitText("rate-mbps", "1.25")
}

func TestChaptersFollowTheArchiveAndSayWhenItHasNoShow(t *testing.T) {
	t.Parallel()
	origin, viewer := startArchiving(t)
	origin.control("mark", `{"name":"Second contact","time":"2020-08-02T10:05:00Z"}`, http.StatusNoContent)
	p := openPage(t, viewer.HTTP+"/status")
	// The archive has a correction, under another spelling, that the stream lacks.
	p.prepare(`{ const real = fetch; window.fetch = (url, ...rest) => url === "/archive/moments"
		? Promise.resolve(Response.json([{ name: "C2", time: "2020-08-02T10:06:00Z" }])) : real(url, ...rest) }`)
	origin.control("mark", `{"name":"Third contact","time":"2020-08-02T10:11:00Z"}`, http.StatusNoContent)
	eventually(t, "the markers to reach the viewer", func() bool { _, s := viewer.get("/status"); return strings.Contains(string(s), "Third contact") })
	p.visit(viewer.HTTP + "/browse")
	p.waitText("chapters", "Third contact")
	if got := eval[string](p, `[...document.querySelectorAll("#chapters a")].map((a) => a.hash).join()`); got != "#at=1596362760000,#at=1596363060000" {
		t.Errorf("the chapters lead to %s", got)
	}
	p.waitText("show-detail", "Nothing of the show")
	p.click("#chapters a")
	for range 20 {
		time.Sleep(100 * time.Millisecond)
		p.refuseText("show-detail", "No computer")
	}
}

func TestTheReplayStopsSkippingWhenKeepersReturn(t *testing.T) {
	t.Parallel()
	origin, viewer := startArchiving(t)
	publishClock(t, origin.RTMPURL)
	viewer.waitReplay(4)
	p := openPage(t, viewer.HTTP+"/status")
	p.prepare(`{ const real = fetch; window.fetch = async (url, ...rest) => url === "/archive/show" && !window.returned
		? Response.json({ chunks: 20, unavailable: 15, coverage: "" }) : real(url, ...rest) }`)
	p.visit(viewer.HTTP + "/browse")
	p.click("#play")
	p.waitText("left-out", "skips 15 seconds")
	eval[bool](p, "window.returned = true")
	eventually(t, "the warning to go", func() bool { return p.text("left-out") == "" })
}

func TestAWithdrawalLeavesNoEmptyPage(t *testing.T) {
	t.Parallel()
	origin, viewer := startArchiving(t)
	dir := filepath.Join(t.TempDir(), "lights")
	for i := range 51 {
		writeOld(t, filepath.Join(dir, fmt.Sprint(i, ".bin")), fmt.Append(nil, i))
	}
	archiveText(t, "add", "--data", origin.data, "--telescope", "east", dir)
	p := openPage(t, viewer.HTTP+"/browse")
	p.waitText("found", "1 to 50 of 51")
	p.click("#next")
	p.waitText("found", "51 to 51 of 51")
	archiveText(t, "withdraw", "--data", origin.data, "east/lights/7.bin")
	eventually(t, "the rest to be listed", func() bool { return eval[int](p, `document.querySelectorAll("#files tr").length`) == 50 })

	var s struct {
		Archive struct {
			Origin struct {
				Files int `json:"files_archived"`
			}
		}
	}
	if origin.getJSON("/status", &s); s.Archive.Origin.Files != 50 {
		t.Errorf("the origin counts %d files, and lists 50", s.Archive.Origin.Files)
	}
}
