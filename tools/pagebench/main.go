//go:build linux

// Pagebench measures the page that needs no install in a real browser, on the lab's shaped lines. It needs root, ffmpeg and the browser.
//
//	go run ./tools/pagebench -umbra bin/umbra                            # tap to picture, and camera to screen, three hops down
//	go run ./tools/pagebench -umbra bin/umbra -download 0.7              # the same on a slow line
//	go run ./tools/pagebench -umbra bin/umbra -children 5 -trials 1 -hold 1h  # what relaying costs
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"time"

	"umbra/lab/browser"
	"umbra/lab/fabric"
)

var (
	umbra    = flag.String("umbra", "bin/umbra", "the program to measure")
	program  = flag.String("browser", browser.Chromium, "chromium or firefox-esr")
	phone    = flag.Bool("phone", false, "have Chromium say that it is a phone")
	wifi     = flag.String("wifi", "", "have the page pose as a phone that relays: told sends RTP like Chrome on Android, and untold uses data channels like an iPhone")
	speed    = flag.Float64("speed", 1, "let the browser run for only this share of the time, and print its load each second")
	slowFrom = flag.Duration("slow-from", 0, "how long after the tap -speed begins")
	trials   = flag.Int("trials", 9, "how many times a new browser opens the page")
	hold     = flag.Duration("hold", 20*time.Second, "how long each one watches")
	children = flag.Int("children", 0, "put the browser below the origin, with this many programs to feed, of which one is replaced each minute")
	decode   = flag.Bool("decode", true, "give the video to the decoder; false shows what umbra alone costs")
	replay   = flag.Bool("replay", false, "archive a show on four keepers with 10 Mbps each, stop the origin, and open the replay")
	rtt      = flag.Duration("rtt", 80*time.Millisecond, "the round trip between any two peers")
	webRTT   = flag.Duration("web-rtt", 80*time.Millisecond, "the round trip to the web host, at least half of -rtt")
	loss     = flag.Float64("loss", 0, "the share of packets that each path loses")
	download = flag.Float64("download", 50, "the browser's download in Mbps")
)

// forgetting is how long a parent may go on counting a browser that was killed. Until then it has less upload to spare for the next.
const forgetting = 8 * time.Second

func main() {
	log.SetFlags(0)
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if !fabric.Isolated() {
		check(fabric.Usable())
		code, err := fabric.Isolate(ctx, false)
		check(err)
		os.Exit(code)
	}
	check(fabric.Settle())
	w := newWorld(ctx)
	var taps, lags []float64
	for trial := range *trials {
		if trial > 0 {
			time.Sleep(forgetting)
		}
		r := w.trial(ctx, trial)
		taps, lags = append(taps, r.tapS), append(lags, r.lagsS...)
	}
	fmt.Printf("tap to moving picture: %s\ncamera to screen: %s\n", spread(taps), spread(lags))
}

func check(err error) {
	if err != nil {
		log.Fatal("pagebench: ", err) // which ends every process in the namespace
	}
}

func spread(seconds []float64) string {
	if len(seconds) == 0 {
		return "none"
	}
	slices.Sort(seconds)
	at := func(share float64) float64 { return seconds[int(share*float64(len(seconds)-1)+0.5)] }
	return fmt.Sprintf("p50 %.2f s, p99 %.2f s, from %.2f to %.2f s", at(0.5), at(0.99), at(0), at(1))
}
