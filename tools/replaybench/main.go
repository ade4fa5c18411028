//go:build linux

// Command replaybench measures what a crowd of replays costs one server, on loopback. Each page is a stand-in that
// checks every second. With -nginx, it measures nginx serving the same answers over TLS instead.
//
//	go run ./tools/replaybench -pages 400
//	go run ./tools/replaybench -pages 2500 -small
//	go run ./tools/replaybench -pages 400 -nginx
package main

import (
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/archived"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
	"umbra/lab/longshow"
	"umbra/lab/procs"
)

var (
	pages   = flag.Int("pages", 400, "how many replay at once")
	small   = flag.Bool("small", false, "ask for the small picture")
	nginx   = flag.Bool("nginx", false, "measure nginx over TLS")
	program = flag.String("umbra", "", "the program to measure (default: build it)")
	upload  = flag.String("upload", "1Gbps", "the server's upload")
	cores   = flag.Int("cores", 2, "the cores that the server may use at once")
	length  = flag.Duration("for", 20*time.Second, "how long to measure")
)

const (
	showSeconds = 300
	// The stream is the usual one: 1.8 Mbps of video and 96 kbps of sound.
	fullBytes, smallBytes = 237_000, 37_500
	joinsPerSecond        = 200
	// A page that is this far behind has stalled.
	inHand = 2 * time.Second
)

// asker gives the answer to a request for a second, or nil if the server is busy.
type asker func(name string) ([]byte, error)

// tally is what all pages have had.
type tally struct{ seconds, bytes, busy, late, failed atomic.Int64 }

// result is what one server carried, and what that cost it.
type result struct {
	replays, mbps, cores       float64
	memory, busy, late, failed int64
}

func (r result) String() string {
	return fmt.Sprintf("%.0f replays at %.0f Mbps took %.2f cores and %d MB. Of the seconds, %d were refused and %d late. %d pages failed.",
		r.replays, r.mbps, r.cores, r.memory/1e6, r.busy, r.late, r.failed)
}

func main() {
	flag.Parse()
	picture := chunk.Full
	if *small {
		picture = chunk.Small
	}
	r, err := measure(*pages, picture, *nginx)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(r)
}

func measure(pages int, picture chunk.Picture, nginx bool) (r result, err error) {
	dir, err := os.MkdirTemp("", "replaybench-")
	if err != nil {
		return r, err
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	_, key, _ := ed25519.GenerateKey(nil)
	noise := rand.NewChaCha8([32]byte{})
	show := longshow.Show{Key: key, Began: time.Now(), Seconds: showSeconds, Video: func(_ int, picture chunk.Picture) []byte {
		data := make([]byte, [...]int{fullBytes, smallBytes}[picture])
		noise.Read(data)
		return data
	}}
	s, err := startUmbra(ctx, dir, show)
	if err == nil && nginx {
		s, err = startNginx(ctx, dir, s, picture)
	}
	if err != nil {
		return r, err
	}
	defer s.stop()

	var t tally
	var playing sync.WaitGroup
	for i := range pages {
		playing.Go(func() {
			ask, err := s.dial(ctx, netip.AddrFrom4([4]byte{127, 1, byte(i / 250), byte(1 + i%250)}))
			if err == nil {
				err = t.play(ctx, ask, identity.KeyOf(key), picture)
			}
			if err != nil && ctx.Err() == nil && t.failed.Add(1) == 1 {
				log.Print(err)
			}
		})
		time.Sleep(time.Second / joinsPerSecond)
	}
	time.Sleep(5 * time.Second)
	for _, count := range []*atomic.Int64{&t.seconds, &t.bytes, &t.busy, &t.late} {
		count.Store(0)
	}
	before, _ := procs.Usage(s.pids()...)
	time.Sleep(*length)
	after, memory := procs.Usage(s.pids()...)
	r = result{
		replays: float64(t.seconds.Load()) / length.Seconds(), mbps: unit.RateOf(int(t.bytes.Load()), *length).InMbps(),
		cores: (after - before).Seconds() / length.Seconds(), memory: memory, busy: t.busy.Load(), late: t.late.Load(), failed: t.failed.Load(),
	}
	cancel()
	playing.Wait()
	return r, nil
}

// play asks for a second each second, from a random place in the show.
func (t *tally) play(ctx context.Context, ask asker, origin identity.Key, picture chunk.Picture) error {
	due := time.Now()
	for second := rand.IntN(showSeconds); wait.For(ctx, time.Until(due)); second++ {
		name := longshow.Name(second%showSeconds, picture)
		answer, err := ask(name)
		if err != nil {
			return err
		}
		if due = due.Add(time.Second); answer == nil {
			t.busy.Add(1)
			continue
		}
		if _, _, err := archived.Open(origin, name, answer); err != nil {
			return err
		}
		t.seconds.Add(1)
		t.bytes.Add(int64(len(answer)))
		if time.Since(due) > inHand-time.Second {
			t.late.Add(1)
			due = time.Now()
		}
	}
	return nil
}
