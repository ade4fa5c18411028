//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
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
	joinEvery = 10 * time.Millisecond
	// All must play within mostJoinTime of the last one's start, and none may be further than mostLag from live at its end.
	mostJoinTime = time.Minute
	mostLag      = 8 * time.Second
)

// crowd is the children, none of which relays.
type crowd struct {
	link     invite.Link
	config   tree.Config
	source   *director.Source
	children []*child

	mu                        sync.Mutex // guards these, and the children's fields
	started, playing, waiting int
	played, lost, wrong, left int
	lags                      []time.Duration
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
	}
	if !known {
		c.wrong++
	}
	c.played, ch.last, ch.playedAt = c.played+1, played.Seq, time.Now()
}

// gather starts the children, and returns once all of them play, or at once if they are too many for that.
func gather(ctx context.Context, link invite.Link) *crowd {
	c := &crowd{link: link, source: newSource()}
	c.config.Verifier = &sharedVerifier{Verifier: chunk.NewVerifier(link.Key)}
	c.config.Origins, _ = invite.Resolve(ctx, link.Origins)
	c.config.Entries, _ = invite.Resolve(ctx, link.Entries)
	for len(c.children) < *children && wait.For(ctx, joinEvery) {
		c.children = append(c.children, c.start(ctx))
	}
	for began := time.Now(); wait.For(ctx, time.Second); {
		c.mu.Lock()
		playing := c.playing
		c.lags = c.lags[:0]
		c.mu.Unlock()
		if playing == *children || *tooMany {
			break
		} else if time.Since(began) > mostJoinTime {
			log.Fatalf("only %d children play", playing)
		}
	}
	return c
}

func (c *crowd) start(ctx context.Context) *child {
	ch, listen := &child{crowd: c, began: time.Now()}, ":0"
	if c.started++; c.link.Loopback().IsValid() { // a relay limits the handshakes of each address
		listen = fmt.Sprintf("127.1.%d.%d:0", c.started>>7, 1+c.started&127)
	}
	ctx, ch.stop = context.WithCancel(ctx)
	if modes[*by] != 0 {
		from, _ := netip.ParseAddrPort(listen) // zero for any address
		go runStandIn(ctx, from.Addr(), c.link.Key, c.config, ch)
		return ch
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

// report exits with 1 unless every child got every chunk.
func (c *crowd) report() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Sort(c.lags); len(c.lags) > 0 {
		fmt.Printf("%d children played %d chunks; %d lost, %d wrong, %d children left behind; lag p50 %.2f s, p99 %.2f s, max %.2f s\n", c.started-c.waiting, c.played,
			c.lost, c.wrong, c.left, c.lags[len(c.lags)/2].Seconds(), c.lags[len(c.lags)*99/100].Seconds(), c.lags[len(c.lags)-1].Seconds())
	}
	if *tooMany {
		fmt.Printf("%d more were never admitted\n", c.waiting)
	}
	if c.lost+c.wrong+c.left > 0 || c.waiting > 0 && c.playing == 0 {
		os.Exit(1)
	}
}

// sharedVerifier checks each slice's signature once. A child's copy must then have the very same bytes.
type sharedVerifier struct {
	chunk.Verifier
	mu     sync.Mutex
	recent [1024]*chunk.Slice
}

func (v *sharedVerifier) Slice(raw []byte) (*chunk.Slice, error) {
	place := &v.recent[chunk.ClaimedPos(raw)%chunk.Pos(len(v.recent))]
	v.mu.Lock()
	known := *place
	v.mu.Unlock()
	if known != nil && bytes.Equal(known.Raw, raw) {
		return known, nil
	}
	slice, err := v.Verifier.Slice(raw)
	if err == nil {
		v.mu.Lock()
		*place = slice
		v.mu.Unlock()
	}
	return slice, err
}
