//go:build unix

package e2e

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"umbra/internal/app/daemon"
)

func TestDemoIsSeveralHopsDeepAndDiesWithItsProcess(t *testing.T) {
	cmd := umbra(t, "demo", "--json")
	cmd.Env = append(cmd.Env, "TMPDIR="+t.TempDir())
	demo := startNode(t, cmd)
	var ready struct {
		Depth               int
		Origin, Site, Small string
		Viewers, Keepers    []string
	}
	must(t, json.Unmarshal([]byte(demo.stdout.String()), &ready))
	if ready.Depth < 3 || len(ready.Viewers) != 20 || len(ready.Keepers) != 4 {
		t.Errorf("%+v", ready)
	}
	for _, page := range ready.Viewers {
		(&node{process: demo.process, Ready: daemon.Ready{HTTP: page}}).waitState("live")
	}
	nextSmall(t, followSmall(t, ready.Small))
	// This browser connects to nobody, as Firefox does not on loopback.
	p := openBrowser(t)
	p.prepare("RTCPeerConnection.prototype.setRemoteDescription = async () => {}")
	p.visit(ready.Site)
	eventually(t, "the page to turn to a program's player", func() bool {
		address, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("location.origin")) // it fails during the move
		return address == demo.HTTP
	})
	demo.kill()
	for _, page := range slices.Concat(ready.Viewers, ready.Keepers, []string{ready.Origin, ready.Small}) {
		eventually(t, page+" to close", func() bool {
			response, err := http.Head(page)
			if err == nil {
				response.Body.Close()
			}
			return err != nil
		})
	}
}
