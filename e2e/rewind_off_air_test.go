//go:build unix

package e2e

// What the timeline says of a time off air.

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

// noteTitles is a script that collects what the page says over the picture.
const noteTitles = `;new MutationObserver(() => (self.titles = (self.titles ?? "") + (document.getElementById("curtain-title")?.textContent ?? "")))
	.observe(document, {subtree: true, childList: true, characterData: true})`

func TestTheTimelineNamesATimeOffAirWhoeverHasTheSeconds(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	publishClock(t, origin.RTMPURL, "-preset", "ultrafast")
	site := serveSite(t, origin.Link).HTTP
	early := openPrepared(t, site, noteTitles)
	early.waitFresh("opening the page")
	early.waitUntil(`document.getElementById("timeline")?.min < -5`)
	ended := time.Now()
	origin.control("end", "", http.StatusNoContent)
	time.Sleep(3 * time.Second)
	origin.control("reopen", "", http.StatusNoContent)
	reopened := time.Now()
	publishClock(t, origin.RTMPURL, "-preset", "ultrafast")
	eventually(t, "seconds after the reopening to be archived", func() bool { return origin.lastArchived().After(reopened.Add(3 * time.Second)) })

	check := func(holder string, p *page) {
		p.waitUntil(`document.getElementById("timeline")`)
		eval[string](p, `(self.titles = "", location.hash = "#at=%d")`, ended.Add(3*time.Second).UnixMilli())
		p.waitUntil(`/off air|missing/.test(self.titles)`)
		if titles := eval[string](p, "self.titles"); strings.Contains(titles, "missing") {
			t.Errorf("from %s, the page says %q", holder, titles)
		}
		p.visit("about:blank") // so that it is no holder for the next
	}
	check("its own store", early)
	for holder, address := range map[string]string{"the keepers, in a page": site, "the keepers, in a program": startViewer(t, origin.Link).HTTP} {
		p := openPrepared(t, address, noteTitles)
		p.waitFresh("opening a later page")
		check(holder, p)
	}
}

func TestTheTimelineWarnsOfSecondsThatMayBeFromOffAir(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL, "-preset", "ultrafast")
	// The program's list marks every second, as the keepers' does after an end on a clock that the origin never met.
	p := openPrepared(t, startViewer(t, origin.Link).HTTP, `{ const real = fetch;
		window.fetch = async (url, ...rest) => url === "/past/played"
			? Response.json((await (await real(url, ...rest)).json()).map((second) => ({...second, maybeOffAir: true}))) : real(url, ...rest) }`)
	p.waitFresh("opening the page")
	p.waitUntil(`document.getElementById("timeline")?.min < -8`)
	p.click("#go-back")
	p.waitText("curtain-title", "This may be from off air")
}
