//go:build unix

package e2e

import (
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
)

// tap touches the middle of where an element is, or would be if it had not faded.
func (p *page) tap(id string) {
	p.t.Helper()
	at := eval[[]float64](p, `(r => [r.x + r.width / 2, r.y + r.height / 2])(document.getElementById(%q).getBoundingClientRect())`, id)
	for _, touch := range []input.DispatchTouchEventParams{{Type: "touchStart", TouchPoints: []*input.TouchPoint{{X: at[0], Y: at[1]}}}, {Type: "touchEnd", TouchPoints: []*input.TouchPoint{}}} {
		_, err := chromedp.Call(p.ctx, input.DispatchTouchEvent, touch)
		must(p.t, err)
	}
}

func TestAPhoneThatIsHeldSidewaysTakesEachTapAsItIsMeant(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	p := openPage(t, serveSite(t, origin.Link).HTTP)
	run(p, chromedp.EmulateViewport(750, 340, chromedp.EmulateMobile, chromedp.EmulateTouch))
	const video, faded = `document.querySelector("video")`, `document.getElementById("timeline")?.checkVisibility() && document.querySelector(".idle")`
	p.waitFresh("opening the page")

	p.waitUntil(faded)
	p.tap("play-pause")
	p.waitUntil(`!document.querySelector(".idle")`)
	p.waitUntil(faded + " || " + video + ".paused")
	if eval[bool](p, video+".paused") {
		t.Error("a tap on the faded controls has paused the show")
		eval[bool](p, "!"+video+".play()")
	}

	p.waitUntil(faded)
	p.tap("sound")
	p.waitUntil("!" + video + ".muted")

	eval[bool](p, `(v => (v.value = 0, v.dispatchEvent(new Event("input"))))(document.getElementById("volume"))`)
	p.waitUntil(`document.getElementById("sound").checkVisibility()`)
	p.tap("sound")
	p.waitUntil("!" + video + ".muted && " + video + ".volume > 0")
}

func TestTheKeysWorkOnAKeyboardOfAnotherScript(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	p := openPage(t, startViewer(t, origin.Link).HTTP)
	p.waitFresh("opening the page")
	p.waitUntil(`document.getElementById("sound").checkVisibility()`)
	eval[bool](p, `document.body.dispatchEvent(new KeyboardEvent("keydown", {key: "ь", code: "KeyM", bubbles: true}))`)
	if eval[bool](p, `document.querySelector("video").muted`) {
		t.Error("the key in the place of M has not turned the sound on")
	}
}
