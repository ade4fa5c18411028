//go:build unix

package e2e

// The page that needs no install: what 'umbra site' writes, and one person watching in it.

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"umbra/internal/app/daemon"
	"umbra/internal/app/recap"
	"umbra/internal/app/site"
	"umbra/internal/archive/archived"
	"umbra/internal/base/codec"
	"umbra/internal/net/invite"
	"umbra/lab/browser"
)

const siteLimit = 930_000 // bytes, compressed

// someLink leads nowhere.
var someLink = invite.Link{Key: make([]byte, 32), Origins: []invite.Address{{Host: "127.0.0.1", Port: 1}}}.String()

func writeSite(link string, flags ...string) (site.Files, error) {
	dir, err := os.MkdirTemp("", "umbra-site-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	// A program that was built from source needs no checkout, no PATH, no network and none of its builder's settings.
	cmd := exec.Command(umbraPath, append([]string{"site", link, "--out", "."}, flags...)...)
	cmd.Dir, cmd.Env = dir, []string{"GOCACHE=" + os.Getenv("GOCACHE"), "GOPROXY=off"}
	if out, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("umbra site: %w: %s", err, out)
	}
	return site.Read(os.DirFS(dir), ".")
}

// plainSite is written once, since that takes a linker some seconds.
var plainSite = sync.OnceValues(func() (site.Files, error) { return writeSite(someLink) })

// serveSite serves the page of a link to one browser. The result answers /status and /played for that browser.
func serveSite(t *testing.T, link string) *node {
	t.Helper()
	return &node{process: &process{t: t}, Ready: daemon.Ready{HTTP: serve(t, browser.NewObserver(siteFor(t, link)))}}
}

func serve(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return server.URL
}

// openPrepared is openPage for a browser that runs a script of the test's before those of the page.
func openPrepared(t *testing.T, address, script string) *page {
	t.Helper()
	p := openPage(t, address+"/status")
	p.prepare(script)
	p.visit(address)
	return p
}

func (p *page) prepare(script string) {
	p.t.Helper()
	_, err := chromedp.Call(p.ctx, cdppage.AddScriptToEvaluateOnNewDocument, cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: script})
	must(p.t, err)
}

// freeze stops every process of the page's browser for a while, as a locked phone or a frozen tab does.
func (p *page) freeze(length time.Duration) {
	p.t.Helper()
	family := []int{chromedp.FromContext(p.ctx).Browser.Process().Pid}
	for i := 0; i < len(family); i++ {
		children, _ := exec.CommandContext(context.Background(), need(p.t, "pgrep"), "-P", fmt.Sprint(family[i])).Output()
		for field := range strings.FieldsSeq(string(children)) {
			var pid int
			fmt.Sscan(field, &pid)
			family = append(family, pid)
		}
	}
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		for _, pid := range family {
			syscall.Kill(pid, signal)
		}
		time.Sleep(length)
		length = 0
	}
}

func TestSiteIsSmallAndLeavesOtherPagesAlone(t *testing.T) {
	files, err := plainSite()
	must(t, err)
	t.Parallel() // only now: the compiler would starve the tests that watch a picture
	if size := files.CompressedSize(); size > siteLimit {
		t.Errorf("the site takes %d bytes compressed. Has internal/app/tab come to import a large package?", size)
	} else {
		t.Logf("the site takes %d bytes compressed", size)
	}
	dir := t.TempDir()
	const own = "<h1>The club</h1>"
	must(t, os.WriteFile(filepath.Join(dir, site.Home), []byte(own), 0o644))
	for want, args := range map[string][]string{
		"left alone":       {someLink, "--out", dir},
		"not an umbra":     {"nonsense", "--out", dir},
		`"out" not set`:    {someLink},
		"is a web address": {someLink, "--out", dir, "--gateway", "javascript:alert(1)"},
	} {
		if out, err := umbra(t, append([]string{"site"}, args...)...).CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("%v: got %q (%v), want %q", args, out, err, want)
		}
	}
	if kept, _ := os.ReadFile(filepath.Join(dir, site.Home)); string(kept) != own {
		t.Errorf("the club's own page has become %.40q", kept)
	}
}

