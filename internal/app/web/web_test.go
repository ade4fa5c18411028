package web

import (
	"image/png"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"strings"
	"testing"
)

func get(h http.Handler, target string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, target, nil))
	return w
}

func TestEachRoleServesItsOwnPageUnderThePolicy(t *testing.T) {
	for _, c := range []struct {
		home         Page
		path, script string
	}{
		{Viewer, "/", "viewer.js"},
		{Viewer, "/keeper", "keeper.js"},
		{Console, "/", "console.js"},
		{Keeper, "/", "keeper.js"},
		{Relay, "/", "relay.js"},
		{Keeper, "/browse", "browse.js"},
	} {
		w := get(Handler(c.home), c.path)
		if w.Code != http.StatusOK || !strings.Contains(w.Body.String(), c.script) {
			t.Errorf("%s at %s: status %d, or no %s", c.home, c.path, w.Code, c.script)
		}
		if page := w.Body.String(); strings.Contains(page, "<!--#") || strings.Contains(page, `id=""`) || !strings.Contains(page, `class="brand"`) {
			t.Errorf("%s at %s lacks a part:\n%s", c.home, c.path, w.Body)
		}
		if got := w.Header().Get("Content-Security-Policy"); !strings.Contains(got, "frame-ancestors 'none'") {
			t.Errorf("%s at %s: policy %q", c.home, c.path, got)
		}
	}
}

func TestOnlyAssetsAreServed(t *testing.T) {
	for _, target := range []string{
		"/nothing", "/assets/", "/assets/vendor/", "/pages/console.html", "/assets/..%2fpages%2fconsole.html",
	} {
		if w := get(Handler(Viewer), target); w.Code == http.StatusOK {
			t.Errorf("%s was served", target)
		}
	}
}

// Browsers run a module only if it comes with a JavaScript type.
func TestEverythingNamedIsEmbeddedWithItsType(t *testing.T) {
	named := regexp.MustCompile(`"(?:/assets|\.)(/[\w./-]+)"`)
	types := map[string]string{".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml"}
	pages, _ := fs.Glob(files, "pages/*.html")
	scripts, _ := fs.Glob(files, "assets/*.js")
	found := 0
	for _, name := range append(pages, scripts...) {
		for _, match := range named.FindAllStringSubmatch(string(onlyInTab.ReplaceAll(assemble(name), nil)), -1) {
			found++
			w := get(Handler(Viewer), "/assets"+match[1])
			if kind := w.Header().Get("Content-Type"); w.Code != http.StatusOK || !strings.HasPrefix(kind, types[path.Ext(match[1])]) {
				t.Errorf("%s names %s: status %d, type %q", name, match[1], w.Code, kind)
			}
		}
	}
	if found < len(scripts) {
		t.Errorf("found only %d references", found)
	}
}

func TestQR(t *testing.T) {
	if _, err := png.Decode(get(QR("umbra://key@192.0.2.1:7400"), "/").Body); err != nil {
		t.Error(err)
	}
	if w := get(QR(strings.Repeat("x", 10000)), "/"); w.Code != http.StatusInternalServerError {
		t.Errorf("text too long for a QR code: status %d", w.Code)
	}
}
