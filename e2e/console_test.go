package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"umbra/internal/archive"
	"umbra/internal/base/lacking"
	"umbra/internal/net/ownaddr"
)

// startConsoleOrigin starts an origin whose console keeps its address over a restart.
func startConsoleOrigin(t *testing.T, args ...string) *node {
	t.Helper()
	return startOrigin(t, append([]string{"--listen", ownPort(t), "--http", ownPort(t)}, args...)...)
}

// postSeconds posts a chunk of each size, a second apart. A size of 0 is a second of silence.
func postSeconds(t *testing.T, origin *node, sizes ...int) {
	t.Helper()
	for _, size := range sizes {
		if size > 0 {
			postBody(t, origin, "/source", chunkRecord(size))
		}
		time.Sleep(time.Second)
	}
}

func chunkRecord(size int) string {
	stamp := fmt.Sprint(time.Now().UnixNano())
	return fmt.Sprintf(`{"event":"chunk","size":%d}`+"\n", size) + stamp + strings.Repeat(" ", size-len(stamp))
}

// floodChunks is how many postFlood sends.
const floodChunks = 40

// postFlood sends chunks that are too large for viewers, all at once. The archive takes only the first few.
// The second comes at a camera's pace. Otherwise the origin would take them for the backlog of the pause before, however long that was.
func postFlood(t *testing.T, origin *node) {
	record := chunkRecord(800_000)
	body, source := io.Pipe()
	go func() {
		io.WriteString(source, record)
		time.Sleep(1200 * time.Millisecond)
		io.WriteString(source, strings.Repeat(record, floodChunks-1))
		source.Close()
	}()
	postFrom(t, origin, "/source", body)
}

func postBody(t *testing.T, origin *node, path, body string) {
	t.Helper()
	postFrom(t, origin, path, strings.NewReader(body))
}

func postFrom(t *testing.T, origin *node, path string, body io.Reader) {
	t.Helper()
	request, err := http.NewRequest(http.MethodPost, origin.HTTP+path, body)
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+origin.Token)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	if response.Body.Close(); response.StatusCode >= 300 {
		t.Fatalf("POST %s: %s", path, response.Status)
	}
}

func (p *page) waitTextGone(id, unwanted string) {
	p.t.Helper()
	eventually(p.t, fmt.Sprintf("#%s to stop saying %q", id, unwanted), func() bool { return !strings.Contains(p.text(id), unwanted) })
}

func (p *page) refuseText(id, unwanted string) {
	p.t.Helper()
	if got := p.text(id); strings.Contains(got, unwanted) {
		p.t.Errorf("#%s says %q", id, got)
	}
}

// lineParts counts the unbroken stretches of a chart's first line, by its colour on the canvas.
func (p *page) lineParts(id string) int {
	p.t.Helper()
	return eval[int](p, `(canvas => {
		const {data, width, height} = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
		let parts = 0, before = false;
		for (let x = 0; x < width; x++) {
			let drawn = false;
			for (let y = 0, i = 4 * x; y < height; y++, i += 4 * width) drawn ||= data[i + 3] > 10 && data[i] > data[i + 2] + 60;
			if (drawn && !before) parts++;
			before = drawn;
		}
		return parts;
	})(document.querySelector("#%s canvas"))`, id)
}

func TestConsoleKeepsItsTotalsAndChartsOverARestart(t *testing.T) {
	t.Parallel()
	origin := startConsoleOrigin(t)
	for range 3 {
		startKeeper(t, origin.Link)
	}
	frame := filepath.Join(t.TempDir(), "corona.fits")
	must(t, os.WriteFile(frame, []byte("a frame"), 0o644))
	if code := start(t, umbra(t, "archive", "add", "--data", origin.data, "--telescope", "east", frame)).wait(); code != 0 {
		t.Fatalf("archive add exited with %d", code)
	}
	p := openPage(t, origin.HTTP)
	postSeconds(t, origin, 1000, 1000, 1000)
	p.waitText("archived", "3 of 3 seconds")
	p.waitText("at-risk", "Nothing is at risk")
	p.look("console-safe")

	postSeconds(t, origin, 2_000_000) // eight times the declared rate
	p.waitText("warnings", "Lower the encoder's bitrate")
	p.waitText("archived", "4 of 4 seconds")
	p.waitTextGone("warnings", "Lower the encoder's bitrate")
	postFlood(t, origin)
	p.waitText("warnings", "The archive lacks")
	var status struct{ Archive archive.Status }
	eventually(t, "each second to be counted", func() bool {
		origin.getJSON("/status", &status)
		return status.Archive.Origin.ChunksDropped+status.Archive.Origin.ChunksArchived == 4+floodChunks
	})
	dropped := status.Archive.Origin.ChunksDropped
	archived := fmt.Sprintf("%d of %d seconds", 4+floodChunks-dropped, 4+floodChunks)
	p.waitText("archived", archived)
	p.refuseText("at-risk", "Nothing is at risk")

	origin.kill()
	p.waitText("warnings", "does not answer")
	p.waitText("archived", "Not known")
	p.waitText("chart-room", "–")
	if got := p.text("viewers") + p.text("behind") + p.text("at-risk"); got != "––" {
		t.Errorf("with the origin down the console still gives figures: %q", got)
	}
	p.look("console-origin-down")

	origin.startAgain()
	p.visit(origin.HTTP) // so that all it shows comes from the new process
	p.waitText("archived", archived)
	p.waitText("files", "1")
	p.waitText("warnings", fmt.Sprintf("The archive lacks %d s", dropped))
	p.waitText("at-risk", fmt.Sprintf("%d seconds of the show could not be archived", dropped))
	eventually(t, "the chart to show the time before and after the outage, with a gap", func() bool { return p.lineParts("chart-audience") >= 2 })
	p.look("console-restarted")
}

