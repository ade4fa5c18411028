package e2e

import (
	"bytes"
	"fmt"
	"image/png"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"umbra/internal/play/record"
)

// click presses an element as a person would, so that the browser allows what needs a gesture.
func (p *page) click(selector string) {
	p.t.Helper()
	p.tabTo(selector)
	p.press(kb.Enter)
}

func (p *page) beforeEachLoad(script string) {
	p.t.Helper()
	_, err := chromedp.Call(p.ctx, cdppage.AddScriptToEvaluateOnNewDocument, cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: script})
	must(p.t, err)
}

func (p *page) saveDownloadsIn(dir string) {
	p.t.Helper()
	_, err := chromedp.CallBrowser(p.ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: dir})
	must(p.t, err)
}

// seen reports whether an element is drawn on top: it is painted red, and looked for in a screenshot.
func (p *page) seen(id string) bool {
	p.t.Helper()
	centre := eval[[]float64](p, `(e => { e.style.background = "#f00"; const r = e.getBoundingClientRect()
		return [r.left + r.width / 2, r.top + 3].map(n => n * devicePixelRatio) })(document.getElementById(%q))`, id)
	defer eval[string](p, `document.getElementById(%q).style.background = ""`, id)
	screen, err := png.Decode(bytes.NewReader(run(p, chromedp.CaptureScreenshot())))
	must(p.t, err)
	r, g, b, _ := screen.At(int(centre[0]), int(centre[1])).RGBA()
	return r == 0xffff && g == 0 && b == 0
}

func TestFullScreenSaysWhyThePictureStopped(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	encoder := publish(t, origin.RTMPURL, "-vf", "hue=s=0") // grey, so that nothing else is red
	p := openPage(t, startViewer(t, origin.Link).HTTP)
	p.waitText("state", "Live")
	p.press("x") // a gesture
	eval[bool](p, `document.querySelector("video").requestFullscreen().then(() => true)`)

	encoder.kill()
	p.waitText("curtain-title", "The source is offline")
	eventually(t, "the note to lie above the full screen", func() bool { return p.seen("curtain") })
	p.look("viewer-full-screen")
	origin.kill()
	p.waitText("curtain-detail", "The origin does not answer")
	if !eval[bool](p, "!!document.fullscreenElement") || !p.seen("curtain") {
		t.Error("the second note is not shown in full screen")
	}
	eval[bool](p, `document.exitFullscreen().then(() => true)`)
	eventually(t, "the note to return to the stage", func() bool {
		return eval[bool](p, `!document.getElementById("curtain").popover`) && p.seen("curtain")
	})
}

// Chromium stands in for an iPhone, whose full screen shows only the video and its captions.
func TestAnIPhonesFullScreenSaysWhyThePictureStopped(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	encoder := publish(t, origin.RTMPURL)
	p := openPage(t, startViewer(t, origin.Link).HTTP)
	p.waitText("state", "Live")
	eval[bool](p, `Object.defineProperty(document.querySelector("video"), "webkitDisplayingFullscreen", {value: true}), true`)
	caption := func() string {
		return eval[string](p, `[...document.querySelector("video").textTracks].filter(track => track.mode === "showing")
			.flatMap(track => [...track.activeCues]).map(cue => cue.text).join()`)
	}
	encoder.kill()
	eventually(t, "a caption", func() bool { return strings.HasPrefix(caption(), "The source is offline") })
	publish(t, origin.RTMPURL)
	eventually(t, "the caption to go", func() bool { return caption() == "" })
}

// Its picture really is over 8 s old at times, so the page must not say "Live", nor blame the network.
func TestASlowCameraIsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	p := openPage(t, startViewer(t, origin.Link).HTTP)
	publish(t, origin.RTMPURL, "-vf", "fps=1/9", "-g", "1", "-max_interleave_delta", "100000", "-b:v", "100k")
	p.waitText("curtain-detail", "a new picture only every 9 seconds")
}

