// Package web is the pages that people see: the player, the operator's
// console, the keeper's page and the archive. They are embedded with their
// libraries, hold no data, and read /status and call the control endpoints.
package web

import (
	"bytes"
	"embed"
	"io/fs"
	"net/http"
	"path"
	"regexp"

	"rsc.io/qr"
)

//go:embed pages assets
var files embed.FS

// Page is the page that a role serves at /.
type Page string

const (
	Viewer  Page = "pages/viewer.html"
	Console Page = "pages/console.html"
	Keeper  Page = "pages/keeper.html"
	Relay   Page = "pages/relay.html"

	browse Page = "pages/browse.html"
	report Page = "pages/report.html"
)

// policy lets a page load nothing from outside, run no inline script, turn no
// string into markup, and sit in no other site's frame, where a click could be
// stolen. Media Source playback needs blob:, and Chromium draws a video's own
// controls from data: images.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; " +
	"media-src 'self' blob:; connect-src 'self'; base-uri 'none'; form-action 'self'; " +
	"frame-ancestors 'none'; require-trusted-types-for 'script'"

// AssetTypes is not left to the system's table, which on Windows any program may edit.
var AssetTypes = map[string]string{
	".js":  "text/javascript; charset=utf-8",
	".css": "text/css; charset=utf-8",
	".svg": "image/svg+xml",
}

// Handler serves home at /, the archive's page at /browse, and their assets.
func Handler(home Page) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", home.serve)
	mux.HandleFunc("GET /browse", browse.serve)
	if home == Viewer || home == Relay {
		mux.HandleFunc("GET /keeper", Keeper.serve) // either may keep too
	}
	if home == Console {
		mux.HandleFunc("GET /report", report.serve)
	}
	mux.HandleFunc("GET /assets/{name}", serveAsset)
	mux.HandleFunc("GET /assets/past/{name}", serveAsset)
	mux.HandleFunc("GET /assets/vendor/{name}", serveAsset)
	return mux
}

func (p Page) serve(w http.ResponseWriter, _ *http.Request) {
	setHeaders(w)
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Write(onlyInTab.ReplaceAll(assemble(string(p)), nil))
}

// The viewer's page serves both the program and the tab, which is umbra run in the browser itself.
// What only one of them has stands between two comments that name it.
var (
	onlyInTab     = regexp.MustCompile(`(?s)<!--tab-->.*?<!--/tab-->`)
	onlyInProgram = regexp.MustCompile(`(?s)<!--program-->.*?<!--/program-->`)
)

// TabPage returns the viewer's page for a static host.
func TabPage() []byte { return onlyInProgram.ReplaceAll(assemble(string(Viewer)), nil) }

// Assets returns the pages' scripts and styles.
func Assets() fs.FS {
	assets, _ := fs.Sub(files, "assets") // the name is valid
	return assets
}

// include stands for the file pages/parts/NAME.html, and may give a value for $ID in it.
// Go's templates would do this, but they make the linker keep every method of the program,
// which costs each viewer about 3 MB of memory.
var include = regexp.MustCompile(`<!--#([\w-]+) ?([\w-]*)-->`)

// assemble returns an embedded page with its parts put in.
func assemble(name string) []byte {
	text, err := files.ReadFile(name)
	if err != nil {
		panic(err) // the names are all in the program, and the tests serve every page
	}
	return include.ReplaceAllFunc(text, func(comment []byte) []byte {
		match := include.FindSubmatch(comment)
		return bytes.ReplaceAll(assemble("pages/parts/"+string(match[1])+".html"), []byte("$ID"), match[2])
	})
}

func serveAsset(w http.ResponseWriter, r *http.Request) {
	kind, known := AssetTypes[path.Ext(r.URL.Path)]
	if !known {
		http.NotFound(w, r)
		return
	}
	setHeaders(w)
	w.Header().Set("Content-Type", kind)
	http.ServeFileFS(w, r, files, r.URL.Path)
}

func setHeaders(w http.ResponseWriter) {
	h := w.Header()
	h.Set("Content-Security-Policy", policy)
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "no-referrer")
	// Another version of umbra may answer on this address tomorrow.
	h.Set("Cache-Control", "no-cache")
}

// QR serves text as a QR code in a PNG.
func QR(text string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		code, err := qr.Encode(text, qr.M)
		if err != nil {
			http.Error(w, "no QR code: "+err.Error(), http.StatusInternalServerError)
			return
		}
		setHeaders(w)
		w.Header().Set("Content-Type", "image/png")
		w.Write(code.PNG())
	})
}
