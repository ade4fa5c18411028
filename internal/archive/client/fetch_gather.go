package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
)

const (
	// A holder is asked for firstWindow pieces at once, one more for each that
	// comes within brisk, and one fewer for each that takes over twice that.
	firstWindow = 1
	maxWindow   = 6
	brisk       = 1500 * time.Millisecond
	// maxFlying pieces of one shelf are under way, from at most maxActive holders.
	maxFlying = 20
	maxActive = 6
	// A late piece is asked of an idle holder too, up to maxCopies times.
	maxCopies   = 3
	maxFailures = 3 // in a row, before a holder is given up
	maxHolders  = 256
	review      = 250 * time.Millisecond
)

type holder struct {
	contact rpc.Contact
	// greeting is true while it is asked for the manifest, and ready once it
	// has given it: only then is it trusted with pieces.
	greeting, ready bool
	flying, window  int
	lacks           map[int]bool
	failures        int
	failure         error
	refusals        int       // busy answers since it last gave a piece
	restUntil       time.Time // it is not asked before then
}

func (h *holder) inPlay() bool { return (h.ready || h.greeting) && !h.out() }

func (h *holder) out() bool { return h.failures >= maxFailures }

func (h *holder) fail(err error) {
	h.failure, h.failures, h.window = err, h.failures+1, firstWindow
	if errors.Is(err, rpc.ErrUnreachable) || errors.Is(err, store.ErrNotHeld) || errors.Is(err, errFalse) {
		h.failures = maxFailures
	}
}

// forgive gives a holder another try. Waiting for a silent one takes seconds.
func (h *holder) forgive(evenSilence bool) {
	if h.out() && (evenSilence || !errors.Is(h.failure, rpc.ErrUnreachable)) {
		h.failures, h.ready = 0, false
	}
}

var errFalse = errors.New("the holder sent other bytes")

// errand is one piece to be fetched.
type errand struct {
	piece   int
	copies  int
	started time.Time // of the newest copy
	ctx     context.Context
	cancel  context.CancelFunc
	taken   atomic.Bool // a copy has gone to the sink
}

// gathering is one try at some pieces. Holders take the next piece as they
// finish the last, so each gives in proportion to its speed. Only gather's
// goroutine touches it: results come back as functions.
type gathering struct {
	*Source
	task.Env
	ctx      context.Context
	sink     func(int, []byte) error
	errands  []*errand
	results  chan func()
	calls    *task.Group
	running  int
	progress time.Time
	wanted   int // holders to have in play
	failure  error
	waiting
}

// usualHolders is how many holders to use at once while none is busy or late.
func (s *Source) usualHolders() int { return min(maxActive, store.Pieces(s.shelf.Size)+1) }

// gather returns the pieces that no holder gave.
func (s *Source) gather(ctx context.Context, pieces []int, sink func(int, []byte) error) (missing []int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	g := &gathering{Source: s, Env: task.Of(ctx), ctx: ctx, sink: sink, results: make(chan func(), 1), calls: task.NewGroup(ctx), progress: task.Now(ctx)}
	g.wanted, g.since = s.usualHolders(), g.Now()
	defer func() {
		cancel()
		g.calls.Wait()
		for _, h := range s.holders {
			h.greeting, h.flying = false, 0
		}
	}()
	for _, piece := range pieces {
		e := &errand{piece: piece}
		e.ctx, e.cancel = context.WithCancel(ctx)
		g.errands = append(g.errands, e)
	}
	reviewAt := g.Now().Add(review)
	for g.failure == nil && (len(g.errands) > 0 || s.manifest == nil) {
		if g.assign(); g.running == 0 && !g.greet(len(s.holders)) && !g.queued() || g.stalled() {
			break
		}
		if apply, ok := task.RecvBy(ctx, g.results, reviewAt); ok {
			apply()
		}
		if !g.Now().Before(reviewAt) {
			reviewAt = g.Now().Add(review)
			if g.Since(g.progress) > g.lateAfter(hedgeAfter) {
				g.wanted, g.progress = g.wanted+2, g.Now()
			}
			g.lookForMore()
		}
		g.failure = errors.Join(g.failure, ctx.Err())
	}
	for _, e := range g.errands {
		missing = append(missing, e.piece)
	}
	return missing, g.failure
}

