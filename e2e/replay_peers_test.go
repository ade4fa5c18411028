//go:build unix

package e2e

// The replay with the origin gone: it comes from a server that has only the archive, and from those who watch it.

import (
	"net/http"
	"slices"
	"strings"
	"testing"
)

// notePast has a replay's page note who has fed it.
const notePast = `addEventListener("umbra-replay-status", ({ detail: { peer, past, upload_mbps } }) => {
	self.peer = peer;
	(self.fedBy ??= new Set()).add(past.parent);
	self.measured = upload_mbps > 0;
})`

// endedShow returns the link of a show whose origin is gone, and its server. That has restarted since, so it has only the archive.
func endedShow(t *testing.T, seconds int) (link string, server *node) {
	origin := startOrigin(t, "--small", "off")
	server = startRelay(t, origin.Link, "server", "--keep", "1GB")
	startKeepers(t, origin, 2)
	publishClock(t, origin.RTMPURL, append(slices.Clip(heavyClock), "-b:v", "600k", "-maxrate", "600k")...)
	waitArchived(t, origin, seconds)
	origin.control("end", "", http.StatusNoContent)
	link = archiveCommand(t, 0, "link", origin.Link+"/entry/"+server.Listen)[0].Link
	origin.kill()
	server.stop()
	return link, server.restart()
}

func (p *page) replayedS() float64 {
	return eval[float64](p, `document.querySelector("video").currentTime`)
}

// waitFedBy has the page fetch the show again whenever it has all of it, since it then asks nobody.
func (p *page) waitFedBy(who, peer string) {
	p.t.Helper()
	p.waitUntil("self.peer")
	eventually(p.t, who+" to feed the page", func() bool {
		return eval[bool](p, `(v => {
			if (self.fedBy.has(%q)) return true;
			if (v.buffered.length && v.duration - v.buffered.end(v.buffered.length - 1) < 1.5) {
				Object.defineProperty(v, "buffered", { value: { length: 0 }, configurable: true });
				v.currentTime = 0;
				v.dispatchEvent(new Event("seeking"));
				delete v.buffered;
			}
			return false;
		})(document.querySelector("video"))`, peer)
	})
}

func TestThoseWhoWatchTheReplayPassItOnWithTheOriginGone(t *testing.T) {
	t.Parallel()
	link, server := endedShow(t, 25)
	program := startViewer(t, link)
	program.waitReplay(20)
	_, playlist := program.get("/archive/replay/replay.m3u8")
	segments := slices.DeleteFunc(strings.Fields(playlist), func(line string) bool { return line[0] == '#' || !strings.Contains(line, ".m4s") })
	eventually(t, "the server to feed a program's replay", func() bool {
		code, _ := program.get("/archive/replay/" + segments[2])
		return code == http.StatusOK && program.past().Past.Parent == server.past().Peer
	})
	program.stop()

	first := openPrepared(t, serveSite(t, link).HTTP+"/?replay", notePast)
	first.waitFedBy("the server", server.past().Peer)
	first.waitText("relaying-notice", "pass the stream")
	eventually(t, "the first page to have most of the show", func() bool { return first.replayedS() > 8 })
	first.waitUntil("self.measured")
	server.control("max-upload", `{"rate":"500kbps"}`, http.StatusNoContent) // which is too little for the picture

	second := openPrepared(t, serveSite(t, link).HTTP+"/?replay", notePast)
	second.waitFedBy("the first page", eval[string](first, "self.peer"))
	first.waitText("relaying-sent", "Sent so far")
	first.visit("about:blank")
	eventually(t, "the second page to have the rest without it", func() bool {
		return eval[bool](second, `(v => v.buffered.length > 0 && v.duration - v.buffered.end(v.buffered.length - 1) < 1.5)(document.querySelector("video"))`)
	})
	if warnings := second.text("warnings"); strings.Contains(warnings, "skips") {
		t.Errorf("the page warns %q", warnings)
	}
}

// The page passes the past on to those who go back.
func TestAPageKeepsItsNoticeAndItsSwitchAfterTheEnd(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	p := openPage(t, serveSite(t, origin.Link).HTTP)
	p.waitFresh("opening the page")
	origin.control("end", "", http.StatusNoContent)
	p.waitText("state", "Ended")
	if !eval[bool](p, `document.getElementById("relaying-switch").checkVisibility()`) {
		t.Fatal("the page may still upload, and has no switch for that")
	}
	p.click("#relaying-switch")
	p.waitText("relaying-notice", "to nobody")
}

// The server has only the full picture. Whether the archive has the small one is for the keepers to say.
func TestAReplayThatSavesDataTakesNoFullPictureFromAPeer(t *testing.T) {
	t.Parallel()
	link, server := endedShow(t, 25)
	p := openPrepared(t, serveSite(t, link).HTTP+"/?replay", `localStorage["umbra-save-data"] = "on";`+notePast)
	p.waitUntil("self.peer")
	eventually(t, "the replay to play", func() bool { return p.replayedS() > 12 })
	if eval[bool](p, "self.fedBy.has(%q)", server.past().Peer) {
		t.Error("the server has fed it")
	}
}
