// Package demo runs a whole broadcast on loopback: an origin that plays the
// built-in clip, viewers and keepers, each a process of its own.
package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"umbra/internal/app/demo/clip"
	"umbra/internal/app/httpapi"
	"umbra/internal/base/wait"
	"umbra/internal/stream/playout"
)

const (
	title   = "A total eclipse"
	viewers = 20
	keepers = 4
	keep    = "500MB"

	// Loopback could feed everyone from the origin. These limits, which leave
	// three slots at the origin and two at a peer, make a tree as homes would.
	originUpload = "10Mbps"
	peerUpload   = "7Mbps"

	// playTimeout is how long the demo waits for everyone to play before it shows what it has.
	playTimeout = 15 * time.Second
)

// Ready is the demo's one event.
type Ready struct {
	Event   string   `json:"event"`
	Site    string   `json:"site,omitempty"` // the page that needs no install
	Replay  string   `json:"replay"`         // the show from its beginning, as the keepers have it
	HTTP    string   `json:"http"`           // the player of the deepest viewer
	Depth   int      `json:"depth"`          // of that viewer
	Small   string   `json:"small"`          // the player of one more viewer, which has chosen the small picture
	Console string   `json:"console"`
	Origin  string   `json:"origin"`
	Link    string   `json:"link"`
	Token   string   `json:"token"`
	Viewers []string `json:"viewers"`
	Keepers []string `json:"keepers"`
	// Tokens has the token that unlocks each viewer's and keeper's settings, by its page.
	Tokens map[string]string `json:"tokens"`
}

// Run runs program, which is umbra, in every role until ctx ends. It leaves no
// process and no file behind. source is umbra.Source. The processes' warnings go to log.
func Run(ctx context.Context, program string, source fs.FS, log io.Writer, announce func(Ready)) error {
	folder, err := os.MkdirTemp("", "umbra-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	all := &processes{program: program, folder: folder, log: log}
	defer all.stop()

	page := prepareSite(ctx, source)
	defer page.close()
	if err := broadcast(ctx, all, page, announce); ctx.Err() == nil {
		return err
	}
	return nil // Ctrl+C reaches every process, so their errors mean nothing
}

// broadcast starts the processes, announces them once they play, and feeds the origin until ctx ends.
func broadcast(ctx context.Context, all *processes, page *sitePage, announce func(Ready)) error {
	origin, err := all.start(ctx, "origin", "origin", "--stdin", "--rtmp", "off", "--upload", originUpload, "--title", title)
	if err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		if err := clip.Stream(ctx, origin.stdin); err != nil {
			return fmt.Errorf("the origin stopped taking the clip: %w", err)
		}
		return nil
	})
	tasks.Go(func() error {
		if err := markContacts(ctx, origin.Ready, time.Now()); err != nil && ctx.Err() == nil {
			fmt.Fprintln(all.log, "The demo goes on without its markers:", err)
		}
		return nil
	})
	tasks.Go(func() error {
		ready := Ready{
			Event: "ready", Origin: origin.HTTP, Link: origin.Link, Token: origin.Token,
			Console: httpapi.OwnerURL(origin.HTTP, origin.Token), Tokens: map[string]string{},
		}
		var keeperPorts []string
		for i := range keepers + viewers {
			name, role, pages := fmt.Sprint("viewer-", i-keepers+1), "watch", &ready.Viewers
			args := []string{origin.Link, "--max-upload", peerUpload}
			if i < keepers {
				name, role, pages = fmt.Sprint("keeper-", i+1), "keep", &ready.Keepers
				args = append(args, "--keep", keep)
			}
			p, err := all.start(ctx, name, role, args...)
			if err != nil || ctx.Err() != nil {
				return err
			}
			*pages, ready.Tokens[p.HTTP] = append(*pages, p.HTTP), p.Token
			if i < keepers {
				keeperPorts = append(keeperPorts, p.Listen)
			}
		}
		saver, err := all.start(ctx, "small-viewer", "watch", origin.Link, "--save-data")
		if err != nil || ctx.Err() != nil {
			return err
		}
		ready.Small, ready.Tokens[saver.HTTP] = saver.HTTP, saver.Token
		for deadline := time.Now().Add(playTimeout); !pickDeepest(ctx, &ready) && time.Now().Before(deadline); {
			if !wait.For(ctx, 200*time.Millisecond) {
				return nil
			}
		}
		if !page.ready.Load() {
			fmt.Fprintln(all.log, "Compiling the page's WebAssembly. The first time, that can take a minute.")
		}
		if ready.Site, err = page.serve(ctx, origin.Link+"/keepers/"+strings.Join(keeperPorts, ","), ready.HTTP); err != nil && ctx.Err() == nil {
			fmt.Fprintln(all.log, "The demo goes on without the page that needs no install:", err)
		}
		if ready.Replay = ready.HTTP + "/browse"; ready.Site != "" {
			ready.Replay = ready.Site + "/?replay"
		}
		announce(ready)
		return nil
	})
	return tasks.Wait()
}

// pickDeepest sets the player to that of the deepest viewer, and reports whether all play.
func pickDeepest(ctx context.Context, ready *Ready) (allLive bool) {
	ready.HTTP, ready.Depth, allLive = ready.Viewers[0], 0, true
	for _, page := range ready.Viewers {
		s, err := statusOf(ctx, page)
		if err != nil || s.State != playout.Live {
			allLive = false
		} else if s.Depth > ready.Depth {
			ready.HTTP, ready.Depth = page, s.Depth
		}
	}
	return allLive
}

func statusOf(ctx context.Context, page string) (s httpapi.Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, page+"/status", nil)
	if err != nil {
		return s, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return s, err
	}
	defer response.Body.Close()
	return s, json.NewDecoder(response.Body).Decode(&s)
}
