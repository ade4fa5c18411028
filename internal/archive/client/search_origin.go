package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

const (
	// originTimeout is how long a dead origin may delay a client's first search.
	originTimeout = 1200 * time.Millisecond
	// Later searches do not wait for it. They look for it in the background, at most once in originRetry.
	originRetry = 20 * time.Second
)

// FindOrigin returns the first of the link's origins that answers.
func (r *Remote) FindOrigin(ctx context.Context) (rpc.Contact, bool) {
	origins := r.Network.Origins()
	up, err := race(ctx, r, origins, len(origins), 1, func(ctx context.Context, c rpc.Contact) (rpc.Contact, error) {
		_, err := rpc.Locate.Call(ctx, r.Endpoint, c, rpc.LocateRequest{})
		return c, err
	})
	if err != nil {
		return rpc.Contact{}, false
	}
	r.Network.FoundOrigin(up[0])
	return up[0], true
}

// SearchOrigin gives use the matching entries that the origin has, and asks no keeper. It reports false
// if the origin does not answer promptly, or if there is reason to think that it lacks entries.
func (r *Remote) SearchOrigin(ctx context.Context, filter catalogue.Filter, use func(catalogue.Signed, []catalogue.Item)) bool {
	s, err := r.newSearch(filter, use)
	if err != nil {
		return false
	}
	probe := r.probeOrigin(ctx)
	task.Take(ctx, probe.done)
	return probe.up && s.readAll(ctx, probe.origin) == nil && s.incompleteness() == nil
}

// originProbe finds out, beside a search, whether the origin answers promptly.
type originProbe struct {
	began  time.Time
	done   chan struct{} // closed once origin and up are set
	origin rpc.Contact
	up     bool
	// outwaited says that one search has done without the origin, so later ones need not wait for it either.
	outwaited atomic.Bool
}

// probeOrigin starts a probe, unless an earlier search's is still waiting.
func (r *Remote) probeOrigin(ctx context.Context) *originProbe {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := &originProbe{began: task.Now(ctx), done: make(chan struct{})}
	look := func() {
		defer close(p.done)
		p.origin, p.up = r.lookForOrigin(context.WithoutCancel(ctx))
	}
	switch {
	case r.probe != nil:
	case r.originGone.IsZero() || task.Since(ctx, r.originGone) > originRetry:
		r.probe = p
		task.Go(ctx, look)
	}
	if !r.originGone.IsZero() {
		gone := &originProbe{began: p.began, done: make(chan struct{})}
		close(gone.done)
		return gone
	}
	return r.probe
}

// lookForOrigin is FindOrigin within originTimeout, and remembers whether the origin was silent.
func (r *Remote) lookForOrigin(ctx context.Context) (rpc.Contact, bool) {
	ctx, cancel := task.WithTimeout(ctx, originTimeout)
	defer cancel()
	origin, up := r.FindOrigin(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.probe = nil; up {
		r.originGone = time.Time{}
	} else if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		r.originGone = task.Now(ctx)
	}
	return origin, up
}

// awaitOrigin gives the origin as long as any call would. It may be the only peer in reach that knows a newer
// version of a file that was asked for by name. Once it has been silent so long, it is not waited for again for originRetry.
func (r *Remote) awaitOrigin(ctx context.Context) (rpc.Contact, bool) {
	if since := r.originAwaited.Load(); since != nil && task.Since(ctx, *since) < originRetry {
		return rpc.Contact{}, false
	}
	origin, up := r.FindOrigin(ctx)
	if !up && ctx.Err() == nil {
		r.originAwaited.Store(new(task.Now(ctx)))
	}
	return origin, up
}

// OriginMayConfirm is for a caller that needs a current list, and has got another. Searches do not wait for an origin that is
// slow or was lately silent, but this does. If it reports true, the next search reads the origin.
func (r *Remote) OriginMayConfirm(ctx context.Context) bool {
	r.heardOrigins.Store(false)
	_, up := r.awaitOrigin(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if up {
		r.originGone = time.Time{}
		r.needsCurrent.Store(true)
	}
	return up
}

func (p *originProbe) endsBy(ctx context.Context, deadline time.Time) bool {
	_, ended := task.RecvBy(ctx, p.done, deadline)
	return ended
}

// keepersSuffice reports whether a search can end without waiting any longer for the origin. That is so if
// the origin is much slower than the keepers were, and all keepers then answer. Any newer entry would be on
// three of them, unless they have long been cut off from its holders. In that case their checkpoints are old too,
// and so is the search's coverage. It is tried once the origin has long been silent, and never for files asked for by name.
func (s *search) keepersSuffice(ctx context.Context, probe *originProbe) bool {
	few, calm := len(s.keepers()) < discoverSample, s.quiet && !s.unmatched()
	wait := max(originTimeout/4, 3*time.Duration(s.greeting.Load())) // the probe is only a greeting, however long the keepers searched
	if probe.outwaited.Load() {
		wait = 0
	}
	if !calm || s.settled(true) || s.settled(false) || s.Endpoint.Narrow() || probe.endsBy(ctx, s.began.Add(wait)) {
		return false
	}
	asking, cancel := task.WithTimeout(ctx, originTimeout-task.Since(ctx, probe.began))
	defer cancel()
	answered := few && s.queryAllKeepers(asking) || !few && !s.queryLinkKeepers(asking)
	if !answered || asking.Err() != nil || s.incompleteness() != nil || probe.endsBy(ctx, task.Now(ctx).Add(time.Millisecond)) {
		return false
	}
	probe.outwaited.Store(true)
	return true
}
