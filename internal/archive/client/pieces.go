package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
	"umbra/internal/net/identity"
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
	behind  []identity.Key // the holders that a bridge is asked to reach
	// manifestPending is true while the holder is being asked for the manifest. ready is true once it has
	// supplied that, and only then is it asked for pieces.
	manifestPending, ready bool
	inFlight, window       int
	alone                  time.Duration // the time of a piece that was the only one asked for, smoothed
	lacks                  map[int]bool
	// parts are the beginnings of pieces whose calls broke off. Only this holder is asked for the rest, so
	// that it is clear whose fault wrong bytes are. It is nil once the holder has sent such bytes.
	parts    map[int][]byte
	guessed  bool // nothing says that it has the shelf
	failures int
	failure  error
	refusals int       // busy answers since it last gave a piece
	retryAt  time.Time // it is not asked before then
}

func newHolder(c rpc.Contact) *holder {
	return &holder{contact: c, window: firstWindow, lacks: map[int]bool{}, parts: map[int][]byte{}}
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
	from    rpc.Contact               // the holder of the newest copy
	asked   time.Time                 // when the newest copy began to wait for its turn
	started atomic.Pointer[time.Time] // when it got that; nil until then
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
	rank     uint64 // of its pieces' turns
	wanted   int    // how many holders to use at once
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
	g.wanted, g.since, g.rank = s.usualHolders(), g.Now(), s.fetcher.Endpoint.Down.NextRank()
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
			if g.Since(g.progress) > g.lateAfter(hedgeAfter) && !g.heldUpByOwnLine() {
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

// heldUpByOwnLine reports whether pieces have been asked for, and the line has no room for more. Further holders would not help then.
func (g *shelfFetch) heldUpByOwnLine() bool {
	return slices.ContainsFunc(g.holders, func(h *holder) bool { return h.inFlight > 0 }) && g.fetcher.Endpoint.Down.Full(g.Now())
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
			began := g.Now()
			raw, err := h.askForManifest(g.ctx, g.fetcher.Endpoint, g.shelf.ID)
			if err == nil {
				g.fetcher.outages.notePace(h.contact, g.Now(), len(raw), g.Since(began))
			}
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
					return e.copies < maxCopies && !e.taken.Load() && g.isLate(e, late, h) && !h.lacks[e.piece]
				})
			}
			if i >= 0 {
				g.get(h, g.requests[i])
				moved = true
			}
		}
	}
}

// isLate reports whether a piece was begun before a time. One that waits for its turn is late only if it waits for its holder,
// or if the idle holder is fast and that one is not.
func (g *shelfFetch) isLate(e *pieceRequest, before time.Time, idle *holder) bool {
	if started := e.started.Load(); started != nil {
		return started.Before(before)
	}
	line := &g.fetcher.Endpoint.Down
	return e.asked.Before(before) && !line.Full(g.Now()) || line.Outruns(idle.contact, e.from)
}

func (g *shelfFetch) get(h *holder, e *pieceRequest) {
	manifest, alone, before := g.manifest, h.window == firstWindow, h.parts[e.piece]
	_, length := manifest.Span(e.piece)
	transfer := rpc.Transfer{Peer: h.contact, Bytes: length - len(before), Rank: g.rank, Spare: e.copies > 0}
	h.inFlight, e.copies, e.from, e.asked = h.inFlight+1, e.copies+1, h.contact, g.Now()
	e.started.Store(nil)
	delete(h.parts, e.piece)
	g.start(h, func() func() {
		var p rpc.Piece
		var took time.Duration
		err := g.fetcher.Endpoint.Down.Carry(e.ctx, transfer, func() (err error) {
			began := g.Now()
			e.started.Store(&began)
			p, err = g.receive(e.ctx, h, e.piece, length, before)
			took = g.Since(began)
			return err
		})
		defer p.Release()
		var part []byte
		if err != nil && e.ctx.Err() == nil {
			part = slices.Clone(p.Data)
		}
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
				g.failure = sinkErr
				g.progressed(h)
				g.delivered(h, took, alone)
			case e.taken.Load():
				h.window = firstWindow
			case errors.Is(err, store.ErrDamaged):
				h.lacks[e.piece], h.failure = true, err
			case errors.Is(err, errWrongBytes):
				h.parts = nil
				g.failed(h, err)
			default:
				if h.parts != nil {
					if h.parts[e.piece] = part; len(part) >= len(before)+rpc.LeastProgress {
						g.progressed(h)
					}
				}
				g.failed(h, err)
			}
		}
	})
}

// receive asks a holder for the rest of a piece. If the call fails, the piece has the bytes that have come so far.
func (g *shelfFetch) receive(ctx context.Context, from *holder, piece, length int, before []byte) (rpc.Piece, error) {
	ref := rpc.PieceRef{Shelf: g.shelf.ID, Index: piece, From: len(before)}
	return rpc.ReadPiece(ref, func(buf []byte) ([]byte, error) {
		have, began := copy(buf, before), g.Now()
		err := from.askForPiece(ctx, g.fetcher.Endpoint, ref, func(f rpc.PieceStream) error {
			if f.Length != length-ref.From {
				return errWrongBytes
			}
			timed := &timedReader{Reader: f.Bytes, env: g.Env}
			n, err := io.ReadFull(timed, buf[ref.From:length])
			if !timed.last.IsZero() {
				g.fetcher.outages.notePace(from.contact, timed.last, n, timed.last.Sub(began))
			}
			have = max(have, ref.From+n)
			return err
		})
		return buf[:have], err
	})
}

// timedReader notes when bytes last came, so that the wait for a holder that has gone is not taken for its pace.
type timedReader struct {
	io.Reader
	env  task.Env
	last time.Time
}

func (r *timedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err == nil || err == io.EOF { // what comes with a failure may have arrived long before
		r.last = r.env.Now()
	}
	return n, err
}

// progressed notes that a holder has given a piece, or a part of one.
func (g *shelfFetch) progressed(h *holder) {
	h.failures, h.refusals, g.refusals = 0, 0, 0
	g.progress, g.since, g.received = g.Now(), g.Now(), g.received+1
	g.fetcher.outages.note(h.contact, g.Now(), true)
}

// delivered adjusts how much a holder is asked for at once.
func (g *shelfFetch) delivered(h *holder, took time.Duration, alone bool) {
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
	if !pace.CompareAndSwap(0, int64(took)) {
		pace.Add((int64(took) - pace.Load()) / 8)
	}
}
