//go:build linux

package main

import (
	"errors"
	"os"
	"testing"

	"umbra/internal/stream/chunk"
	"umbra/lab/knownbug"
)

// It needs a minute and six idle cores, of which the stand-ins take four.
func TestOneServerFeeds2500SmallReplays(t *testing.T) {
	if os.Getenv("UMBRA_LARGE_TESTS") == "" {
		t.Skip("set UMBRA_LARGE_TESTS to run it")
	}
	const pages = 2500
	r, err := measure(pages, chunk.Small, false)
	if err != nil || r.failed > 0 {
		t.Fatal(r, err)
	}
	var seen error
	if r.replays < 0.99*pages {
		seen = errors.New(r.String())
	}
	knownbug.Open(t, "One server has fed only about 2,300 small replays, where the goal is 2,500.", seen)
}
