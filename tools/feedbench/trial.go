//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"umbra"
	"umbra/internal/app/launch"
	"umbra/internal/app/site"
	"umbra/internal/base/wait"
	"umbra/internal/net/invite"
	"umbra/lab/browser"
	"umbra/lab/feeder"
	"umbra/lab/procs"
)

const (
	// joinEvery keeps under the rate of handshakes that a program allows.
	joinEvery = 10 * time.Millisecond
	// idleFor is how long the origin runs alone first, so that its memory has filled.
	idleFor  = 12 * time.Second
	patience = time.Minute
)

func trial(ctx context.Context, dir, way string) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	cmd := launch.Host{Program: *program, Home: dir}.Node(ctx, dir, "origin", "--rtmp", "off", "--upload", "50000Mbps")
	cmd.Env = append(cmd.Env, "GOMAXPROCS=1")
	origin, ready, err := launch.StartNode(ctx, cmd)
	if err != nil {
		return err
	}
	defer origin.Kill()
	link, err := invite.Parse(ready.Link)
	if err != nil {
		return err
	}
	go feeder.Run(ctx, http.DefaultClient, ready, nil)
	wait.For(ctx, idleFor)
	pid := cmd.Process.Pid
	_, alone := procs.Usage(pid)

	counts := []func() (played, lost int64){}
	if *chromium && modes[way] != 0 {
		count, err := openBrowser(ctx, dir, link, way)
		if err != nil {
			return err
		}
		counts = append(counts, count)
	}
	verifier := rememberingVerifier(link.Key)
	for i := len(counts); i < *children && wait.For(ctx, joinEvery); i++ {
		v, err := join(ctx, i, netip.MustParseAddrPort(ready.Listen), link.Key, verifier, modes[way])
		if err != nil {
			return err
		}
		counts = append(counts, func() (int64, int64) { return v.played.Load(), v.lost.Load() })
	}
	totals := func() (played []int64, lost int64) {
		for _, count := range counts {
			p, l := count()
			played, lost = append(played, p), lost+l
		}
		return played, lost
	}
	before, _ := totals()
	for began := time.Now(); slices.Min(before) < 2; before, _ = totals() {
		if !wait.For(ctx, time.Second) || time.Since(began) > patience {
			return errors.New("not every viewer began to play")
		}
	}

	began, _ := procs.Usage(pid)
	if !wait.For(ctx, *measure) {
		return ctx.Err()
	}
	ended, resident := procs.Usage(pid)
	cores := (ended - began).Seconds() / measure.Seconds()
	played, lost := totals()
	for i := range played {
		played[i] -= before[i]
	}
	fmt.Printf("%-8s %d children take %.3f cores: %.0f a core, %d kB each. Each played at least %d chunks in %v, and %d were lost.\n",
		way, *children, cores, float64(*children)/cores, (resident-alone)/1000/int64(*children), slices.Min(played), *measure, lost)
	return nil
}

// openBrowser has Chromium watch, and returns what reads its counts.
func openBrowser(ctx context.Context, dir string, link invite.Link, way string) (func() (played, lost int64), error) {
	node, err := site.Node(ctx, umbra.Source)
	if err != nil {
		return nil, err
	}
	files, err := site.Build(ctx, site.Config{Link: link}, node)
	if err != nil {
		return nil, err
	}
	if way == "channel" {
		files = browser.WithScript(files, browser.WithoutRTP)
	}
	server := httptest.NewServer(browser.NewObserver(files))
	context.AfterFunc(ctx, server.Close)
	cmd, err := browser.Command(ctx, browser.Config{Program: browser.Chromium, Profile: dir + "-browser", Address: server.URL, Phone: true})
	if err != nil {
		return nil, err
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	go cmd.Wait()
	return func() (played, lost int64) {
		var status struct{ Counters struct{ Chunks, Gaps int64 } }
		if response, err := http.Get(server.URL + "/status"); err == nil {
			defer response.Body.Close()
			_ = json.NewDecoder(response.Body).Decode(&status) // there is none before the page has started
		}
		return status.Counters.Chunks, status.Counters.Gaps
	}, nil
}
