//go:build unix

package e2e

// A page in a browser that is old, or that the user or the site around it restricts, plays or names the cause.

import (
	"fmt"
	"net/http"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"umbra/internal/app/site"
)

const (
	withoutNewerFunctions = `delete Array.prototype.at; delete Array.prototype.findLast; delete Array.prototype.findLastIndex;
		delete Object.hasOwn; delete AbortSignal.timeout;
		Object.defineProperty(navigator, "connection", {value: {}});`
	withoutStorage = `for (const name of ["localStorage", "sessionStorage", "indexedDB"]) {
		Object.defineProperty(self, name, {get() { throw new DOMException("Access is denied", "SecurityError") }});
	}`
)

func TestThePagesWorkWithoutStorageAndNewerFunctions(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	viewer := startViewer(t, origin.Link)
	p := openBrowser(t)
	p.prepare(withoutNewerFunctions + withoutStorage)
	p.visit(serveSite(t, origin.Link).HTTP)
	p.waitFresh("opening the site")

	p.visit(viewer.ownPage())
	p.waitFresh("opening the program's page")
	p.enter("upload-rate", "5")
	p.waitText("upload-limit", "Limited to 5 Mbps")

	p.visit(origin.ownPage())
	p.enter("announce-text", "Glasses on")
	p.waitText("announce-result", "nnounce")
}

// withLaterSyntax serves a site one of whose modules the browser cannot read.
func withLaterSyntax(files site.Files) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) != "screen.js" {
			files.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "text/javascript")
		fmt.Fprint(w, "class ^^ {}")
	})
}

func TestABrowserThatCannotReadTheScriptsSaysSoAndPlaysTheGateway(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	p := openBrowser(t)
	p.visit(serve(t, withLaterSyntax(siteFor(t, origin.Link))) + "/?lang=fr")
	p.waitText("curtain-detail", "trop ancien")

	gateway := ownPort(t)
	startNode(t, nodeCommand(t, "relay", origin.Link, "--gateway", gateway))
	files, err := writeSite(origin.Link, "--gateway", "http://"+gateway)
	must(t, err)
	for _, player := range []string{"", "HTMLMediaElement.prototype.canPlayType = () => ''"} {
		p.prepare(player)
		p.visit(serve(t, withLaterSyntax(files)))
		p.waitText("state", "Not verified")
		p.waitUntil(`document.querySelector("video").played.end(0) - document.querySelector("video").played.start(0) > 1`)
	}
}

func TestAPageThatCannotStartNamesTheCause(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	files := siteFor(t, origin.Link)
	withHeaders := func(headers ...string) string {
		return serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for _, header := range headers {
				name, value, _ := strings.Cut(header, ": ")
				w.Header().Set(name, value)
			}
			files.ServeHTTP(w, r)
		}))
	}
	folder := t.TempDir()
	must(t, files.Write(folder))
	const policy, sandbox = "Content-Security-Policy: ", "Content-Security-Policy: sandbox allow-scripts" // as a frame's attribute does
	for _, c := range []struct{ name, address, script, want string }{
		{"a sandbox", withHeaders(sandbox), "", "allow-same-origin"},
		{"a sandbox that gets the modules", withHeaders(sandbox, "Access-Control-Allow-Origin: *"), "", "allow-same-origin"},
		{"a file", "file://" + filepath.Join(folder, site.Home), "", "opened as a file"},
		{"no workers allowed", withHeaders(policy + "worker-src 'none'"), "", "needs: worker-src"},
		{"no video allowed", withHeaders(policy + "media-src 'self'"), "", "needs: media-src"},
		{"no downloads allowed", withHeaders(policy + "connect-src 'none'"), "", "needs: connect-src"},
		{"no workers", withHeaders(), "delete self.Worker", "Worker is not defined"},
		{"WebRTC refused", withHeaders(), `self.RTCPeerConnection = function () { throw new Error("blocked") }`, "WebRTC switched off"},
		{"an unforeseen lack", withHeaders(), "delete self.URLSearchParams", "URLSearchParams is not defined"},
	} {
		t.Run(c.name, func(t *testing.T) {
			p := openBrowser(t)
			p.prepare(c.script)
			p.visit(c.address)
			p.waitText("curtain-detail", c.want)
		})
	}
}
