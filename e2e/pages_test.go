package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
)

func TestViewerSettingsByKeyboard(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	viewer := startViewer(t, origin.Link)
	p := openPage(t, viewer.ownPage())
	p.waitText("curtain-title", "The source is offline")
	p.look("viewer-waiting")

	p.enter("upload-rate", " 7,5 ")
	p.waitText("upload-limit", "Limited to 7.5 Mbps")
	p.enter("upload-rate", "<b>fast</b>")
	p.waitText("upload-result", "<b>fast</b>")
	if got := viewer.status().MaxUploadMbps; got != 7.5 {
		t.Errorf("after a refused value the limit is %v Mbps", got)
	}
	p.enter("upload-rate", "")
	p.waitText("upload-limit", "No limit")

	p.enter("keep-size", "2")
	p.waitText("keeping-detail", "2 GB")
	p.tabTo("#keeper-link")
	p.press(kb.Enter)
	eventually(t, "the keeper's page", func() bool { return eval[bool](p, `!!document.getElementById("quota")`) })
	p.waitText("quota", "2 GB lent")
}

func TestQueuedViewerIsTold(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--upload", oneSlot, "--small", "off", "--title", "Luxor", "--starts", time.Now().Add(90*time.Minute).UTC().Format(time.RFC3339))
	publish(t, origin.RTMPURL)
	watching := startViewer(t, origin.Link, "--max-upload", "1Mbps")
	watching.waitState("live")
	p := openPage(t, startViewer(t, origin.Link, "--max-upload", "1Mbps").HTTP)
	p.waitText("curtain-title", "You are in the queue")
	p.waitText("title", "Luxor")
	p.waitText("countdown", "Starts in 1:")
	origin.control("announce", `{"text":"Totality in 2 minutes"}`, 204)
	p.waitText("announcement", "Totality in 2 minutes")
	eventually(t, "the announcement to lie above the curtain", func() bool { return p.seen("announcement") })
	p.look("viewer-queued")
	watching.stop()
	p.waitText("state", "Live")
}

func TestViewerSaysWhyItCannotJoin(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--listen", ownPort(t))
	origin.kill()
	p := openPage(t, startViewer(t, origin.Link).HTTP)
	p.waitText("curtain-detail", "UDP")
	p.look("viewer-no-origin")
	origin.restart()
	p.waitText("state", "Source offline")
}