func TestABrowserAlonePlaysThroughRestartsToTheEnd(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	encoder := publishClock(t, origin.RTMPURL)
	p := openPage(t, serveSite(t, origin.Link).HTTP)
	p.waitFresh("opening the page")
	p.waitText("verified", "Checked in your browser")
	p.look("site")

	encoder.kill()
	p.waitText("state", "Source offline")
	encoder = publishClock(t, origin.RTMPURL, "-vf", "scale=768:432", "-an")
	p.waitFresh("an encoder restart with another size and no sound")

	eval[bool](p, `document.querySelector("video").src = URL.createObjectURL(new Blob(["junk"])), true`)
	p.waitFresh("the decoder's failure")

	origin.kill()
	encoder.kill()
	p.waitText("state", "Behind")
	origin = origin.restart()
	publishClock(t, origin.RTMPURL)
	p.waitFresh("an origin restart")

	origin.control("end", "", http.StatusNoContent)
	p.waitText("replay", "Watch it again")
}

func TestABrowserAlonePlaysOnThroughTheOriginsFailover(t *testing.T) {
	t.Parallel()
	first, backup := startPair(t)
	publishToBoth(t, first.RTMPURL, backup.RTMPURL)
	p := openPage(t, serveSite(t, first.Link).HTTP)
	p.waitFresh("opening the page")
	eventually(t, "the backup to be ready", func() bool { return first.pair().Ready && backup.pair().Ready })
	eval[bool](p, `(self.skips = [], addEventListener("umbra-played", ({detail: {event, seq, to, follows}}) => {
		if (event === "chunk" && seq > self.covered + 1 && follows !== self.covered) self.skips.push(seq);
		self.covered = seq ?? to ?? self.covered;
	}), true)`)
	p.waitUntil(`self.covered`)
	first.kill()
	killed := time.Now()
	newest := time.Now().Add(-livePromise) // when the newest frame shown was made
	eventually(t, "a picture from the backup", func() bool {
		before := time.Now()
		lag := p.pictureLag()
		if lag > time.Hour { // no frame
			return false
		}
		if made := time.Now().Add(-lag); made.Before(newest) {
			t.Errorf("the picture went back by %v", newest.Sub(made))
		}
		newest = before.Add(-lag - time.Millisecond)
		return newest.After(killed.Add(3 * time.Second))
	})
	p.waitText("state", "Live")
	if skips := eval[[]float64](p, "self.skips"); len(skips) > 0 {
		t.Errorf("the page's records jump to %.0f with neither a gap nor the chunk that it follows", skips)
	}
}

// The test's Chromium stands in for an iPhone as far as it can: it has that name, only a managed
// Media Source, and no RTP transforms. The page is in a folder, in a frame of the club's site.
func TestAPhoneJoinsPastDeadEntryPeersAndSurvivesALockedScreen(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	dead := fmt.Sprintf("%s/entry/%s,%s,%s,%s", origin.Link, ownPort(t), ownPort(t), ownPort(t), ownPort(t))
	phone := serveSite(t, dead)
	p := openPage(t, phone.HTTP+"/status")
	_, err := chromedp.Call(p.ctx, emulation.SetUserAgentOverride, emulation.SetUserAgentOverrideParams{UserAgent: "Mozilla/5.0 (iPhone; CPU iPhone OS 18_0 like Mac OS X) Mobile/15E148 Safari/604.1"})
	must(t, err)
	p.prepare("window.ManagedMediaSource = MediaSource; delete window.MediaSource; delete window.RTCRtpScriptTransform")
	p.visit(phone.HTTP)
	p.waitFresh("opening the page")
	p.waitText("relaying-notice", "only watches")

	p.freeze(livePromise + 2*time.Second)
	eventually(t, "a fresh picture after the lock", func() bool {
		// The page looks four times a second, and its picture must be read before its word.
		lag := p.pictureLag()
		time.Sleep(500 * time.Millisecond)
		if state := p.text("state"); strings.HasPrefix(state, "Live") && min(lag, p.pictureLag()) > livePromise {
			t.Fatalf("the page says %q over a picture that is %v old", state, lag)
		}
		return lag < pictureTarget
	})
	p.waitText("state", "Live")
	var s struct{ Slots int }
	if phone.getJSON("/status", &s); s.Slots != 0 {
		t.Errorf("a phone offers %d slots", s.Slots)
	}
	origin.waitReport("only a phone", func(r recap.Report) bool { return r.Phone > 0 && r.Browser+r.Program == 0 })
}

