package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
)

// The proxy does what nginx does by default: it connects from loopback, sends the
// viewer's own address as Host, and adds no header about the visitor.
func TestAVisitorThroughAProxyChangesNoSetting(t *testing.T) {
	t.Parallel()
	viewer := startViewer(t, startOrigin(t).Link, "--max-upload", "9Mbps", "--http", ownPort(t))
	target, err := url.Parse(viewer.HTTP)
	must(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }})
	defer proxy.Close()
	for path, body := range map[string]string{"max-upload": `{"rate":"1Mbps"}`, "keep": `{"size":"1GB"}`, "retire": `{}`} {
		if code, answer := post(t, proxy.URL+"/control/"+path, "", strings.NewReader(body)); code != http.StatusForbidden {
			t.Errorf("a visitor's %s got %d %s", path, code, answer)
		}
	}
	if got := viewer.status().MaxUploadMbps; got != 9 {
		t.Fatalf("a visitor changed the limit to %v Mbps", got)
	}

	// The owner pastes the printed address, which still works after a restart.
	printed := viewer.ownPage()
	viewer.stop()
	viewer.restart()
	p := openPage(t, proxy.URL)
	p.waitText("guest", "Only the owner")
	p.click("#guest summary")
	p.enter("token", " "+printed+" ")
	p.enter("upload-rate", "2")
	p.waitText("upload-limit", "Limited to 2 Mbps")
}

func TestTheConsoleUnlocksWithThePrintedAddress(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	p := openPage(t, origin.HTTP)
	p.enter("token", origin.ownPage())
	p.waitText("end-button", "End broadcast")
}