func TestOtherSitesCannotChangeSettings(t *testing.T) {
	t.Parallel()
	viewer := startViewer(t, startOrigin(t).Link, "--max-upload", "9Mbps")
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<!doctype html><iframe src=%q></iframe><iframe name="sink"></iframe>
			<form method="post" enctype="text/plain" target="sink" action="%s/control/max-upload">
			<input name='{"rate":"1Mbps","rate":"' value='"}'></form>`, viewer.HTTP, viewer.HTTP)
	}))
	defer site.Close()
	const post = `fetch(%q + "/control/max-upload", {method: "POST", mode: %q, headers: {"Content-Type": %q}, body: '{"rate":"1Mbps"}'})
		.then(response => response.status, () => 0)`
	named := func(address string) string { return strings.Replace(address, "127.0.0.1", "other.test", 1) }

	p := openBrowser(t)
	for _, address := range []string{site.URL, named(site.URL)} {
		p.visit(address)
		eval[int](p, post, viewer.HTTP, "no-cors", "text/plain")
		eval[int](p, post, viewer.HTTP, "cors", "application/json")
		eval[bool](p, `new Promise(done => { document.querySelector("[name=sink]").onload = () => done(true); document.forms[0].submit() })`)
	}
	// A site that points its own name at the viewer is same-origin to the browser.
	p.visit(named(viewer.HTTP))
	p.waitText("guest", "Only the owner")
	if code := eval[int](p, post, "", "cors", "application/json"); code != http.StatusForbidden {
		t.Errorf("under another name the control answered %d", code)
	}
	if got := viewer.status().MaxUploadMbps; got != 9 {
		t.Fatalf("another site changed the limit to %v Mbps", got)
	}

	// The same request with the token works, so the ones above were well formed.
	p.visit(viewer.HTTP)
	eval[int](p, strings.Replace(post, "headers: {", `headers: {Authorization: "Bearer `+viewer.Token+`", `, 1), "", "cors", "text/plain")
	eventually(t, "the page's own request to count", func() bool { return viewer.status().MaxUploadMbps == 1 })
}

func TestConsole(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	p := openPage(t, origin.HTTP)
	p.waitText("encoder", "No encoder")
	p.waitText("link", origin.Link)
	p.look("console-empty")
	if !eval[bool](p, `document.querySelector(".qr").naturalWidth > 0`) {
		t.Error("the QR code did not load")
	}

	publish(t, origin.RTMPURL, "-g", "250")
	viewers := []*node{startViewer(t, origin.Link), startViewer(t, origin.Link)}
	p.waitText("state", "On air")
	p.waitText("encoder", "640 × 360")
	p.waitText("viewers", "2")
	p.waitText("chart-audience", "2")
	p.waitText("tree-detail", "The origin feeds")
	p.waitText("tree", "At 1 hop")
	p.waitText("warnings", "eyframe")

	p.enter("token", "wrong")
	p.waitText("unlock-result", "token")
	if p.text("end-button") != "" {
		t.Fatal("a wrong token unlocked the controls")
	}
	p.visit(origin.HTTP + "/?#token=" + origin.Token)
	p.waitText("end-button", "End broadcast")
	if address := eval[string](p, "location.href"); strings.Contains(address, origin.Token) {
		t.Errorf("the token stays in the address bar: %s", address)
	}
	if got := p.text("rtmp-server") + "/" + p.text("rtmp-key"); got != origin.RTMPURL {
		t.Errorf("OBS is told %s, want %s", got, origin.RTMPURL)
	}
	p.look("console-warning")

	player := openPage(t, viewers[0].HTTP)
	p.tabTo("#end-button")
	p.press(kb.Enter + kb.Enter) // the dialog's default answer is no
	time.Sleep(time.Second)
	if origin.status().State == "ended" {
		t.Fatal("the broadcast ended with no confirmation")
	}
	p.press(kb.Enter)
	p.tabTo("dialog [value=yes]")
	p.press(kb.Enter)
	p.waitText("state", "Ended")
	player.waitText("curtain-title", "The broadcast has ended")
	player.waitText("replay", "Watch it again")
	player.look("viewer-ended")
}

func TestArchiveAndKeeperPages(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	var keepers []*node
	for range 4 {
		keepers = append(keepers, startKeeper(t, origin.Link))
	}
	encoder := publishClock(t, origin.RTMPURL)

	const oddName = `<img src=x onerror=alert(1)> é #1 100%.fits`
	frames := filepath.Join(t.TempDir(), "totality")
	must(t, os.Mkdir(frames, 0o755))
	must(t, os.WriteFile(filepath.Join(frames, oddName), []byte("the odd one"), 0o644))
	for i := range 60 {
		must(t, os.WriteFile(filepath.Join(frames, fmt.Sprintf("corona_%04d.fits", i)), fmt.Appendf(nil, "%20000d", i), 0o644))
	}
	if code := start(t, umbra(t, "archive", "add", "--data", origin.data, "--telescope", "east", frames)).wait(); code != 0 {
		t.Fatalf("archive add exited with %d", code)
	}
	console := openPage(t, origin.HTTP)
	console.waitText("files", "61")
	console.waitText("at-risk", "Nothing is at risk")
	eventually(t, "a few seconds of the show to be archived", func() bool {
		var archived int
		fmt.Sscan(console.text("archived"), &archived)
		return archived >= 6
	})
	p := openPage(t, startViewer(t, origin.Link).HTTP+"/browse") // a peer that keeps nothing
	p.waitText("found", "of 61 files")
	p.waitText("archive-link", "/keepers/")
	encoder.kill()
	origin.kill()
	console.waitText("warnings", "does not answer")

	p.waitText("found", "1 to 50 of 61 files")
	p.tabTo("#next")
	p.press(kb.Enter)
	p.waitText("found", "51 to 61 of 61 files")
	p.look("archive")
	p.enter("name", "onerror")
	eventually(t, "the filter to apply", func() bool { return p.text("found") == "1 file" })
	p.waitText("files", oddName)
	if got := eval[string](p, `fetch(document.querySelector("#files a").href, {headers: {Range: "bytes=4-6"}}).then(r => r.text())`); got != "odd" {
		t.Errorf("a range of the file is %q", got)
	}

	p.tabTo("#play")
	p.press(kb.Enter)
	eventually(t, "the replay to play", func() bool { return eval[float64](p, `document.querySelector("video").currentTime`) > 3 })
	p.waitText("clock", "Shown live at")
	if age := p.pictureLag(); age > 10*time.Minute {
		t.Errorf("the replay shows no frame of this test's show: its age reads %v", age)
	}

	p = openPage(t, keepers[0].ownPage())
	p.waitText("state", "Keeping")
	p.waitText("quota", "1 GB lent")
	p.waitText("who-sees", "Anyone with the link can see your internet address")
	p.enter("cap-size", "250")
	p.waitText("traffic", "of 250 GB")
	p.look("keeper")
	p.tabTo("#retire button")
	p.press(kb.Enter)
	p.tabTo("dialog [value=yes]")
	p.press(kb.Enter)
	p.waitText("state", "Retired")
	p.waitText("quota", "Nothing lent")
	p.waitText("retire-title", "RETIRED")
}
