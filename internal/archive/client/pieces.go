package client

import (
	"cmp"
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
	// A holder is first asked for firstWindow pieces at once. That grows by one for each piece that
	// arrives within fastPiece, and shrinks by one for each that takes over twice as long.
	firstWindow = 1
	maxWindow   = 6
	fastPiece   = 1500 * time.Millisecond
	// On a long path that loses packets, the connection is slow and the holder is not. So the window also
	// grows, up to one piece for each connection, while pieces take under sharedSlowdown times as long as
	// one that was fetched alone.
	sharedSlowdown = 1.5
	// maxInFlight pieces of one shelf are under way, from at most maxActive holders.
	maxInFlight = 20
	maxActive   = 6
	// A late piece is asked of an idle holder too, up to maxCopies times.
	maxCopies   = 3
	maxFailures = 3 // in a row, before a holder is given up
	maxHolders  = 256
	reviewEvery = 250 * time.Millisecond
)

type holder struct {
	contact rpc.Contact
	// manifestPending is true while the holder is being asked for the manifest. ready is true once it has
	// supplied that, and only then is it asked for pieces.
	manifestPending, ready bool
	inFlight, window       int
	alone                  time.Duration // the time of a piece that was the only one asked for, smoothed
	lacks                  map[int]bool
	failures               int
	failure                error
	refusals               int       // busy answers since it last gave a piece
	retryAt                time.Time // it is not asked before then
}

func (h *holder) active() bool { return (h.ready || h.manifestPending) && !h.givenUp() }

func (h *holder) givenUp() bool { return h.failures >= maxFailures }

func (h *holder) fail(err error) {
	h.failure, h.failures, h.window = err, h.failures+1, firstWindow
	if errors.Is(err, rpc.ErrUnreachable) || errors.Is(err, store.ErrNotHeld) || errors.Is(err, errWrongBytes) {
		h.failures = maxFailures
	}
}

// resetFailures gives a failed holder another try. One that never answered is included only if evenSilence
// is true, because waiting for it takes seconds.
func (h *holder) resetFailures(evenSilence bool) {
	if h.givenUp() && (evenSilence || !errors.Is(h.failure, rpc.ErrUnreachable)) {
		h.failures, h.ready = 0, false
	}
}

var errWrongBytes = errors.New("the holder sent other bytes")

// pieceRequest is one piece to be fetched.
type pieceRequest struct {
	piece   int
	copies  int
	started time.Time // of the newest copy
	ctx     context.Context
	cancel  context.CancelFunc
	taken   atomic.Bool // a copy has gone to the sink
}

// shelfFetch is one attempt to fetch some pieces of a shelf. Each holder is asked for the next piece as it
// finishes the last, so faster holders supply more. Only gather's goroutine uses this state: calls send
// their results back as functions for it to run.
type shelfFetch struct {
	*Source
	task.Env
	ctx      context.Context
	sink     func(int, []byte) error
	requests []*pieceRequest
	results  chan func()
	calls    *task.Group
	running  int
	progress time.Time
	wanted   int // how many holders to use at once
	failure  error
	busyState
}

// usualHolders is how many holders to use at once while none is busy or late.
func (s *Source) usualHolders() int {
	if s.fetcher.Endpoint.Narrow() {
		return 1
	}
	return min(maxActive, store.Pieces(s.shelf.Size)+1)
}

// gather returns the pieces that no holder gave.
func (s *Source) gather(ctx context.Context, pieces []int, sink func(int, []byte) error) (missing []int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	g := &shelfFetch{Source: s, Env: task.Of(ctx), ctx: ctx, sink: sink, results: make(chan func(), 1), calls: task.NewGroup(ctx), progress: task.Now(ctx)}
	g.wanted, g.since = s.usualHolders(), g.Now()
	defer func() {
		cancel()
		g.calls.Wait()
		for _, h := range s.holders {
			h.manifestPending, h.inFlight = false, 0
		}
	}()
	for _, piece := range pieces {
		e := &pieceRequest{piece: piece}
		e.ctx, e.cancel = context.WithCancel(ctx)
		g.requests = append(g.requests, e)
	}
	reviewAt := g.Now().Add(reviewEvery)
	for g.failure == nil && (len(g.requests) > 0 || s.manifest == nil) {
		if g.assign(); g.running == 0 && !g.requestManifests(len(s.holders)) && !g.queued() || g.stalled() {
			break
		}
		if apply, ok := task.RecvBy(ctx, g.results, reviewAt); ok {
			apply()
		}
		if !g.Now().Before(reviewAt) {
			reviewAt = g.Now().Add(reviewEvery)
			if g.Since(g.progress) > g.lateAfter(hedgeAfter) {
				g.wanted, g.progress = g.wanted+2, g.Now()
			}
			g.lookForMore()
		}
		g.failure = errors.Join(g.failure, ctx.Err())
	}
	for _, e := range g.requests {
		missing = append(missing, e.piece)
	}
	return missing, g.failure
}

