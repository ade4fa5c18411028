//go:build unix

package e2e

// The rules by which a phone relays, each in a real browser that poses as one. The origin has one slot, so the second viewer needs the phone's upload.

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"umbra/internal/net/invite"
	"umbra/lab/browser"
)

// posingPhone is a page that poses as a phone, and its node.
type posingPhone struct {
	*page
	node *node
}

type relayingStatus struct {
	Slots    int
	Children []struct{}
	Relaying struct {
		WhyNot       string `json:"why_not"`
		Asks         bool
		RelayedBytes int `json:"relayed_bytes"`
		MostCopies   int `json:"most_copies"`
		Busy         float64
	}
}

func (n *node) relaying() (s relayingStatus) {
	n.t.Helper()
	n.getJSON("/status", &s)
	return s
}

func startTightShow(t *testing.T, flags ...string) *node {
	origin := startOrigin(t, append([]string{"--stream", "0.85Mbps", "--upload", oneFeedSlot, "--small", "off"}, flags...)...)
	feed(t, origin, 1)
	return origin
}

func openPhone(t *testing.T, origin *node, pose browser.Phone, query string) posingPhone {
	t.Helper()
	n := serveSite(t, origin.Link)
	p := openPage(t, n.HTTP+"/status")
	p.prepare(pose.Script())
	p.visit(n.HTTP + "/" + query)
	n.waitState("live")
	return posingPhone{p, n}
}

// openLeaf opens a page that relays nothing.
func openLeaf(t *testing.T, origin *node) *node {
	t.Helper()
	n := serveSite(t, origin.Link)
	openPrepared(t, n.HTTP, browser.Phone{Connection: "cellular"}.Script())
	return n
}

func (p posingPhone) waitCarrying(child *node) {
	p.t.Helper()
	eventually(p.t, "the phone to carry the other viewer", func() bool { s := child.status(); return s.State == "live" && s.Parent == p.node.status().Peer })
}

func (p posingPhone) waitStopped(why, notice string) {
	p.t.Helper()
	eventually(p.t, "the phone to stop for the reason "+why, func() bool {
		s := p.node.relaying()
		return s.Relaying.WhyNot == why && len(s.Children)+s.Slots == 0
	})
	p.waitText("relaying-notice", notice)
}

const setHidden = `Object.defineProperty(document, "hidden", { value: %t, configurable: true }); document.dispatchEvent(new Event("visibilitychange"))`

func TestAPhoneOnWiFiRelaysUntilARuleStopsIt(t *testing.T) {
	t.Parallel()
	origin := startTightShow(t)
	p := openPhone(t, origin, browser.Phone{Connection: "wifi"}, "")
	p.waitText("relaying-notice", "may use your Wi-Fi")
	child := openLeaf(t, origin)
	p.waitCarrying(child)
	p.waitText("relaying-notice", "to 1 other viewer")
	p.waitText("relaying-sent", "Sent so far")
	p.look("phone-relaying")

	for _, rule := range []struct{ why, notice, begin, end string }{
		{"hidden", "to nobody", fmt.Sprintf(setHidden, true), fmt.Sprintf(setHidden, false)},
		{"mobile-data", "metered", `changePhone({ connection: "cellular" })`, `changePhone({ connection: "wifi" })`},
		{"low-battery", "battery is low", `changePhone({ level: 0.15 })`, `changePhone({ charging: true })`},
		{"saving-data", "to nobody", `changePhone({ saveData: true })`, `changePhone({ saveData: false })`},
		{"refused", "to nobody", `document.getElementById("relaying-switch").click()`, `document.getElementById("relaying-switch").click()`},
	} {
		eval[any](p.page, "%s; 0", rule.begin)
		var first relayingStatus
		eventually(t, "the reason "+rule.why, func() bool { first = p.node.relaying(); return first.Relaying.WhyNot == rule.why })
		p.waitStopped(rule.why, rule.notice)
		if more := p.node.relaying().Relaying.RelayedBytes - first.Relaying.RelayedBytes; rule.why == "mobile-data" && more > 0 {
			t.Errorf("it relayed %d bytes over mobile data", more)
		}
		eval[any](p.page, "%s; 0", rule.end)
		p.waitCarrying(child)
	}
}

func TestAChildLosesNoSecondWhenItsPhoneIsHiddenOrFrozen(t *testing.T) {
	t.Parallel()
	origin := startTightShow(t, "--upload", "2.4Mbps") // two slots
	phones := [...]posingPhone{openPhone(t, origin, browser.Phone{Connection: "wifi"}, ""), openPhone(t, origin, browser.Phone{Connection: "wifi"}, "")}
	child := startViewer(t, origin.Link, "--max-upload", "100kbps")
	played := recordPlayed(t, child)
	eventually(t, "a phone to carry the viewer, and the other to have room", func() bool {
		if child.status().Parent == phones[1].node.status().Peer {
			phones[0], phones[1] = phones[1], phones[0]
		}
		return child.status().Parent == phones[0].node.status().Peer && phones[1].node.relaying().Slots > 0
	})
	played.waitFor(2)

	eval[any](phones[0].page, setHidden+"; 0", true)
	phones[1].waitCarrying(child)
	eval[any](phones[0].page, setHidden+"; 0", false)
	eventually(t, "the first phone to have room again", func() bool { return phones[0].node.relaying().Slots > 0 })
	played.waitFor(2)

	phones[1].freeze(livePromise + 2*time.Second)
	played.waitFor(2)
	played.lostNothing()
}