func TestASlowReaderOfPlayedIsNotToldLive(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publish(t, origin.RTMPURL)
	viewer := startViewer(t, origin.Link)
	viewer.waitState("live")
	request, _ := http.NewRequestWithContext(t.Context(), "GET", viewer.HTTP+"/played", nil)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()

	played := record.NewReader(response.Body)
	for {
		line, err := played.Next()
		must(t, err)
		if line.Event == record.State && line.State == "behind" {
			break
		}
		var now struct{ Played uint64 }
		if viewer.getJSON("/status", &now); line.Event == record.Chunk && now.Played > line.Seq+8 {
			t.Fatalf("chunk %d came as live while the viewer played %d", line.Seq, now.Played)
		}
		for err == nil { // at about 40% of the stream's rate
			time.Sleep(100 * time.Millisecond)
			_, err = io.CopyN(io.Discard, played, 10_000)
		}
	}
	for line := (record.Record{}); line.State != "live"; { // a prompt reader is live again
		line, err = played.Next()
		must(t, err)
	}
}

func TestRaisingTheLimitLetsMorePeopleIn(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{"20", ""} {
		t.Run("to "+limit, func(t *testing.T) {
			t.Parallel()
			origin := startOrigin(t, "--upload", oneSlot)
			publish(t, origin.RTMPURL)
			relay := startChain(t, origin, 1)[0]
			startViewer(t, origin.Link, "--max-upload", "100kbps").waitState("live")
			waiting := startViewer(t, origin.Link, "--max-upload", "100kbps")
			waiting.waitState("queued")
			p := openPage(t, relay.ownPage())
			p.waitText("carrying", "1 person")
			p.enter("upload-rate", limit)
			waiting.waitState("live")
			p.waitText("carrying", "2 people")
		})
	}
}

func TestSettingsMeanWhatWasTyped(t *testing.T) {
	t.Parallel()
	viewer := startViewer(t, startOrigin(t).Link)
	p := openPage(t, viewer.ownPage())
	p.enter("upload-rate", "0")
	p.waitText("upload-result", "to nobody")
	p.waitText("upload-limit", "Limited to 0.1 Mbps")
	p.enter("upload-rate", ".25")
	p.waitText("upload-limit", "Limited to 0.25 Mbps")
	p.visit(viewer.HTTP)
	p.click("#upload button")
	p.waitText("upload-result", "The limit is set")
	if got := viewer.status().MaxUploadMbps; got != 0.25 {
		t.Errorf("an untouched form changed the limit to %v Mbps", got)
	}

	p.enter("keep-size", "9999999")
	p.waitText("keep-result", "more than the whole drive")
	p.look("viewer-settings")
	p.enter("keep-size", ",5")
	p.waitText("keeping-detail", "500 MB")
	retiring := func() bool {
		var s struct {
			Archive struct{ Keeper struct{ Retiring bool } }
		}
		viewer.getJSON("/status", &s)
		return s.Archive.Keeper.Retiring
	}
	p.enter("keep-size", "0")
	p.waitText("retire-question", "Retire")
	p.look("viewer-retire-question")
	p.press(kb.Enter) // the dialog's default answer is no
	p.enter("keep-size", "0 GB")
	p.waitText("retire-question", "Retire")
	if retiring() {
		t.Fatal("it retired with no confirmation")
	}
	p.click("dialog [value=yes]")
	eventually(t, "the keeper to retire", retiring)
}

func TestAPledgeOverTheDrivesRoomIsPointedOut(t *testing.T) {
	t.Parallel()
	p := openPage(t, startKeeper(t, startOrigin(t).Link, "--keep", "9999TB").ownPage())
	p.waitText("warnings", "The drive has room for only")
	p.enter("keep-size", "0.01")
	eventually(t, "the warning to go", func() bool { return p.text("warnings") == "" })
}

func TestUDPIsNotBlamedWhenTheOriginIsSwitchedOff(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	feed(t, origin, 'a')
	viewer, keeper := startViewer(t, origin.Link), startKeeper(t, origin.Link)
	viewer.waitState("live")
	p := openPage(t, keeper.HTTP)
	p.waitText("state", "Keeping")
	origin.kill()
	p.waitText("warnings", "A keeper works without it")
	p.look("keeper-no-origin")
	eventually(t, "the viewer's warning", func() bool { return viewer.warns("no-origin") })

	origin = origin.restart()
	feed(t, origin, 'b')
	viewer.waitState("live")
	request, _ := http.NewRequestWithContext(t.Context(), "POST", origin.HTTP+"/control/end", nil)
	request.Header.Set("Authorization", "Bearer "+origin.Token)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	response.Body.Close()
	viewer.waitState("ended")
	origin.stop()
	for range 8 { // over twice the time for which the origin may be silent
		time.Sleep(time.Second)
		if viewer.warns("udp-blocked") || viewer.warns("no-origin") || keeper.warns("udp-blocked") {
			t.Fatalf("after a normal end: %+v, %+v", viewer.status().Warnings, keeper.status().Warnings)
		}
	}
}

