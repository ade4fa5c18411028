// Package demo runs a whole broadcast on loopback: an origin that plays the
// built-in clip, viewers and keepers, each a process of its own.
package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"umbra/internal/app/demo/clip"
	"umbra/internal/app/httpapi"
	"umbra/internal/base/wait"
	"umbra/internal/stream/playout"
)

const (
	viewers = 20
	keepers = 4
	keep    = "500MB"

	// Loopback could feed everyone from the origin. These limits, which leave
	// three slots at the origin and two at a peer, make a tree as homes would.
	originUpload = "10Mbps"
	peerUpload   = "7Mbps"

	// formingTime is how long the demo waits for everyone to play before it shows what it has.
	formingTime = 15 * time.Second
)

// Ready is the demo's one event.
type Ready struct {
	Event   string   `json:"event"`
	HTTP    string   `json:"http"`  // the player of the deepest viewer
	Depth   int      `json:"depth"` // of that viewer
	Console string   `json:"console"`
	Origin  string   `json:"origin"`
	Link    string   `json:"link"`
	Token   string   `json:"token"`
	Viewers []string `json:"viewers"`
	Keepers []string `json:"keepers"`
}

// Run runs program, which is umbra, in every role until ctx ends. It leaves no
// process and no file behind. The processes' warnings go to log.
func Run(ctx context.Context, program string, log io.Writer, announce func(Ready)) error {
	folder, err := os.MkdirTemp("", "umbra-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	c := &cast{program: program, folder: folder, log: log}
	defer c.stop()

	if err := perform(ctx, c, announce); ctx.Err() == nil {
		return err
	}
	return nil // Ctrl+C reaches every process, so their errors mean nothing
}

func perform(ctx context.Context, c *cast, announce func(Ready)) error {
	origin, err := c.start("origin", "origin", "--stdin", "--rtmp", "off", "--upload", originUpload)
	if err != nil {
		return err
	}
	show, ctx := errgroup.WithContext(ctx)
	show.Go(func() error {
		if err := clip.Stream(ctx, origin.stdin); err != nil {
			return fmt.Errorf("the origin stopped taking the clip: %w", err)
		}
		return nil
	})
	show.Go(func() error {
		ready := Ready{
			Event: "ready", Origin: origin.HTTP, Link: origin.Link, Token: origin.Token,
			Console: httpapi.ConsoleURL(origin.HTTP, origin.Token),
		}
		for i := range keepers + viewers {
			name, args, pages := fmt.Sprint("viewer-", i-keepers+1), []string{"watch"}, &ready.Viewers
			if i < keepers {
				name, args, pages = fmt.Sprint("keeper-", i+1), []string{"keep", "--keep", keep}, &ready.Keepers
			}
			p, err := c.start(name, append(args, origin.Link, "--max-upload", peerUpload)...)
			if err != nil || ctx.Err() != nil {
				return err
			}
			*pages = append(*pages, p.HTTP)
		}
		for deadline := time.Now().Add(formingTime); !survey(ctx, &ready) && time.Now().Before(deadline); {
			if !wait.For(ctx, 200*time.Millisecond) {
				return nil
			}
		}
		announce(ready)
		return nil
	})
	return show.Wait()
}

// survey picks the deepest viewer for the player, and reports whether all play.
func survey(ctx context.Context, ready *Ready) (allLive bool) {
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
