package client

import (
	"errors"
	"slices"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

const (
	// Holders count as overloaded for crowdedFor after a busy answer. During that time a piece is late
	// only after crowdedLate, because asking a second holder for it would take a slot from another client.
	crowdedFor, crowdedLate = 15 * time.Second, 8 * time.Second
	// crowdedHolders is the fewest holders that a client tries at once.
	crowdedHolders = 2
	// A waiting client asks who holds the shelf about every locateEvery.
	locateEvery = 8 * time.Second
	// busyTimeout is how long one try waits for busy holders. The next also looks for halves.
	busyTimeout = time.Minute
)

// busyState is the part of a shelfFetch that deals with busy holders.
type busyState struct {
	since       time.Time // the start, or the last piece
	lastBusy    time.Time
	refusals    int       // busy answers since the last piece
	pausedUntil time.Time // no further holder is tried before then
	locateAt    time.Time // zero if no answer has been busy since the last look-up
	locating    bool
}

// failed handles a call's error. A busy answer is not a failure: that holder is backed off and moved to
// the end of the list, and the keepers that it recommended are put at the front.
func (g *shelfFetch) failed(h *holder, err error) {
	if g.fetcher.outages.note(h.contact, g.Now(), false); !errors.Is(err, rpc.ErrBusy) {
		h.fail(err)
		return
	}
	now := g.Now()
	h.ready, h.window, h.failure, h.retryAt = false, firstWindow, err, now.Add(rpc.Backoff(g.Env, err, h.refusals))
	// A client that gets only busy answers slows down. Otherwise the handshakes of many such clients would
	// fill the keepers' connections.
	g.pausedUntil = now.Add(rpc.Backoff(g.Env, nil, g.refusals/4) / 4)
	h.refusals, g.refusals, g.lastBusy = h.refusals+1, g.refusals+1, now
	g.wanted = max(min(g.wanted, maxActive)-1, crowdedHolders)
	if g.locateAt.IsZero() {
		g.locateLater()
	}
	referred := g.unknown(rpc.AdviceIn(err).Others)
	others := slices.DeleteFunc(g.holders, func(other *holder) bool { return other == h })
	g.holders = slices.Concat(referred, others, []*holder{h})
}

// queued reports whether a holder that has not failed is still to be asked, as a busy one is.
func (s *Source) queued() bool {
	return slices.ContainsFunc(s.holders, func(h *holder) bool { return !h.givenUp() && !h.ready })
}

// stalled reports whether holders have said only "busy" for busyTimeout.
func (g *shelfFetch) stalled() bool {
	return g.refusals > 0 && g.Since(g.since) > busyTimeout && !slices.ContainsFunc(g.holders, func(h *holder) bool { return h.inFlight > 0 })
}

// lateAfter lengthens the wait for a piece while holders are crowded, or this peer is short of upload.
func (g *shelfFetch) lateAfter(usual time.Duration) time.Duration {
	if g.Since(g.lastBusy) < crowdedFor {
		return max(2*usual, crowdedLate)
	}
	if g.fetcher.Endpoint.Narrow() {
		return 2 * usual // a handshake alone takes it most of a second
	}
	return usual
}

func (g *shelfFetch) locateLater() {
	g.locateAt = g.Now().Add(time.Duration(float64(locateEvery) * (0.5 + g.Rand().Float64())))
}

// lookForMore asks the index for copies made since the wait began. It also retries holders that failed,
// since an overloaded one can seem to be offline.
func (g *shelfFetch) lookForMore() {
	if g.locating || g.locateAt.IsZero() || g.Now().Before(g.locateAt) {
		return
	}
	g.locating = true
	g.calls.Go(func() {
		locations := g.locate(g.ctx)
		task.Send(g.ctx, g.results, func() {
			g.locating, g.locateAt = false, time.Time{}
			added := g.unknown(locations.contacts(g.shelf))
			task.Shuffle(g.Env, added)
			g.holders = slices.Concat(added, g.holders)
			for _, h := range g.holders {
				h.resetFailures(true)
			}
		})
	})
}
