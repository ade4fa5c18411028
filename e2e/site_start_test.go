//go:build unix

package e2e

// What the page downloads before its first picture.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"umbra/internal/app/site"
	"umbra/internal/app/site/wasmpack"
	"umbra/lab/knownbug"
)

// These are in bytes, from a host that compresses nothing.
const startLimit, startOfSixthRelease = 840_000, 790_000

// stopNode lets a test end the node as a function that it lacks would.
const stopNode = `self.Worker = class extends Worker {
	constructor(...args) {
		super(...args);
		self.stopNode = () => this.dispatchEvent(new ErrorEvent("error", {message: "unreachable"}));
	}
}`

// noteStatus sets self.running once the node has spoken.
const noteStatus = `addEventListener("umbra-status", () => self.running = true)`

func TestThePageStartsWithOnlyWhatWatchingNeeds(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	files := siteFor(t, origin.Link)
	origin.waitState("live") // with no picture to wait for, a page rightly loads the code for going back at once
	var sizes sync.Map
	address := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path.Base(path.Dir(r.URL.Path)) != "past" { // which is judged by when the page asked for it
			sizes.Store(path.Base(r.URL.Path), len(files[strings.TrimPrefix(r.URL.Path, "/")]))
		}
		files.ServeHTTP(w, r)
	}))
	p := openPage(t, address+"/nothing")
	p.prepare(stopNode + `;addEventListener("loadedmetadata", () => (self.videoCame ??= performance.now()), true)`)
	p.visit(address + "/index.html?lang=ar") // the largest language
	playing := func() bool { return eval[bool](p, `document.getElementById("picture").played.length > 0`) }
	eventually(t, "a picture", playing)
	total := 0
	for name, size := range sizes.Range {
		total += size.(int)
		if name == "rest.bin" || name == "replay.js" {
			t.Errorf("watching has needed %s. Is a function wrongly listed in site/watching.go?", name)
		}
	}
	t.Logf("%d bytes came before the picture", total)
	if total > startLimit {
		t.Error("that is too many. Has internal/app/tab come to import a large package?")
	}
	var grown error
	if total > startOfSixthRelease {
		grown = fmt.Errorf("it downloads %d bytes more", total-startOfSixthRelease)
	}
	knownbug.Open(t, "On a slow line, the page's first picture comes later than in the last release.", grown)
	p.waitUntil(`document.getElementById("timeline")`)
	early := eval[[]string](p, `performance.getEntriesByType("resource").filter((e) => e.name.includes("/past/") && !(e.startTime > self.videoCame)).map((e) => e.name)`)
	if len(early) > 0 {
		t.Errorf("the page asked for %q before its video had come", early)
	}

	eval[bool](p, "(setTimeout(stopNode), self.first = true)")
	eventually(t, "the rest of the node to be fetched", func() bool {
		_, fetched := sizes.Load("rest.bin")
		return fetched
	})
	eventually(t, "a picture from the whole node", playing)
	var seen error
	if !eval[bool](p, "!!self.first") {
		seen = errors.New("it has reloaded")
	}
	knownbug.Open(t, "If the page's first download lacks a function that watching needs, the page reloads once.", seen)
}

// A reload that the host does not answer would leave the browser's own error page for good.
func TestAPageWhoseNodeStopsWaitsForItsHostAndReloadsOnlyOnce(t *testing.T) {
	t.Parallel()
	var lost atomic.Int32
	var away atomic.Bool
	address := serve(t, flakyHost(siteFor(t, startOrigin(t).Link), &lost, func(string) bool { return away.Load() }))
	p := openPage(t, address+"/nothing")
	p.prepare(stopNode)
	p.prepare(noteStatus)
	p.visit(address)
	p.waitUntil("self.running")

	away.Store(true)
	eval[bool](p, "(setTimeout(stopNode), self.first = true)")
	eventually(t, "the page to ask its host", func() bool { return lost.Load() > 0 })
	p.waitText("curtain-detail", "keeps trying")
	away.Store(false)
	p.waitUntil("self.running && !self.first")

	eval[bool](p, "(setTimeout(stopNode), true)")
	p.waitText("curtain-detail", "cannot run in this page")
}