func TestConsoleSaysWhyKeepersCannotArchive(t *testing.T) {
	t.Parallel()
	onOneHost := func(t *testing.T, link string) {
		cmd := nodeCommand(t, "keep", link, "--keep", "1GB")
		cmd.Env = append(cmd.Env, "UMBRA_MACHINE_ID=one")
		startNode(t, cmd)
	}
	t.Run("one host", func(t *testing.T) {
		t.Parallel()
		origin := startOrigin(t)
		for range 3 {
			onOneHost(t, origin.Link)
		}
		p := openPage(t, origin.HTTP)
		p.waitText("warnings", "with another keeper or the origin: 2")
		p.waitText("at-risk", "three hosts, and has 1")
		p.look("console-one-host")

		startKeeper(t, origin.Link)
		startKeeper(t, origin.Link)
		p.waitText("at-risk", "Nothing is at risk")
		p.waitTextGone("warnings", "three hosts")
	})
	t.Run("one full", func(t *testing.T) {
		t.Parallel()
		origin := startOrigin(t)
		startKeeper(t, origin.Link)
		startKeeper(t, origin.Link)
		startKeeper(t, origin.Link, "--keep", "1MB")
		p := openPage(t, origin.HTTP)
		p.waitText("warnings", "Keepers that are full: 1")
		p.waitText("at-risk", "three hosts, and has 2")
	})
}

func TestConsoleWarnsOfAQueueAndOfASilentStream(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--upload", oneSlot, "--small", "off")
	publish(t, origin.RTMPURL, "-an")
	watching := startViewer(t, origin.Link, "--max-upload", "1Mbps")
	watching.waitState("live")
	for range 3 {
		startViewer(t, origin.Link, "--max-upload", "1Mbps")
	}
	p := openPage(t, origin.HTTP)
	p.waitText("warnings", "People waiting in the queue")
	p.waitText("viewers", "1")
	p.waitText("encoder-detail", "The stream has no sound")
	p.look("console-queue")
}

func TestConsoleAndMetricsCountEachPersonInOnePicture(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t, "--upload", "3.25Mbps") // one full slot and two small ones
	publish(t, origin.RTMPURL)
	startViewer(t, origin.Link, "--max-upload", "100kbps").waitState("live")
	for _, flag := range []string{"--save-data", "--max-upload=100kbps"} {
		nextSmall(t, followSmall(t, startViewer(t, origin.Link, flag).HTTP))
	}
	p := openPage(t, origin.HTTP)
	waitCounts := func(full, small, none string) {
		eventually(t, fmt.Sprintf("counts of %s, %s and %s", full, small, none), func() bool {
			_, metrics := origin.get("/metrics")
			has := func(id, metric, want string) bool {
				return p.text(id) == want && strings.Contains(metrics, "\numbra_origin_"+metric+" "+want+"\n")
			}
			return has("viewers", "watching", full) && has("small", "small", small) && has("no-picture", "no_picture", none)
		})
	}
	waitCounts("1", "2", "0")
	p.waitText("audience-caveats", "or by choice: 1.")
	p.waitText("capacity", "about 1 of the 2 who can take it")
	p.waitText("small-picture", "at 300 kbps")
	eventually(t, "no warning of a queue", func() bool { return !origin.warns("viewers-queued") })

	for range 3 {
		startViewer(t, origin.Link, "--max-upload", "100kbps")
	}
	waitCounts("1", "2", "3")
	p.waitText("warnings", "not even the small one: 3 of 6")
	p.look("console-pictures")
}

func TestConsoleDoesNotBlameTheBitrateForAStall(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	p := openPage(t, origin.HTTP)
	const second = 240_000 // just under the declared 2 Mbps
	postSeconds(t, origin, second, second, 0, 0, 0, 0, 0, 0, 0, 0)
	postBody(t, origin, "/source", strings.Repeat(chunkRecord(second), 9))
	p.waitText("warnings", "The source paused")
	p.refuseText("warnings", "bitrate")
	p.waitTextGone("warnings", "The source paused")
}

