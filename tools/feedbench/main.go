//go:build linux

// Feedbench measures how many children one core feeds, and the memory that each takes. It starts an
// origin on loopback, feeds it 2 Mbps, and joins it with viewers that run the real tree and check every chunk.
//
//	go run ./tools/feedbench -children 200 -by udp,rtp,channel
//
// The viewers connect as programs (udp) or as stand-ins for browsers. One real Chromium watches beside the stand-ins.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"time"

	"umbra/internal/app/launch"
)

var (
	children = flag.Int("children", 200, "how many viewers join")
	by       = flag.String("by", "udp,rtp,channel", "how they connect, for one trial each")
	measure  = flag.Duration("for", 20*time.Second, "how long each trial is measured")
	program  = flag.String("umbra", "", "the program to measure (default built from this tree)")
	chromium = flag.Bool("chromium", true, "have a real browser among the stand-ins")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "feedbench:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "feedbench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if *program == "" {
		*program = filepath.Join(dir, "umbra")
		if err := launch.Build(ctx, *program, ""); err != nil {
			return err
		}
	}
	for i, way := range strings.Split(*by, ",") {
		if _, known := modes[way]; !known {
			return errors.New("-by takes udp, rtp and channel")
		}
		if err := trial(ctx, filepath.Join(dir, fmt.Sprint(i)), way); err != nil {
			return fmt.Errorf("%s: %w", way, err)
		}
	}
	return nil
}
