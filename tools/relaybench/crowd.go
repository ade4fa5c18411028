//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"umbra/internal/app/peer"
	"umbra/internal/base/wait"
	"umbra/internal/net/invite"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/lab/director"
)

const (
	// Measuring begins once all play, or none has started to for mostJoinPause.
	mostJoinPause = 15 * time.Second
	// With -too-many it begins after mostJoinTime at the latest.
	mostJoinTime = 35 * time.Second
	// No child may be further than mostLag from live at its end.
	mostLag = 8 * time.Second
	// catchUpFor is given to the last joiners before lag counts, since each starts up to two chunks back. Losses count from the first.
	catchUpFor = 3 * time.Second
)

// crowd is the children, none of which relays.
type crowd struct {
	link     invite.Link
	config   tree.Config
	source   *director.Source
	hosts    *hosts
	children []*child

	mu                        sync.Mutex // guards these, and the children's fields
	started, playing, waiting int
	played, lost, wrong, left int
	lags                      []time.Duration // from a chunk's beginning
	delays                    []time.Duration // from the signing of its last slice
}

type child struct {
	crowd    *crowd
	stop     context.CancelFunc
	last     uint64
	playedAt time.Time
	began    time.Time
}

func (*child) State(playout.State) {}
func (*child) Gap(_, _ uint64)     {} // Play counts what is left out, reported or not

func (ch *child) Play(played *chunk.Chunk) {
	c := ch.crowd
	known := c.source.Identify(played.Parts...) >= 0
	c.mu.Lock()
	defer c.mu.Unlock()
	if ch.last == 0 {
		c.playing++
	} else {
		c.lost += int(played.Seq - ch.last - 1)
		c.lags = append(c.lags, time.Since(time.Unix(0, int64(played.Time))))
		c.delays = append(c.delays, time.Since(time.Unix(0, wholeAt(played.Seq).Load())))
	}
	if !known {
		c.wrong++
	}
	c.played, ch.last, ch.playedAt = c.played+1, played.Seq, time.Now()
}

// gather starts the children, and returns once all of them play, or no more are let in.
func gather(ctx context.Context, link invite.Link) *crowd {
	c := &crowd{link: link, source: watchedSource(), hosts: newHosts(link.Loopback().IsValid())}
	c.config.Verifier = &sharedVerifier{Verifier: chunk.NewVerifier(link.Key), watched: !*small}
	c.config.Origins, _ = invite.Resolve(ctx, link.Origins)
	c.config.Entries, _ = invite.Resolve(ctx, link.Entries)
	first := time.Now()
	atRate(ctx, *children, *joins, func() { c.children = append(c.children, c.start(ctx)) })
	playing, roseAt := 0, time.Now()
	for playing < *children && time.Since(roseAt) < mostJoinPause && wait.For(ctx, 100*time.Millisecond) {
		c.mu.Lock()
		if c.playing > playing {
			playing, roseAt = c.playing, time.Now()
		}
		c.mu.Unlock()
		if *tooMany && time.Since(first) > mostJoinTime {
			break
		}
	}
	fmt.Printf("%d joined in %.1f s\n", playing, roseAt.Sub(first).Seconds())
	wait.For(ctx, catchUpFor)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lags, c.delays = nil, nil
	return c
}

// atRate calls do so many times, at an even pace, unless ctx ends.
func atRate(ctx context.Context, times, perSecond int, do func()) {
	began := time.Now()
	for i := range times {
		if !wait.For(ctx, time.Duration(i)*time.Second/time.Duration(perSecond)-time.Since(began)) {
			return
		}
		do()
	}
}

func (c *crowd) start(ctx context.Context) *child {
	ch, listen := &child{crowd: c, began: time.Now()}, ":0"
	c.started++
	ctx, ch.stop = context.WithCancel(ctx)
	if modes[*by] != 0 {
		go c.runStandIn(ctx, c.config, ch)
		return ch
	}
	from := c.hosts.next()
	if from.IsValid() {
		listen = netip.AddrPortFrom(from, 0).String()
	}
	runPeer(ctx, listen, peer.Config{Broadcast: c.link.Key, Sink: ch, Viewer: &tree.ViewerConfig{Config: c.config, Leaf: true}})
	return ch
}

// watch lets the measured time pass, with its churn.
func (c *crowd) watch(ctx context.Context) {
	timed, cancel := context.WithTimeout(ctx, *length)
	defer cancel()
	for each := *churn * float64(*children); each > 0 && wait.For(timed, time.Duration(rand.ExpFloat64()*float64(time.Minute)/each)); {
		i := rand.IntN(len(c.children))
		c.end(c.children[i])
		c.children[i] = c.start(ctx)
	}
	<-timed.Done()
	for _, ch := range c.children {
		c.end(ch)
	}
}

// end stops a child without a word to its parent, and counts it if its picture had stopped or never began.
func (c *crowd) end(ch *child) {
	ch.stop()
	c.mu.Lock()
	defer c.mu.Unlock()
	if *tooMany && ch.last == 0 {
		c.waiting++
	} else if time.Since(ch.began) > mostLag && time.Since(ch.playedAt) > mostLag {
		c.left++
	}
}

// fed returns how many children have played.
func (c *crowd) fed() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.playing
}

// report exits with 1 unless every child got every chunk.
func (c *crowd) report() {
	c.mu.Lock()
	defer c.mu.Unlock()
	fmt.Printf("%d children played %d chunks; %d lost, %d wrong, %d children left behind\n", c.started-c.waiting, c.played, c.lost, c.wrong, c.left)
	fmt.Printf("lag %s; after the origin's last slice %s\n", spread(c.lags), spread(c.delays))
	if *tooMany {
		fmt.Printf("%d more were never admitted\n", c.waiting)
	}
	if c.lost+c.wrong+c.left > 0 || c.waiting > 0 && c.playing == 0 {
		os.Exit(1)
	}
}

// spread describes some times, and sorts them.
func spread(times []time.Duration) string {
	n := len(times)
	if n == 0 {
		return "unknown"
	}
	slices.Sort(times)
	return fmt.Sprintf("p50 %.2f s, p99 %.2f s, max %.2f s", times[n/2].Seconds(), times[n*99/100].Seconds(), times[n-1].Seconds())
}
