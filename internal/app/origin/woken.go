package origin

// A snapshot that has the computer's memory wakes with no start, so nothing holds its secrets. It shows two signs: its clock is set forward,
// and the peers that it had are gone. An origin that sees both holds its secrets as after a restart.
// Either sign alone is ordinary: small computers set their clocks late, and a line can fail in mid-show.
// A laptop that has slept shows both for a while, so an encoder that is connected stays on air, and nothing in memory is given up.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/base/wait"
	"umbra/internal/tree"
	"umbra/internal/tuning"
)

const (
	// leastLeap is how far the clock must be set forward. Nobody replaces a secret and restores a snapshot in less.
	leastLeap = 30 * time.Second
	// leapPoll is how often the origin looks at its clock.
	leapPoll = 250 * time.Millisecond
	// peersShowIn is how long it takes after a leap until dead children have been dropped.
	peersShowIn = tuning.ConnTimeout + 2*time.Second
)

// A waking is a leap of the clock for which no peer has answered yet.
type waking struct {
	at             time.Time
	known          []string // recordState.KnownPeers at that time
	held           bool
	keeperAnswered atomic.Bool
	stopAsking     func()
}

// watchForWaking holds the secrets after such a leap, until an earlier peer or the operator answers for them.
func (o *origin) watchForWaking(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	var w *waking
	began := time.Now()
	offset := func() time.Duration { return o.Hooks.Wall(time.Now()).Round(0).Sub(began.Round(0)) - time.Since(began) }
	for last := offset(); wait.For(ctx, leapPoll); {
		leap := offset() - last
		if last += leap; leap >= leastLeap && o.hold.isOpen() && o.record.current().HadPeers {
			if w != nil {
				w.stopAsking()
			}
			w = o.beginWaking(ctx, &calls)
		}
		switch {
		case w == nil:
		case w.keeperAnswered.Load() || time.Since(w.at) >= peersShowIn && o.hasPeerAmong(w.known):
			if w.stopAsking(); w.held {
				o.catchUpBriefly(time.Now())
				o.endHold(peersAnswered)
			}
			w = nil
		case !w.held && time.Since(w.at) >= peersShowIn:
			o.Log.Warn("the clock was set forward and the earlier peers are gone, as in a snapshot, so the origin holds its secrets")
			o.holdAfterWaking()
			w.held = true
		}
		if o.hold.woken.Load() {
			o.saveEndOfHold() // if this fails, the next round tries again
		}
	}
	return nil
}

func (o *origin) beginWaking(ctx context.Context, calls *sync.WaitGroup) *waking {
	ctx, stop := context.WithCancel(ctx)
	w := &waking{at: time.Now(), known: o.record.current().KnownPeers, stopAsking: stop}
	calls.Go(func() { w.keeperAnswered.Store(o.keep.AwaitKeeperOlderThan(ctx, leastLeap)) })
	return w
}

// hasPeerAmong reports whether the other origin is there, or one of those peers is a child. None counts once a viewer has shown a later run.
func (o *origin) hasPeerAmong(known []string) bool {
	p := o.Peer.Status()
	if pair := p.Origin.Pair; pair != nil && pair.Other != nil && pair.Other.Present {
		return true
	}
	isKnown := func(child tree.ChildStatus) bool { return slices.Contains(known, digest(child.Peer.String())) }
	return p.Origin.ShownEpoch <= o.record.current().lastEpoch() && slices.ContainsFunc(o.children(p), isKnown)
}

// holdAfterWaking also prints the origin's first lines again, with a token that works meanwhile.
func (o *origin) holdAfterWaking() {
	h := &o.hold
	h.deciding.Lock()
	h.woken.Store(true)
	h.unsaved.Store(false)
	h.printed.Store("") // it is as old as the other secrets
	h.answerable = nil  // a copy's need more than one peer's word
	o.declare(clockLeapt, true, o.record.current().lastEpoch())
	h.deciding.Unlock()
	ready, urls := *h.firstEvent.Load(), o.ingestURLs()
	ready.RTMPURL, ready.SRTURL, ready.Telescopes = urls.RTMP, urls.SRT, urls.Telescopes
	o.Emit(ready)
}