func TestABrowserWithoutH264IsTold(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publish(t, origin.RTMPURL)
	viewer := startViewer(t, origin.Link)
	viewer.waitState("live")
	p := openPage(t, viewer.HTTP)
	p.beforeEachLoad(`MediaSource.isTypeSupported = type => !type.includes("avc1")`)
	p.visit(viewer.HTTP)
	p.waitText("curtain-detail", "cannot play H.264")
	p.look("viewer-no-h264")
	p.visit(viewer.HTTP + "/browse")
	p.waitText("show-detail", "cannot play H.264")
}

func TestAViewerThatNeverPlayedShowsTheEnd(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	origin.kill()
	p := openPage(t, startViewer(t, origin.Link).HTTP)
	p.waitText("state", "Not connected")
	// The page gets its own viewer's status, with only the state changed.
	eval[bool](p, `(real => !!(window.fetch = async (...args) => Response.json({...await (await real(...args)).json(), state: "ended"})))(window.fetch.bind(window))`)
	p.waitText("curtain-detail", "No more live picture")
	p.waitText("state", "Ended")
	p.waitText("replay", "Watch it again")
	p.look("viewer-missed")
}

// addFrames archives files of the telescope "east", each with its name as its content.
func addFrames(t *testing.T, origin *node, folder string, times map[string]time.Time) {
	t.Helper()
	dir := filepath.Join(t.TempDir(), folder)
	must(t, os.Mkdir(dir, 0o755))
	for name, at := range times {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(name), 0o644))
		must(t, os.Chtimes(filepath.Join(dir, name), at, at))
	}
	if code := start(t, umbra(t, "archive", "add", "--data", origin.data, "--telescope", "east", dir)).wait(); code != 0 {
		t.Fatalf("archive add exited with %d", code)
	}
}

func startKeepers(t *testing.T, origin *node, count int) (keepers []*node) {
	for range count {
		keepers = append(keepers, startKeeper(t, origin.Link))
	}
	return keepers
}

func TestArchiveFilters(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	startKeepers(t, origin, 3)
	const odd = `it's $(touch x) \ "odd".fits`
	minute := time.Date(2026, 8, 2, 18, 5, 0, 0, time.UTC)
	addFrames(t, origin, "captures", map[string]time.Time{
		"before.fits": minute.Add(-time.Second), "early.fits": minute.Add(10500 * time.Millisecond),
		odd: minute.Add(59 * time.Second), "next-day.fits": minute.AddDate(0, 0, 1),
	})
	addFrames(t, origin, "darks", map[string]time.Time{"dark.fits": minute})
	p := openPage(t, startViewer(t, origin.Link).HTTP+"/browse")
	filter := func(name, from, to, want string) {
		t.Helper()
		p.enter("name", name)
		p.enter("from", from)
		p.enter("to", to)
		p.waitText("command", fmt.Sprintf("--to '%s'", to))
		p.waitText("found", want)
	}
	p.waitText("as-of", "Complete as of")
	filter("", "2026-08-02", "2026-08-02", "4 files")
	filter("", "2026-08-02 18:05:10", "2026-08-02 18:05:10", "1 file")
	filter("east/captures", "2026-08-02 18:05", "2026-08-02 18:05", "2 files")
	p.visit(eval[string](p, "location.href"))
	p.waitText("found", "2 files")
	p.waitText("command", "--name 'east/captures'")
	p.look("archive-filtered")
	downloads := t.TempDir()
	p.saveDownloadsIn(downloads)
	p.click(`#files a[href$="early.fits"]`)
	eventually(t, "the download", func() bool {
		content, _ := os.ReadFile(filepath.Join(downloads, "early.fits"))
		return string(content) == "early.fits"
	})

	filter("east/captures/"+odd, "2026-08-02", "2026-08-03", "1 file")
	shell := umbra(t)
	shell.Path, shell.Args, shell.Dir = need(t, "sh"), []string{"sh", "-c", p.text("command")}, t.TempDir()
	shell.Env = append(shell.Env, "PATH="+filepath.Dir(umbraPath))
	if code := start(t, shell).wait(); code != 0 {
		t.Fatalf("%s exited with %d", shell.Args[2], code)
	}
	fetched, _ := filepath.Glob(filepath.Join(shell.Dir, "frames/*/*/*"))
	if len(fetched) != 1 {
		t.Fatalf("the command fetched %q", fetched)
	}
	if content, _ := os.ReadFile(fetched[0]); string(content) != odd {
		t.Errorf("the command fetched %q", content)
	}

	p.enter("to", "noon")
	p.waitText("found", "is not a time")
	if p.text("table") != "" || p.text("command") != "" {
		t.Error("a list or a command stays under a filter that was refused")
	}
}