func TestAPageThatIsLoadingFollowsItsSiteToANewFolder(t *testing.T) {
	t.Parallel()
	files := siteFor(t, startOrigin(t).Link)
	older := site.Files{}
	for name, data := range files {
		older[strings.Replace(name, "umbra-", "umbra-0", 1)] = data
	}
	older[site.Home] = bytes.ReplaceAll(files[site.Home], []byte(`="umbra-`), []byte(`="umbra-0`))
	var published atomic.Bool
	address := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path.Base(r.URL.Path) == "node.bin" {
			published.Store(true)
		}
		// The older scripts stay, as if the browser had them in its cache.
		name := strings.TrimPrefix(r.URL.Path, "/")
		if !published.Load() || older[name] != nil && path.Ext(name) != ".bin" {
			older.ServeHTTP(w, r)
			return
		}
		files.ServeHTTP(w, r)
	}))
	p := openPage(t, address+"/nothing")
	p.prepare(noteStatus)
	p.visit(address)
	p.waitUntil("self.running")
}

// waitUntil waits for a JavaScript expression to be true, also across a reload.
func (p *page) waitUntil(condition string) {
	p.t.Helper()
	eventually(p.t, condition, func() bool {
		holds, _ := chromedp.Run(p.ctx, chromedp.Evaluate[bool]("!!("+condition+")"))
		return holds
	})
}

func TestThePageUnpacksEveryByteOfAModule(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte("package main\nfunc main() { println(0.1) }"), 0o644))
	build := exec.Command("go", "build", "-o", "main.wasm", "main.go")
	build.Dir, build.Env = dir, append(os.Environ(), "GOOS=js", "GOARCH=wasm", "GOFLAGS=")
	must(t, build.Run())
	wasm, err := os.ReadFile(filepath.Join(dir, "main.wasm"))
	must(t, err)
	module, err := wasmpack.Parse(wasm)
	must(t, err)
	module.Memory = module.Memory[:min(len(module.Memory), 200_000)&^3] // packing is slow under the race detector
	packed, err := module.Pack()
	must(t, err)
	damaged := slices.Clone(packed)
	damaged[len(damaged)/2] ^= 1

	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir("../internal/app/web/assets")))
	for name, data := range map[string][]byte{"whole": packed, "damaged": damaged, "short": packed[:len(packed)-1], "another": []byte("<!doctype html>")} {
		mux.HandleFunc("/"+name, func(w http.ResponseWriter, _ *http.Request) { w.Write(data) })
	}
	p := openPage(t, serve(t, mux)+"/tab/")
	const unpack = `import("/tab/unpack.js").then(async ({unpack, assemble}) => {
		const reader = (await fetch("/%s")).body.getReader(), part = await unpack(async () => (await reader.read()).value);
		await WebAssembly.compile(assemble([part]));
		return new Uint8Array(await crypto.subtle.digest("SHA-256", await new Blob([part.head, ...part.bodies, part.memory]).arrayBuffer())).toHex();
	}).catch(String)`
	sum := fmt.Sprintf("%x", sha256.Sum256(slices.Concat(module.Head, slices.Concat(module.Bodies...), module.Memory)))
	for name, want := range map[string]string{"whole": sum, "damaged": "is damaged", "short": "is short", "another": "another file"} {
		if got := eval[string](p, unpack, name); !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}

func TestThePageSaysThatItMustWaitWhileItsProgramIsSlowToCome(t *testing.T) {
	t.Parallel()
	origin := startOrigin(t)
	publishClock(t, origin.RTMPURL)
	files, lineIsFree := siteFor(t, origin.Link), make(chan struct{})
	p := openBrowser(t)
	p.visit(serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "node.bin") {
			select {
			case <-lineIsFree:
			case <-r.Context().Done():
			}
		}
		files.ServeHTTP(w, r)
	})))
	eventually(t, "word that it must wait", func() bool { return p.says("has not finished loading") && p.says("The picture starts by itself.") })
	close(lineIsFree)
	p.waitFresh("a slow download")
}
