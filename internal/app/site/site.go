// Package site makes the page that needs no install: static files that run umbra in the visitor's browser.
package site

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"maps"
	"net/netip"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"umbra/internal/app/web"
	"umbra/internal/net/invite"
	"umbra/internal/net/webrtc/carrier"
)

const (
	// Home is the one file whose name is fixed. All others are in a folder named after their
	// hash, so a cache may keep them for ever, and never mixes two versions.
	Home = "index.html"

	scripts      = "tab" // the folder of the page's own scripts, among the assets
	mainScript   = scripts + "/main.js"
	workerScript = scripts + "/worker.js"
	loadScript   = scripts + "/load.js"
	hlsLibrary   = "vendor/hls.light.min.js"
	// Signature is in every home page that Build makes.
	Signature = `<meta name="generator" content="umbra site">`
)

// Config is what a site is made for.
type Config struct {
	Link invite.Link
	// Gateway, if not nil, is an HLS playlist for browsers that cannot run umbra.
	Gateway *url.URL
	// Show, if not nil, is where the site has the show as files.
	Show *Show
	// Title is what the preview of a link to the page calls the show. It may be empty.
	Title string
	// LeftOut, if not nil, is told of names in the link that have no address, which the page then lacks.
	LeftOut func(err error, onlyReplay bool)
	// Inside, if not nil, is told of each address in the page that the internet cannot reach.
	Inside func(netip.AddrPort)
}

// Show names the files of a show. Folder ends in a slash, and the page adds their extension to the other names.
type Show struct {
	Folder   string   `json:"folder"`
	Lists    []string `json:"lists"`
	Headings string   `json:"headings"`
}

// broadcast is what the page is told. A browser cannot look up a name, so these are IP addresses.
type broadcast struct {
	Link    string           `json:"link"`
	Key     []byte           `json:"key"`
	Origins []netip.AddrPort `json:"origins"`
	Entries []netip.AddrPort `json:"entries"`
	Keepers []netip.AddrPort `json:"keepers"`
	Gateway string           `json:"gateway,omitempty"`
	Show    *Show            `json:"show,omitempty"`
}

// ParseGateway reads the address of a gateway, with or without its playlist's name.
func ParseGateway(text string) (*url.URL, error) {
	u, err := url.Parse(strings.TrimSpace(text))
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Hostname() == "" || u.User != nil || strings.ContainsAny(u.Host, ";,'*") {
		return nil, errors.New("a gateway is a web address, such as https://live.example.org/")
	}
	if !strings.HasSuffix(strings.ToLower(u.Path), ".m3u8") {
		u = u.JoinPath("live.m3u8")
	}
	if path.Base(u.Path) == "live-both.m3u8" { // the page finds that by itself, and needs a list of segments to look at
		u = u.JoinPath("../live.m3u8")
	}
	return u, nil
}

// Build returns the files of the site. node is what Node returned.
func Build(ctx context.Context, cfg Config, node Files) (Files, error) {
	b, err := describe(ctx, cfg)
	if err != nil {
		return nil, err
	}
	assets, err := Read(web.Assets(), ".")
	if err != nil {
		return nil, err
	}
	carriers, err := Read(carrier.Scripts, ".")
	if err != nil {
		return nil, err
	}
	assets.add(scripts, carriers)
	assets.add(scripts, node)
	page := web.TabPage()

	used := Files{}
	assets.collect(used, anyName, "", page)
	used["vendor/Apache-2.0.LICENSE"] = assets["vendor/Apache-2.0.LICENSE"] // of the captions' decoder, and of hls.js
	if cfg.Gateway == nil {
		delete(used, hlsLibrary)
	} else {
		used["vendor/hls.js.LICENSE"] = assets["vendor/hls.js.LICENSE"]
	}
	used[loadScript] = assets[loadScript]
	used.leaveOutProgramsParts(page)
	if err := used.shorten(); err != nil {
		return nil, err
	}
	load := used[loadScript]
	delete(used, loadScript)
	folder := "umbra-" + used.hash()
	page = bytes.Replace(page, []byte("<!--site-->"), append(previewTags(cfg.Title), head(b, cfg.Gateway, assets)...), 1)
	page = bytes.ReplaceAll(page, []byte(`href="/"`), []byte(`href="./"`))
	// The script must listen before the first file is asked for. That is also before the policy, which would forbid it.
	page = bytes.Replace(page, []byte("<link"), fmt.Appendf(nil, "<script>\n%s</script>\n<link", load), 1)
	files := Files{Home: bytes.ReplaceAll(page, []byte(`="/assets/`), []byte(`="`+folder+"/"))}
	files.add(folder, used)
	return files, nil
}

