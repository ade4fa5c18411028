package receiver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"umbra/internal/app/sender/uplink"
	"umbra/internal/ingest"
	"umbra/internal/stream/sent"
)

const (
	// giveUpAfter is the silence after which no sender goes on where it stopped.
	giveUpAfter = uplink.Playable + time.Second
	// queuedSteps is over half a minute of steps. They wait while a sender that is catching up is held to the stream's budget.
	queuedSteps = 2048
	// queuedBytes bounds their size.
	queuedBytes = 2 * uplink.LargeMessage
)

type feedKey struct {
	telescope string
	tape      uint64
}

// feed passes one tape's steps to the Ingest, each at most once and in order, on whichever connections they come.
type feed struct {
	key         feedKey
	connections int // guarded by Receiver.mu

	adding sync.Mutex
	next   atomic.Pointer[uplink.Position]
	queue  chan queuedStep
	room   *semaphore.Weighted
	// passed is the number up to which the Ingest will get no more of any second.
	passed atomic.Uint32
	tape   ingest.Tape // only play changes it
}

type queuedStep struct {
	uplink.Step
	pass ingest.Pass
}

func (r *Receiver) joinFeed(key feedKey) *feed {
	r.mu.Lock()
	defer r.mu.Unlock()
	f := r.feeds[key]
	if f == nil {
		f = &feed{key: key, queue: make(chan queuedStep, queuedSteps), room: semaphore.NewWeighted(queuedBytes)}
		f.next.Store(new(uplink.Position))
		r.feeds[key] = f
		r.running.Go(func() { r.play(f) })
	}
	f.connections++
	return f
}

func (r *Receiver) leaveFeed(f *feed) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f.connections--
}

// forgetUnused reports whether the feed had no connection, and is gone.
func (r *Receiver) forgetUnused(f *feed) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if f.connections == 0 {
		delete(r.feeds, f.key)
	}
	return f.connections == 0
}

func (r *Receiver) mayGoOnAir(s sent.Second) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	f := r.feeds[feedKey{s.Telescope, s.Tape}]
	return f != nil && s.Number > f.passed.Load() && time.Since(s.Made).Abs() < giveUpAfter
}

// add queues a step, if it is the next one or begins a later second. It reports false if ctx has ended first.
func (f *feed) add(ctx context.Context, s queuedStep) bool {
	f.adding.Lock()
	defer f.adding.Unlock()
	next, keepAlive := *f.next.Load(), s.At.Second == 0
	if !keepAlive && s.At != next && (s.Start == nil || s.At.Before(next)) {
		return true
	}
	if err := f.room.Acquire(ctx, int64(len(s.Part))); err != nil {
		return false
	}
	select {
	case f.queue <- s:
	case <-ctx.Done():
		f.room.Release(int64(len(s.Part)))
		return false
	}
	if !keepAlive {
		f.next.Store(new(s.Next()))
	}
	return true
}

func (r *Receiver) play(f *feed) {
	tape := &f.tape
	defer tape.Leave()
	for gone := false; !gone; {
		select {
		case s := <-f.queue:
			if err := f.take(tape, s); err != nil {
				r.cfg.Log.Warn("a sender's second cannot be read", "telescope", f.key.telescope, "err", err)
			}
		case <-time.After(giveUpAfter):
			tape.Leave()
			gone = r.forgetUnused(f)
		case <-r.life.Done():
			return
		}
	}
}

func (f *feed) take(tape *ingest.Tape, s queuedStep) error {
	defer f.room.Release(int64(len(s.Part)))
	if s.Start != nil {
		tape.Begin(s.pass, *s.Start)
		f.passed.Store(s.At.Second - 1)
	}
	switch {
	case s.At.Second == 0:
		tape.KeepAlive()
	case len(s.Part) == 0:
		tape.End()
		f.passed.Store(s.At.Second)
	default:
		return tape.Write(s.Part)
	}
	return nil
}
