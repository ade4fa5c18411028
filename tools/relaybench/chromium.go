//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"syscall"

	product "umbra"
	"umbra/internal/app/site"
	"umbra/internal/net/invite"
	"umbra/lab/browser"
)

// openChromium has a real browser watch as a phone. The returned function closes it, and exits with 1 unless it played with no gap.
func openChromium(ctx context.Context, link invite.Link) (report func()) {
	node, err := site.Node(ctx, product.Source)
	check(err)
	files, err := site.Build(ctx, site.Config{Link: link}, node)
	check(err)
	if *by == "channel" {
		files = files.WithScript(browser.WithoutRTP)
	}
	server := httptest.NewServer(browser.NewObserver(files))
	profile, err := os.MkdirTemp("", "relaybench")
	check(err)
	cmd, err := browser.Command(ctx, browser.Config{Program: browser.Chromium, Profile: profile, Address: server.URL, Phone: true})
	check(err)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	check(cmd.Start())
	return func() {
		var status struct {
			Depth    int
			Counters struct{ Chunks, Gaps int }
		}
		response, err := http.Get(server.URL + "/status")
		check(err)
		check(json.NewDecoder(response.Body).Decode(&status))
		check(syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL))
		_ = cmd.Wait() // it was killed
		os.RemoveAll(profile)
		if c := status.Counters; c.Chunks == 0 || c.Gaps > 0 {
			log.Fatalf("Chromium played %d chunks, with %d gaps", c.Chunks, c.Gaps)
		}
		fmt.Printf("Chromium played %d chunks at depth %d, with no gap\n", status.Counters.Chunks, status.Depth)
	}
}