// WithLink returns a site that Build has made, for another link and with no gateway.
func WithLink(ctx context.Context, files Files, link invite.Link) (Files, error) {
	b, err := describe(ctx, Config{Link: link})
	files = maps.Clone(files)
	files[Home] = broadcastElement.ReplaceAllLiteral(files[Home], b.element())
	return files, err
}

var broadcastElement = regexp.MustCompile(`<script type="application/json" id="broadcast">.*</script>`)

func (b broadcast) element() []byte {
	described, _ := json.Marshal(b) // it has only text, and Marshal escapes what would end the element
	return fmt.Appendf(nil, `<script type="application/json" id="broadcast">%s</script>`, described)
}

func describe(ctx context.Context, cfg Config) (b broadcast, err error) {
	b.Link, b.Key, b.Show = cfg.Link.String(), cfg.Link.Key, cfg.Show
	if cfg.Gateway != nil {
		b.Gateway = cfg.Gateway.String()
	}
	resolve := func(addresses []invite.Address) []netip.AddrPort {
		found, failure := resolveEach(ctx, addresses)
		err = errors.Join(err, failure)
		return found
	}
	b.Origins, b.Entries, b.Keepers = resolve(cfg.Link.Origins), resolve(cfg.Link.Entries), resolve(cfg.Link.Keepers)
	if errors.Is(err, errInsideAddress) {
		return b, err
	}
	for _, addr := range slices.Concat(b.Origins, b.Entries, b.Keepers) {
		if cfg.Inside != nil && isInside(addr) {
			cfg.Inside(addr)
		}
	}
	if err == nil {
		return b, nil
	}
	// Long after the show, the keepers alone are enough for the replay.
	if len(b.Origins)+len(b.Keepers) == 0 {
		return b, fmt.Errorf("a browser cannot look up the names in the link, and neither can this computer: %w", err)
	}
	if cfg.LeftOut != nil {
		cfg.LeftOut(err, len(b.Origins) == 0)
	}
	return b, nil
}

var (
	// anyName finds the assets that a page or a script names, and staticImport those that a script cannot start without.
	anyName      = regexp.MustCompile(`["'](/assets/[\w./-]+|\.\.?/[\w./-]+)["']`)
	staticImport = regexp.MustCompile(`(?m)^import .*["'](\.\.?/[\w./-]+)["'];`)
)

// collect adds to found the files that text names, and those that they name in turn. text is in folder.
func (f Files) collect(found Files, names *regexp.Regexp, folder string, text []byte) {
	for _, match := range names.FindAllSubmatch(text, -1) {
		name, absolute := strings.CutPrefix(string(match[1]), "/assets/")
		if !absolute {
			name = path.Join(folder, name)
		}
		if data, exists := f[name]; exists && found[name] == nil {
			if found[name] = data; path.Ext(name) == ".js" {
				f.collect(found, names, path.Dir(name), data)
			}
		}
	}
}

// head returns what only this site's page has: its security policy, which a static host cannot be
// relied on to send, the broadcast, and the files to fetch at once instead of one import after another.
func head(b broadcast, gateway *url.URL, assets Files) []byte {
	outside := ""
	if gateway != nil {
		outside = " " + gateway.Scheme + ":" // a CDN may redirect to any host
	}
	policy := "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self' data:; " +
		"media-src blob:" + outside + "; connect-src 'self'" + outside + "; base-uri 'none'; form-action 'none'"
	text := fmt.Appendf(nil, `%s
  <meta http-equiv="Content-Security-Policy" content="%s">
  %s`, Signature, html.EscapeString(policy), b.element())
	imported := Files{workerScript: assets[workerScript]}
	assets.collect(imported, staticImport, scripts, slices.Concat(assets[mainScript], assets[workerScript]))
	for _, name := range slices.Sorted(maps.Keys(imported)) {
		text = fmt.Appendf(text, "\n  <link rel=\"modulepreload\" href=\"/assets/%s\">", name)
	}
	// loadScript asks for the node. If it were named here, WebKit would download it twice.
	return text
}
