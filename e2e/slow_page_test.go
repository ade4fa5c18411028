//go:build unix

package e2e

import (
	"maps"
	"path"
	"testing"
	"time"

	"umbra/internal/app/daemon"
	"umbra/internal/app/site"
	"umbra/lab/browser"
)

// slowSending makes each datagram cost a page 4 ms once it is told to, so that on a quiet machine it can send one or two copies of the test's stream.
const slowSending = `
let slow = false;
new BroadcastChannel("slow").onmessage = () => (slow = true);
const write = WritableStreamDefaultWriter.prototype.write;
WritableStreamDefaultWriter.prototype.write = function (frame) {
	if (slow && frame instanceof RTCEncodedAudioFrame) for (const until = performance.now() + 4; performance.now() < until; );
	return write.call(this, frame);
};
`

func TestAPageThatSlowsDownShedsTheChildrenThatItStarves(t *testing.T) {
	t.Parallel()
	const children = 4
	origin := startTightShow(t)
	files := siteFor(t, origin.Link)
	files = withWorkerScript(t, files, slowSending)
	relay := serveFiles(t, files)
	p := openPage(t, relay.HTTP)
	relay.waitState("live")
	var viewers []*node
	for range children {
		viewers = append(viewers, startViewer(t, origin.Link, "--max-upload", "100kbps"))
	}
	eventually(t, "the page to feed them all", func() bool { return len(relay.relaying().Children) == children })

	eval[any](p, `new BroadcastChannel("slow").postMessage(0)`)
	var logged time.Time
	eventually(t, "the page to shed some, and the others to catch up", func() bool {
		fed, peer := 0, relay.status().Peer
		var lags []float64
		for _, viewer := range viewers {
			var s struct {
				State, Parent string
				LagS          float64 `json:"lag_s"`
			}
			if viewer.getJSON("/status", &s); s.Parent == peer {
				lags = append(lags, s.LagS)
			}
			if s.Parent == peer && s.State == "live" && s.LagS < 2 {
				fed++
			}
		}
		s := relay.relaying()
		if time.Since(logged) > 2*time.Second {
			logged = time.Now()
			t.Logf("the page has %d children with lags of %.1f s: %+v", len(s.Children), lags, s.Relaying)
		}
		return s.Relaying.MostCopies < children && fed > 0 && fed < children && len(s.Children) == fed
	})
}

func withWorkerScript(t *testing.T, files site.Files, script string) site.Files {
	files = maps.Clone(files)
	for name, text := range files {
		if path.Base(name) == "worker.js" {
			files[name] = append([]byte("{"+script+"}"), text...)
			return files
		}
	}
	t.Fatal("the site has no Worker")
	return nil
}

func serveFiles(t *testing.T, files site.Files) *node {
	return &node{process: &process{t: t}, Ready: daemon.Ready{HTTP: serve(t, browser.NewObserver(files))}}
}
