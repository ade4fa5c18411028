package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// A list is current if it has all that had been archived when its reader asked. This file gets the origin's word
// for that where a search does not bring it: from one of two origins, and for a view that is used again.

// recheckPause spares the origin. Requests that arrive meanwhile share the next call.
const recheckPause = 50 * time.Millisecond

// ConfirmPatience is how long the next search lets one of two origins look for what the other has archived.
// It is long only after OriginMayConfirm.
func (r *Remote) ConfirmPatience() time.Duration {
	if r.needsCurrent.Swap(false) {
		return rpc.MaxConfirmPatience
	}
	return originTimeout
}

// HeardOrigins reports whether a search has read an origin to its end since OriginMayConfirm.
// One that confirms no list must also have said that it is not rpc.ConfirmReply.Uninformed.
func (r *Remote) HeardOrigins() bool { return r.heardOrigins.Load() }

// readOrigin reads the origin to its end, and has it confirm the list if it can.
func (s *search) readOrigin(ctx context.Context, origin rpc.Contact) {
	err := s.readAll(ctx, origin)
	if err != nil {
		return
	}
	s.lastOrigin.Store(&origin)
	if s.current != nil {
		s.heardOrigins.Store(true)
		return
	}
	if !s.needsCurrent.Load() && !slices.ContainsFunc(s.checkpoints.All(), func(c catalogue.Checkpoint) bool { return c.Paired }) {
		return // a single origin has said in its pages whether they are current
	}
	reply, err := rpc.Confirm.Call(ctx, s.Endpoint, origin, s.ConfirmPatience())
	s.heardOrigins.Store(err == nil && !reply.Uninformed)
	if err != nil || !reply.Current {
		return
	}
	s.current = catalogue.Heads{}.Furthest(reply.Heads)
	if s.current.Ahead(s.reached) && s.readAll(ctx, origin) != nil { // the list is then not current
		s.heardOrigins.Store(false)
	}
}

// recheck is what the origin has said of a view since it was made.
type recheck struct {
	mu       sync.Mutex
	asked    time.Time       // when the last call that confirmed it began
	heads    catalogue.Heads // beyond the view's own, as far as there are only chunks
	outdated bool
}

// StillCurrent reports whether a view that was current has all that had been archived by a later time.
func (v *View) StillCurrent(ctx context.Context, at time.Time) bool {
	c := &v.recheck
	task.Lock(ctx, &c.mu)
	defer c.mu.Unlock()
	if v.Coverage.Closed || !v.Began.Before(at) || !c.asked.Before(at) {
		return true
	}
	if c.outdated || !task.Sleep(ctx, recheckPause-task.Since(ctx, c.asked)) {
		return false
	}
	asked := task.Now(ctx)
	heads, unchanged := v.remote.onlyChunksBeyond(ctx, v.heads.Furthest(c.heads))
	if unchanged {
		c.asked, c.heads = asked, heads
	}
	c.outdated = !unchanged
	return unchanged
}

// onlyChunksBeyond reports whether the origin confirms that no file or record follows some entries, and how far its logs go.
func (r *Remote) onlyChunksBeyond(ctx context.Context, from catalogue.Heads) (catalogue.Heads, bool) {
	origin := r.lastOrigin.Load()
	if origin == nil {
		return nil, false
	}
	ctx, cancel := task.WithTimeout(ctx, 2*originTimeout)
	defer cancel()
	reply, err := rpc.Confirm.Call(ctx, r.Endpoint, *origin, originTimeout)
	if err != nil || !reply.Current || !reply.Heads.Ahead(from) {
		return from, err == nil && reply.Current
	}
	page, err := rpc.Search.Call(ctx, r.Endpoint, *origin, rpc.SearchRequest{From: from, Filter: filesAndRecords, Known: r.Memory().checkpoints.Serials(), Brief: true})
	return page.Reached, err == nil && len(page.Entries) == 0 && !reply.Heads.Ahead(page.Reached)
}
