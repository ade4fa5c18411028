//go:build unix

package e2e

// The page goes where it was last asked to, and gives only reasons that it has seen.

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestTheReplayGoesToAMarkerThatIsNewerThanItsListAndTheLastSeekWins(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	publishClock(t, origin.RTMPURL)
	address := serveSite(t, origin.Link).HTTP
	waitArchived(t, origin, 19) // more than the page fetches ahead
	p := openPage(t, address+"/?replay")
	p.waitText("clock", "Shown live at")
	listed := eval[float64](p, `(window.v = document.querySelector("video"), v.pause(), v.duration)`)
	waitArchived(t, origin, int(listed)+12)
	wanted := time.Now().Add(-5 * time.Second)
	eval[string](p, `location.hash = "#at=%d"`, time.Now().UnixMilli())
	eventually(t, "a jump", func() bool { return eval[bool](p, "!v.seeking && v.currentTime > 10") && p.text("clock") != "" })
	eventually(t, "the marker's second", func() bool {
		if eval[bool](p, "v.currentTime < %f", listed+3) {
			t.Fatalf("the replay went to where its old list ended, and says %q", p.text("clock"))
		}
		return p.hasShown(wanted.Add(-2 * time.Second))
	})

	for _, delay := range []int{0, 20, 100, 260, 400} {
		here := eval[float64](p, `new Promise((done) => {
			const here = (v.pause(), v.currentTime);
			v.currentTime = 1;
			setTimeout(() => done(v.currentTime = here), %d);
		})`, delay)
		p.waitUntil("!v.seeking && v.readyState > 1")
		time.Sleep(600 * time.Millisecond)
		p.waitUntil("!v.seeking && v.readyState > 1")
		if !p.hasShown(wanted.Add(-3*time.Second)) || !eval[bool](p, "Math.abs(v.currentTime - %f) < 1", here) {
			t.Fatalf("of two seeks %d ms apart the second did not win: %q", delay, p.text("clock"))
		}
	}
}

// busyKeepers turns every answer of a keeper, but for the names of others, into the word that it is busy.
const busyKeepers = `{
	const send = RTCDataChannel.prototype.send;
	RTCDataChannel.prototype.send = function (request) {
		if (new TextDecoder().decode(request) === "keepers\n") return send.call(this, request);
		setTimeout(() => this.onmessage({data: Uint8Array.of(0, 0, 0, 1, 2).buffer}), 1000);
	};
}`

func TestBusyKeepersAreNotSaidToBeAway(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	p := openBrowser(t)
	p.visit(serveSite(t, origin.Link).HTTP + "/?replay")
	p.waitText("curtain-title", "No keeper answers") // the origin keeps nothing, and also says that it is busy

	p.prepare(busyKeepers)
	p.visit(serveSite(t, origin.Link+"/keepers/"+startKeeper(t, origin.Link).Listen).HTTP + "/?replay")
	p.waitText("curtain-title", "The keepers are busy")
}

func TestAFastLineIsNotCalledSlowAfterSavingData(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	gateway := ownPort(t)
	startNode(t, nodeCommand(t, "relay", origin.Link, "--gateway", gateway))
	files, err := writeSite(origin.Link, "--gateway", "http://"+gateway)
	must(t, err)
	eventually(t, "the gateway to have both pictures", func() bool {
		answer, err := http.Get("http://" + gateway + "/live-small.m3u8")
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
	})
	for name, c := range map[string]struct{ address, script string }{
		"program": {startViewer(t, origin.Link).ownPage(), ""},
		"site":    {serve(t, files), ""},
		"gateway": {serve(t, files), "delete self.RTCPeerConnection"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := openBrowser(t)
			p.prepare(c.script)
			p.visit(c.address)
			p.waitText("quality-notice", "picture")
			p.click("#save-data")
			p.waitText("quality-notice", "you chose to save data")
			eval[bool](p, `self.said = "", (notice => !new MutationObserver(() => (self.said += notice.textContent)).observe(notice, {childList: true}))(document.getElementById("quality-notice"))`)
			p.click("#save-data")
			p.waitText("quality-notice", "the full picture") // it has that, or is changing to it
			if said := eval[string](p, "self.said"); strings.Contains(said, "too slow") || !strings.HasPrefix(said, "Changing") && !strings.HasPrefix(said, "This is the full") {
				t.Errorf("the page said %q", said)
			}
		})
	}
}
