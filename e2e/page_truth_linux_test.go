package e2e

// A page passes nothing old off as present.

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// openBlockable opens a page with a gateway. After block, its network lets only the web through.
func openBlockable(t *testing.T, origin *node) (p *page, block func()) {
	p = openBrowser(t)
	p.prepare(`const connect = RTCPeerConnection.prototype.setRemoteDescription;
		window.connections = [];
		RTCPeerConnection.prototype.setRemoteDescription = async function (sdp) { connections.push(this); if (!window.blocked) return connect.call(this, sdp) }`)
	p.visit(serve(t, gatewaySite(t, origin.Link)))
	p.waitFresh("the start")
	return p, func() { eval[bool](p, "(connections.forEach((c) => c.close()), window.blocked = true)") }
}

func TestAPageThatCannotHearTheOperatorShowsNoAnnouncement(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	p, block := openBlockable(t, origin)
	origin.control("announce", `{"text":"Glasses off","seconds":600}`, http.StatusNoContent)
	p.waitText("announcement", "Glasses off")
	block()
	origin.control("announce", `{"text":"Glasses on","seconds":600}`, http.StatusNoContent)
	p.waitGatewayPicture("the network's closing")
	if text := p.text("announcement"); text == "Glasses off" {
		t.Errorf("the gateway's picture is shown under %q", text)
	}
	eval[bool](p, "window.blocked = false")
	p.waitText("announcement", "Glasses on")
}

func TestAPageThatSawAnEndTurnsToTheGatewayAfterAReopening(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	p, block := openBlockable(t, origin)
	origin.control("end", "", http.StatusNoContent)
	p.waitText("state", "Ended")
	block()
	origin.control("reopen", "", http.StatusNoContent)
	p.waitGatewayPicture("the reopening")
}

func TestAPageDoesNotCallARepeatedPictureLive(t *testing.T) {
	t.Parallel()
	withoutFFmpeg := nodeCommand(t, "origin", "--rtmp", anyPort)
	withoutFFmpeg.Env = append(withoutFFmpeg.Env, "PATH=")
	origin := startNode(t, withoutFFmpeg)
	viewer := startViewer(t, origin.Link, "--save-data")
	p := openPage(t, viewer.HTTP)
	publishClock(t, origin.RTMPURL, "-g", "9999", "-force_key_frames", "expr:gte(t,n_forced*16)")
	for range 2 {
		p.waitText("state", "Live")
		var label string
		eventually(t, "the keyframe to grow old", func() bool {
			before := p.pictureLag()
			label = p.text("state")
			return min(before, p.pictureLag()) > 9*time.Second
		})
		if strings.HasPrefix(label, "Live") {
			t.Fatalf("over a picture that is 9 s old, the page says %q, %s", label, p.text("lag"))
		}
	}
}

func TestTheReplayTellsAViewerWhoSavesDataWhatItCostsAndLeadsBack(t *testing.T) {
	t.Parallel()
	origin := startTwoPictures(t, "encoded")
	startKeepers(t, origin, 3)
	viewer := startViewer(t, origin.Link, "--save-data")
	waitArchived(t, origin, 5)
	live := openPage(t, viewer.HTTP)
	live.waitText("state", "Live")
	live.visit(eval[string](live, `document.getElementById("replay").href`))
	eventually(t, "the way back to the live show", func() bool { return live.seen("to-live") })
	live.waitText("full-only", "full picture")
}

// Thousands of pages can stay open after the end.
func TestAPageWhoseOriginHasLongBeenOffSeldomAsksTheGateway(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	gateway := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	files, err := writeSite(startOrigin(t).Link, "--gateway", gateway)
	must(t, err)
	p := openBrowser(t)
	p.prepare(pretending + `; self.pretend = {state: "ended", parent: "", unanswered_s: 3600, showing: undefined}`)
	p.visit(serve(t, files))
	eventually(t, "a look at the gateway", func() bool { return asked.Load() > 0 })
	time.Sleep(10 * time.Second) // a look takes 4 s
	if n := asked.Load(); n > 1 {
		t.Errorf("the page has asked %d times", n)
	}
}