func TestArchiveWithSomeHoldersOff(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	// The first comes back later, and can be found only at its old address.
	early := append([]*node{startKeeper(t, origin.Link, "--listen", ownPort(t))}, startKeepers(t, origin, 2)...)
	archivedChunks := func() int {
		var list struct{ Total int }
		origin.awaitList("/archive/items?stream=1", &list)
		return list.Total
	}
	showFor := func(seconds int) {
		target, encoder := archivedChunks()+seconds, publishClock(t, origin.RTMPURL)
		eventually(t, "the show to be archived", func() bool { return archivedChunks() >= target })
		encoder.kill()
	}
	addFrames(t, origin, "captures", map[string]time.Time{"early.fits": time.Now()})
	showFor(3)
	for _, keeper := range early {
		keeper.kill()
	}
	late := startKeepers(t, origin, 3)
	addFrames(t, origin, "captures", map[string]time.Time{"late.fits": time.Now()})
	showFor(6)
	eventually(t, "the new keepers to list both files", func() bool {
		var list struct{ Total int }
		late[0].awaitList("/archive/items", &list)
		return list.Total == 2
	})
	origin.kill()

	p := openPage(t, late[0].HTTP+"/browse")
	p.waitText("unavailable", "1 file on this page cannot be fetched")
	if marked := eval[string](p, `document.querySelector("#files .mark").previousElementSibling.textContent`); marked != "captures/early.fits" {
		t.Errorf("the mark is on %s", marked)
	}
	p.click(`#files a[href$="early.fits"]`)
	p.click("#play")
	p.waitText("left-out", "The replay skips")
	eventually(t, "the rest to play", func() bool { return eval[float64](p, `document.querySelector("video").currentTime`) > 2 })
	p.waitText("downloads", "early.fits could not be downloaded: no computer that keeps a copy")
	p.look("archive-holders-off")

	early[0].restart()
	eventually(t, "the mark to go", func() bool { return p.text("unavailable") == "" })
}

func TestTheReplayGoesOnPastASegmentThatFails(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	keepers := startKeepers(t, origin, 3)
	publishClock(t, origin.RTMPURL)
	var show struct {
		Items []struct {
			Seq  uint64
			Time time.Time
		}
	}
	eventually(t, "the show to be archived", func() bool {
		keepers[0].awaitList("/archive/items?stream=1", &show)
		return len(show.Items) >= 8
	})
	p := openPage(t, keepers[0].HTTP+"/browse")
	eval[bool](p, `(open => !!(XMLHttpRequest.prototype.open = function (method, url, ...rest) {
		open.call(this, method, url.replace("/%d.m4s", "/none"), ...rest) }))(XMLHttpRequest.prototype.open)`, show.Items[3].Seq)
	p.click("#play")
	p.waitText("left-out", "did not deliver")
	eventually(t, "a later second to play", func() bool {
		shown, err := time.Parse("Shown live at 2006-01-02 15:04:05 UTC", p.text("clock"))
		return err == nil && shown.After(show.Items[5].Time)
	})
}