// start runs call for a holder, after a pause if its last one failed.
func (g *gathering) start(h *holder, call func() (then func())) {
	g.running++
	pause := time.Duration(h.failures) * review
	g.calls.Go(func() {
		if pause > 0 {
			task.Sleep(g.ctx, pause)
		}
		then := call()
		task.Send(g.ctx, g.results, func() { g.running--; then() })
	})
}

// greet brings holders into play up to a count, and reports whether it did.
func (g *gathering) greet(count int) (greeted bool) {
	now := g.Now()
	if now.Before(g.pausedUntil) {
		return false
	}
	for _, h := range g.holders {
		if h.inPlay() {
			count--
		}
	}
	for _, h := range g.holders {
		if count <= 0 || h.out() || h.inPlay() || now.Before(h.restUntil) {
			continue
		}
		h.greeting, greeted, count = true, true, count-1
		g.start(h, func() func() {
			raw, err := rpc.Manifest.Call(g.ctx, g.fetcher.Endpoint, h.contact, g.shelf.ID)
			m, malformed := store.ParseManifest(raw)
			if err == nil && (malformed != nil || m.ID() != g.shelf.ID || m.Size() != g.shelf.Size) {
				err = errFalse
			}
			return func() {
				if h.greeting = false; err != nil {
					g.failed(h, err)
				} else {
					h.ready, g.manifest = true, m
				}
			}
		})
	}
	return greeted
}

func (g *gathering) assign() {
	g.greet(g.wanted)
	late := g.Now().Add(-g.lateAfter(max(brisk, 2*time.Duration(g.fetcher.pace.Load()))))
	for moved := true; moved; {
		moved = false
		for _, h := range g.holders {
			if !h.ready || h.out() || h.flying >= h.window || g.running >= maxFlying {
				continue
			}
			i := slices.IndexFunc(g.errands, func(e *errand) bool { return e.copies == 0 && !h.lacks[e.piece] })
			if i < 0 && h.flying == 0 {
				i = slices.IndexFunc(g.errands, func(e *errand) bool {
					return e.copies < maxCopies && !e.taken.Load() && e.started.Before(late) && !h.lacks[e.piece]
				})
			}
			if i >= 0 {
				g.get(h, g.errands[i])
				moved = true
			}
		}
	}
}

func (g *gathering) get(h *holder, e *errand) {
	started, manifest := g.Now(), g.manifest
	h.flying, e.copies, e.started = h.flying+1, e.copies+1, started
	g.start(h, func() func() {
		var p rpc.Piece
		err := rpc.Get.Use(e.ctx, g.fetcher.Endpoint, h.contact, rpc.PieceRef{Shelf: g.shelf.ID, Index: e.piece}, func(f rpc.Flow) (err error) {
			p, err = f.Whole()
			return err
		})
		defer p.Release()
		took := g.Since(started)
		if err == nil && manifest.Check(e.piece, p.Data) != nil {
			err = errFalse
		}
		won := err == nil && e.taken.CompareAndSwap(false, true)
		var sinkErr error
		if won {
			e.cancel()
			sinkErr = g.sink(e.piece, p.Data)
		}
		return func() {
			h.flying, e.copies = h.flying-1, e.copies-1
			switch {
			case won:
				g.errands = slices.DeleteFunc(g.errands, func(other *errand) bool { return other == e })
				g.failure, g.progress, g.since = sinkErr, g.Now(), g.Now()
				g.delivered(h, took)
			case e.taken.Load():
				h.window = firstWindow
			case errors.Is(err, store.ErrDamaged):
				h.lacks[e.piece], h.failure = true, err
			default:
				g.failed(h, err)
			}
		}
	})
}

func (g *gathering) delivered(h *holder, took time.Duration) {
	h.failures, h.refusals, g.refusals = 0, 0, 0
	if took < brisk {
		g.wanted = max(g.wanted, min(g.wanted+1, g.usualHolders()))
		h.window = min(h.window+1, maxWindow)
	} else if took > 2*brisk {
		h.window = max(h.window-1, firstWindow)
	}
	pace := &g.fetcher.pace
	pace.Add((int64(took) - pace.Load()) / 8)
}
