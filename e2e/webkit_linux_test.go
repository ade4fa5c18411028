package e2e

// The page in WebKitGTK, which shares its JavaScript engine, streams and Media Source with Safari.

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/websocket"

	"umbra/internal/app/daemon"
	"umbra/internal/base/lacking"
	"umbra/lab/browser"
)

// overBridge lets a WebSocket stand in for the data channel. Debian builds WebKit without WebRTC.
const overBridge = `
delete self.RTCRtpScriptTransform;
self.RTCPeerConnection = class {
	createDataChannel() {
		this.socket = new WebSocket("ws://" + location.host + "/datagrams");
		this.socket.addEventListener("open", () => Object.defineProperty(this.socket, "readyState", { value: "open" }));
		return this.socket;
	}
	getTransceivers = () => [];
	async setLocalDescription() {}
	async setRemoteDescription() {}
	close() { this.socket.close() }
};`

// asIPhone leaves only what an iPhone has. It also adds what the test wants to know to each status.
const asIPhone = overBridge + `
delete self.MediaSource;
let locks = [], speedChanges = 0;
const request = WakeLock.prototype.request;
WakeLock.prototype.request = function (kind) { return request.call(this, kind).then((lock) => (locks.push(lock), lock)) };
addEventListener("ratechange", () => speedChanges++, true);
addEventListener("umbra-status", ({ detail }) => Object.assign(detail, {
	speedChanges, awake: locks.some((lock) => !lock.released), endless: document.querySelector("video").duration === Infinity,
}));`

// bridge passes each WebSocket's messages to a program as datagrams, and back.
func bridge(program string) websocket.Handler {
	return func(page *websocket.Conn) {
		udp, err := net.Dial("udp", program)
		if err != nil {
			return
		}
		defer udp.Close()
		page.PayloadType = websocket.BinaryFrame
		go io.Copy(page, udp)
		io.Copy(udp, page)
	}
}

// openWebKit shows an address on a screen of its own, and returns a function that taps the page's empty margin.
func openWebKit(t *testing.T, address string) (tap func()) {
	browsers, _ := filepath.Glob("/usr/lib/*/webkit2gtk-4.1/MiniBrowser")
	if len(browsers) == 0 {
		lacking.Skip(t, "WebKitGTK's MiniBrowser is not installed")
	}
	start := func(cmd *exec.Cmd) {
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		must(t, cmd.Start())
		t.Cleanup(func() { syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL); cmd.Wait() })
	}
	home := t.TempDir()
	screen := exec.Command(need(t, "Xvfb"), "-displayfd", "1", "-nolisten", "tcp", "-nolisten", "unix")
	said, err := screen.StdoutPipe()
	must(t, err)
	start(screen)
	must(t, said.(*os.File).SetReadDeadline(time.Now().Add(patience)))
	display, err := bufio.NewReader(said).ReadString('\n')
	must(t, err)
	env := []string{"DISPLAY=:" + strings.TrimSpace(display), "HOME=" + home, "PATH=" + os.Getenv("PATH"), "NO_AT_BRIDGE=1", "DBUS_SESSION_BUS_ADDRESS=disabled:",
		"GIO_USE_PROXY_RESOLVER=dummy", "WEBKIT_DISABLE_COMPOSITING_MODE=1", "GST_PLUGIN_FEATURE_RANK=fakeaudiosink:MAX"}
	webkit := exec.Command(browsers[0], "--autoplay-policy=allow", address)
	webkit.Env = env
	start(webkit)
	return func() {
		click := exec.Command(need(t, "xdotool"), "mousemove", "5", "300", "click", "1")
		click.Env = env
		must(t, click.Run())
	}
}

func TestThePagePlaysInWebKitAndKeepsItsScreenOn(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	observer := browser.NewObserver(siteFor(t, origin.Link).WithScript(asIPhone))
	observer.Handle("/datagrams", bridge(origin.Listen))
	var downloads atomic.Int32
	address := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) == "node.bin" {
			downloads.Add(1)
		}
		observer.ServeHTTP(w, r)
	}))
	tap := openWebKit(t, address)

	phone := &node{process: &process{t: t}, Ready: daemon.Ready{HTTP: address}}
	var s struct {
		Awake, Endless bool
		SpeedChanges   int
		Counters       struct{ Chunks int }
		Page           struct{ Label string }
	}
	eventually(t, "a live picture", func() bool {
		phone.getJSON("/status", &s)
		return s.Page.Label == "Live" && s.Counters.Chunks > 4
	})
	eventually(t, "a tap to keep the screen on", func() bool {
		tap()
		phone.getJSON("/status", &s)
		return s.Awake
	})
	if downloads.Load() != 1 || !s.Endless || s.SpeedChanges > 0 {
		t.Errorf("the node was downloaded %d times, and the page has %+v", downloads.Load(), s)
	}
}