// start runs call for a holder, after a pause if its last one failed.
func (g *shelfFetch) start(h *holder, call func() (then func())) {
	g.running++
	pause := time.Duration(h.failures) * reviewEvery
	g.calls.Go(func() {
		if pause > 0 {
			task.Sleep(g.ctx, pause)
		}
		then := call()
		task.Send(g.ctx, g.results, func() { g.running--; then() })
	})
}

// requestManifests asks further holders for the manifest until count are active, and reports whether it
// asked any.
func (g *shelfFetch) requestManifests(count int) (started bool) {
	now := g.Now()
	if now.Before(g.pausedUntil) {
		return false
	}
	for _, h := range g.holders {
		if h.active() {
			count--
		}
	}
	for _, h := range g.holders {
		if count <= 0 || h.givenUp() || h.active() || now.Before(h.retryAt) {
			continue
		}
		h.manifestPending, started, count = true, true, count-1
		g.start(h, func() func() {
			raw, err := rpc.Manifest.Call(g.ctx, g.fetcher.Endpoint, h.contact, g.shelf.ID)
			m, malformed := store.ParseManifest(raw)
			if err == nil && (malformed != nil || m.ID() != g.shelf.ID || m.Size() != g.shelf.Size) {
				err = errWrongBytes
			}
			return func() {
				if h.manifestPending = false; err != nil {
					g.failed(h, err)
				} else {
					h.ready, g.manifest = true, m
				}
			}
		})
	}
	return started
}

func (g *shelfFetch) assign() {
	g.requestManifests(g.wanted)
	late := g.Now().Add(-g.lateAfter(max(fastPiece, 2*time.Duration(g.fetcher.pace.Load()))))
	for moved := true; moved; {
		moved = false
		for _, h := range g.holders {
			if !h.ready || h.givenUp() || h.inFlight >= h.window || g.running >= maxInFlight {
				continue
			}
			i := slices.IndexFunc(g.requests, func(e *pieceRequest) bool { return e.copies == 0 && !h.lacks[e.piece] })
			if i < 0 && h.inFlight == 0 {
				i = slices.IndexFunc(g.requests, func(e *pieceRequest) bool {
					return e.copies < maxCopies && !e.taken.Load() && e.started.Before(late) && !h.lacks[e.piece]
				})
			}
			if i >= 0 {
				g.get(h, g.requests[i])
				moved = true
			}
		}
	}
}

func (g *shelfFetch) get(h *holder, e *pieceRequest) {
	started, manifest, alone := g.Now(), g.manifest, h.window == firstWindow
	h.inFlight, e.copies, e.started = h.inFlight+1, e.copies+1, started
	g.start(h, func() func() {
		var p rpc.Piece
		err := rpc.Get.Use(e.ctx, g.fetcher.Endpoint, h.contact, rpc.PieceRef{Shelf: g.shelf.ID, Index: e.piece}, func(f rpc.PieceStream) (err error) {
			p, err = f.Whole()
			return err
		})
		defer p.Release()
		took := g.Since(started)
		if err == nil && manifest.Check(e.piece, p.Data) != nil {
			err = errWrongBytes
		}
		won := err == nil && e.taken.CompareAndSwap(false, true)
		var sinkErr error
		if won {
			e.cancel()
			sinkErr = g.sink(e.piece, p.Data)
		}
		return func() {
			h.inFlight, e.copies = h.inFlight-1, e.copies-1
			switch {
			case won:
				g.requests = slices.DeleteFunc(g.requests, func(other *pieceRequest) bool { return other == e })
				g.failure, g.progress, g.since = sinkErr, g.Now(), g.Now()
				g.delivered(h, took, alone)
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

func (g *shelfFetch) delivered(h *holder, took time.Duration, alone bool) {
	h.failures, h.refusals, g.refusals = 0, 0, 0
	if alone {
		h.alone = (cmp.Or(h.alone, took) + took) / 2
	}
	if took < fastPiece {
		g.wanted = max(g.wanted, min(g.wanted+1, g.usualHolders()))
		h.window = min(h.window+1, maxWindow)
	} else if h.window <= rpc.BulkConns && g.lastBusy.IsZero() && float64(took) < sharedSlowdown*float64(h.alone) {
		h.window = min(h.window+1, rpc.BulkConns)
	} else if took > 2*fastPiece {
		h.window = max(h.window-1, firstWindow)
	}
	pace := &g.fetcher.pace
	pace.Add((int64(took) - pace.Load()) / 8)
}