func TestAPhoneThatCannotTellAsksOnceAndAgainAfterItsAllowance(t *testing.T) {
	t.Parallel()
	origin := startTightShow(t)
	p := openPhone(t, origin, browser.Phone{}, "")
	child := openLeaf(t, origin)
	p.waitText("relaying-notice", "Are you on Wi-Fi")
	p.waitStopped("needs-consent", "Are you on Wi-Fi")
	p.look("phone-question")
	run(p.page, chromedp.EmulateViewport(320, 280))
	if !eval[bool](p.page, `document.documentElement.classList.add("embedded");
		["relaying-notice", "relaying-switch", "relaying-no"].map((id) => document.getElementById(id).getBoundingClientRect()).every((box) => box.bottom <= innerHeight && box.right <= innerWidth)`) {
		t.Error("the question does not fit a small frame")
	}
	p.checkLayout("phone-question-framed", 320)
	p.asDesktop()
	p.toggleRelaying()
	p.waitCarrying(child)

	link, err := invite.Parse(origin.Link)
	must(t, err)
	kept := "umbra-relayed-" + base64.StdEncoding.EncodeToString(link.Key)
	reloadWith := func(memory string) {
		t.Helper()
		p.visit(p.node.HTTP + "/status")
		eval[any](p.page, "localStorage.setItem(%q, %q); 0", kept, memory)
		p.visit(p.node.HTTP)
	}
	if memory := eval[string](p.page, "localStorage.getItem(%q)", kept); !strings.HasSuffix(memory, " 127.0.0.1") {
		t.Fatalf("the page remembers %q", memory)
	}
	reloadWith("1999 127.0.0.1")
	p.waitText("relaying-notice", "your Wi-Fi")
	p.waitCarrying(child)
	p.waitStopped("used-up", "has sent 2 GB. Go on")
	p.toggleRelaying()
	p.waitCarrying(child)

	reloadWith("0 203.0.113.7") // the yes was given on another network
	p.waitStopped("needs-consent", "Are you on Wi-Fi")
	p.tabTo("#relaying-no")
	p.press(kb.Enter)
	p.waitStopped("refused", "You pass the stream to nobody")
	p.visit(p.node.HTTP + "/?lang=ar")
	p.waitText("relaying-notice", "الواي فاي")
	if s := p.node.relaying(); s.Relaying.Asks || p.text("relaying-no") != "" {
		t.Errorf("it asks again after a no: %+v", s)
	}
}

func TestATabletThatPosesAsADesktopIsNotAskedWhileRoomIsAmple(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--stream", "0.85Mbps")
	feed(t, origin, 1)
	tablet := serveSite(t, origin.Link)
	played := recordPlayed(t, tablet)
	p := openPage(t, tablet.HTTP+"/status")
	_, err := chromedp.Call(p.ctx, emulation.SetTouchEmulationEnabled, emulation.SetTouchEmulationEnabledParams{Enabled: true, MaxTouchPoints: 5})
	must(t, err)
	for _, system := range []string{"X11; Linux x86_64", "Macintosh; Intel Mac OS X 10_15_7"} {
		_, err = chromedp.Call(p.ctx, emulation.SetUserAgentOverride, emulation.SetUserAgentOverrideParams{UserAgent: "Mozilla/5.0 (" + system + ") Safari/537.36"})
		must(t, err)
		p.visit(tablet.HTTP + "/?check")
		played.waitFor(3)
		posingPhone{p, tablet}.waitStopped("needs-consent", "cannot tell")
		p.waitText("check-findings", "counts as a phone or a tablet")
		p.waitText("check-findings", "does not say whether it is on Wi-Fi")
	}
}

func TestAPhoneInAFrameRelaysOnlyOnceItsNoticeHasBeenInView(t *testing.T) {
	t.Parallel()
	origin := startTightShow(t)
	framed := serveSite(t, origin.Link)
	p := openBrowser(t)
	p.prepare(browser.Phone{Connection: "wifi"}.Script())
	p.visit(serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<html><iframe src="%s" width="360" height="320" style="margin-top: 5000px"></iframe>`, framed.HTTP)
	})))
	framed.waitState("live")
	if s := framed.relaying(); s.Relaying.WhyNot != "hidden" {
		t.Errorf("out of sight, its status is %+v", s)
	}
	eval[any](p, `document.querySelector("iframe").scrollIntoView(); 0`)
	posingPhone{p, framed}.waitCarrying(openLeaf(t, origin))
}

func TestTheCheckOfADeviceSaysWhatWorks(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	p := openPhone(t, origin, browser.Phone{Connection: "wifi"}, "?check")
	for _, finding := range []string{"can run umbra", "The picture plays.", "on Wi-Fi or a cable", "battery is at 80%", "may pass the stream on", "Copies that the processor", "Lock the screen"} {
		p.waitText("check-findings", finding)
	}
	eval[any](p.page, setHidden+"; 0", true)
	p.waitStopped("hidden", "to nobody")
	eval[any](p.page, setHidden+"; 0", false)
	p.waitText("check-findings", "went on working")
	p.look("device-check")

	p.prepare("delete window.RTCPeerConnection")
	p.visit(p.node.HTTP + "/?check&lang=es")
	p.waitText("check-findings", "✗ Este navegador tiene WebRTC")
}