func TestConsoleFollowsAnOriginThatComesBackChanged(t *testing.T) {
	t.Parallel()
	origin := startConsoleOrigin(t)
	p := openPage(t, origin.HTTP+"/#token="+origin.Token)
	encoder := publish(t, origin.RTMPURL)
	p.waitText("state", "On air")
	p.tabTo("#end-button")
	p.press(kb.Enter)
	p.tabTo("dialog [value=yes]")
	p.press(kb.Enter)
	p.waitText("state", "Ended")
	encoder.kill()
	eventually(t, "the origin to miss the encoder", func() bool {
		var s struct{ Encoder struct{ Connected bool } }
		origin.getJSON("/status", &s)
		return !s.Encoder.Connected
	})
	p.visit(origin.HTTP)
	p.waitText("warnings", "--reopen")
	p.refuseText("warnings", "encoder")
	p.waitText("end-button", "End broadcast")
	p.look("console-ended")

	// The token stays, and the stream key and the RTMP port change.
	origin.kill()
	secrets := fmt.Sprintf(`{"version":1,"record":{"token":%q,"stream_key":"anotherstreamkey"}}`, origin.Token)
	must(t, os.WriteFile(filepath.Join(origin.data, "secrets.json"), []byte(secrets), 0o600))
	reopened := origin.startAgain("--reopen", "--rtmp", ownPort(t))
	eventually(t, "the new address for OBS", func() bool { return p.text("rtmp-server")+"/"+p.text("rtmp-key") == reopened.RTMPURL })
	publish(t, reopened.RTMPURL)
	p.waitText("state", "On air")
	if text := eval[string](p, "document.body.innerText"); strings.Contains(text, "ended") {
		t.Errorf("a broadcast that is on air is called ended:\n%s", text)
	}

	// Another broadcast, at the same address.
	const qrCode = `(qr => {
		const canvas = Object.assign(document.createElement("canvas"), {width: qr.naturalWidth, height: qr.naturalHeight});
		return qr.complete && qr.naturalWidth ? (canvas.getContext("2d").drawImage(qr, 0, 0), canvas.toDataURL()) : "";
	})(document.querySelector(".qr"))`
	oldCode := eval[string](p, qrCode)
	reopened.kill()
	other := origin.startAgain("--data", t.TempDir())
	p.waitText("link", other.Link)
	eventually(t, "a new QR code", func() bool { return !slices.Contains([]string{"", oldCode}, eval[string](p, qrCode)) })
	p.waitText("unlock-result", "does not take")
	if p.text("rtmp-key") != "" {
		t.Error("the old stream key is still offered")
	}
	p.look("console-new-token")
	p.enter("token", other.Token)
	p.waitText("end-button", "End broadcast")
}

func TestADoubleClickDoesNotEndTheBroadcast(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	p := openPage(t, origin.HTTP+"/#token="+origin.Token)
	p.waitText("end-button", "End broadcast")
	// Whether the answer opens under the pointer depends on the window, so the pointer goes to it.
	click := func(selector string, count int) {
		at := eval[[]float64](p, `(e => (e.scrollIntoView(), (r => [r.x + r.width / 2, r.y + r.height / 2])(e.getBoundingClientRect())))(document.querySelector(%q))`, selector)
		run(p, chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(count)))
	}
	asking := func() bool { return eval[bool](p, `document.querySelector("#end-dialog").open`) }
	click("#end-button", 1)
	eventually(t, "the question", asking)
	click("#end-dialog [value=yes]", 2)
	if !asking() {
		t.Fatal("the second click of a double click answered the question")
	}
	click("#end-dialog [value=yes]", 1)
	p.waitText("state", "Ended")
}

func TestListenersForOtherComputersAreNamedForThem(t *testing.T) {
	t.Parallel()
	own, err := ownaddr.Best()
	if must(t, err); own[0].IsLoopback() {
		lacking.Skip(t, "this machine has no address but loopback")
	}
	origin := startOrigin(t, "--http", ":0", "--rtmp", ":0", "--srt", ":0")
	viewer := startViewer(t, origin.Link, "--http", ":0")
	var ready struct {
		Shared string `json:"shared_http"`
	}
	line, _, _ := strings.Cut(viewer.stdout.String(), "\n")
	must(t, json.Unmarshal([]byte(line), &ready))
	for _, address := range []string{origin.HTTP, origin.RTMPURL, origin.SRTURL, ready.Shared} {
		if at, err := netip.ParseAddrPort(origin.hostOf(address)); err != nil || at.Addr().IsLoopback() || at.Addr().IsUnspecified() {
			t.Errorf("another computer cannot use %q", address)
		}
	}
	// A viewer's settings can be changed only through loopback.
	if !strings.HasPrefix(viewer.HTTP, "http://127.0.0.1:") {
		t.Errorf("the viewer's own page is %s", viewer.HTTP)
	}
}