func TestThePagePlaysInAFolderAndInAFrameOfAnotherSite(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	files, err := writeSite(origin.Link)
	must(t, err)
	host := serve(t, http.StripPrefix("/eclipse", files))
	p := openBrowser(t)
	p.visit(serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<html><iframe src="%s/eclipse/" width="640" height="440" allow="autoplay; fullscreen"></iframe>`, host)
	})))
	// The two ports are different origins, so the test looks into the frame through the debugger.
	tree, err := chromedp.Call(p.ctx, cdppage.GetFrameTree, struct{}{})
	must(t, err)
	world, err := chromedp.Call(p.ctx, cdppage.CreateIsolatedWorld, cdppage.CreateIsolatedWorldParams{FrameID: tree.FrameTree.ChildFrames[0].Frame.ID})
	must(t, err)
	eventually(t, "the frame to show a live picture and the switch, with nothing to scroll to", func() bool {
		return run(p, chromedp.Evaluate[bool](`document.getElementById("state").textContent === "Live" &&
			document.getElementById("relaying-switch").getBoundingClientRect().bottom <= innerHeight &&
			document.querySelector("video").clientHeight > 300 && document.documentElement.scrollHeight <= innerHeight`,
			func(e *runtime.EvaluateParams) { e.ContextID = world.ExecutionContextID }))
	})
}

func TestABrowserThatCannotRunUmbraSaysWhyAndUsesTheGateway(t *testing.T) {
	t.Parallel()
	const noWebRTC = "delete window.RTCPeerConnection"
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	alone := openPrepared(t, serveSite(t, origin.Link).HTTP, noWebRTC)
	alone.waitText("curtain-detail", "WebRTC switched off")

	gateway := ownPort(t)
	startNode(t, nodeCommand(t, "relay", origin.Link, "--gateway", gateway))
	files, err := writeSite(origin.Link, "--gateway", "http://"+gateway)
	must(t, err)
	p := openBrowser(t)
	p.prepare(noWebRTC)
	address := serve(t, files)
	p.visit(address)
	blocked := openBrowser(t) // its network lets no connection through, until the test says so
	blocked.prepare(`const connect = RTCPeerConnection.prototype.setRemoteDescription;
		RTCPeerConnection.prototype.setRemoteDescription = async function (sdp) { if (window.unblocked) return connect.call(this, sdp) }`)
	blocked.visit(address)

	eventually(t, "the gateway's picture", func() bool { return p.pictureLag() < 2*livePromise })
	p.waitText("state", "Not verified")
	p.waitText("warnings", "WebRTC switched off")
	p.waitText("verified", "Not verified")
	p.look("site-gateway")

	blocked.waitText("warnings", "Nothing comes back from the broadcast on this network")
	eventually(t, "the gateway's picture on the blocked network", func() bool { return blocked.pictureLag() < 2*livePromise })
	eval[bool](blocked, "window.unblocked = true")
	blocked.waitFresh("the network's opening")
	blocked.waitText("verified", "Checked in your browser")
}

// withoutUDPOrLists is a script that takes the list to put in the place of keepers' own, in base64.
const withoutUDPOrLists = `{
	const describe = RTCPeerConnection.prototype.setRemoteDescription, post = Worker.prototype.postMessage;
	RTCPeerConnection.prototype.setRemoteDescription = function ({ type, sdp }) {
		return describe.call(this, { type, sdp: sdp.replace(/a=candidate:.* udp .*\r\n/g, "") });
	};
	let last, first;
	Worker.prototype.postMessage = function (message, ...rest) {
		if (message.kind === "list" && performance.now() - last > 1500) first = message.from;
		if (message.kind === "list" && (!window.mended || message.from === first)) message.bytes = Uint8Array.fromBase64(%q);
		if (message.kind === "list") last = performance.now();
		post.call(this, message, ...rest);
	};
}`

func TestTheReplayPlaysInTheBrowserWithTheOriginGone(t *testing.T) {
	t.Parallel()
	const seconds = 24 // more than the page fetches ahead, so that a seek needs the keepers
	origin := startOrigin(t)
	var keepers []string
	for range 4 {
		keepers = append(keepers, startKeeper(t, origin.Link).Listen)
	}
	began := time.Now()
	publishClock(t, origin.RTMPURL)
	waitArchived(t, origin, seconds)
	// A page that names no keeper learns them from the origin, and a page that has watched remembers them.
	early := serveSite(t, origin.Link)
	watcher := openPage(t, early.HTTP+"/?replay")
	watcher.waitText("clock", "Shown live at")
	watcher.visit(early.HTTP)
	eventually(t, "the page to hear of keepers", func() bool {
		var s struct{ Keepers []string }
		early.getJSON("/status", &s)
		return len(s.Keepers) > 0
	})
	origin.kill()
	watcher.visit(early.HTTP + "/?replay")
	watcher.waitText("clock", "Shown live at")

	// UDP is blocked. At first every keeper's list is empty, and then only the first of each round is.
	watcher.prepare(fmt.Sprintf(withoutUDPOrLists, base64.StdEncoding.EncodeToString(codec.Encode(archived.List{Informed: true}))))
	watcher.visit(early.HTTP + "/?replay")
	watcher.waitText("warnings", "Too few keepers answer")
	eval[bool](watcher, "window.mended = true")
	watcher.waitText("clock", "Shown live at")
	watcher.waitText("as-of", "Complete as of")
	if length := eval[float64](watcher, `document.querySelector("video").duration`); length < seconds-1 || watcher.text("warnings") != "" {
		t.Errorf("the replay has %.0f s of %d, and warns %q", length, seconds, watcher.text("warnings"))
	}

	// The link names a dead keeper and one that lives, and the first chunk to arrive is spoilt on its way.
	address := serveSite(t, origin.Link+"/keepers/"+ownPort(t)+","+keepers[0]).HTTP
	p := openPage(t, address+"/status")
	p.prepare(`const listen = Object.getOwnPropertyDescriptor(RTCDataChannel.prototype, "onmessage").set;
		Object.defineProperty(RTCDataChannel.prototype, "onmessage", { set(take) {
			listen.call(this, (event) => {
				if (event.data.byteLength > 4000 && !window.spoilt) window.spoilt = (new Uint8Array(event.data)[3000] ^= 1) + 1;
				take(event);
			});
		} });
		addEventListener("DOMContentLoaded", () => document.querySelector("video").addEventListener("error", () => (window.decoderFailed = true)))`)
	p.visit(address + "/?replay")
	// shownAt is the time in the picture, counted from the start of the show.
	shownAt := func() time.Duration { return time.Since(began) - p.pictureLag() }
	eventually(t, "the beginning of the show", func() bool { at := shownAt(); return at > 0 && at < 10*time.Second })
	p.waitText("clock", "Shown live at")
	eval[bool](p, `document.querySelector("video").currentTime = %d, true`, seconds-3)
	eventually(t, "the end of the show", func() bool {
		return shownAt() > (seconds-3)*time.Second && eval[bool](p, `document.querySelector("video").ended`)
	})
	if !eval[bool](p, "!!window.spoilt && !window.decoderFailed") || p.text("warnings") != "" {
		t.Errorf("the spoilt chunk was not fetched again: %q", p.text("warnings"))
	}
	p.look("site-replay")
}
