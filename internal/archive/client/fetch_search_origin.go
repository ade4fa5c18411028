package client

import (
	"context"
	"errors"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// originTimeout is how long a dead origin may delay a search, once a minute.
const originTimeout = 1200 * time.Millisecond

func (r *Remote) findOrigin(ctx context.Context) (rpc.Contact, bool) {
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

// originProbe finds out, beside a search, whether the origin answers promptly.
type originProbe struct {
	began  time.Time
	done   chan struct{} // closed once origin and up are set
	origin rpc.Contact
	up     bool
}

// probeOrigin starts a probe, which ends with ctx at the latest.
func (r *Remote) probeOrigin(ctx context.Context) *originProbe {
	p := &originProbe{began: task.Now(ctx), done: make(chan struct{})}
	task.Go(ctx, func() {
		defer close(p.done)
		r.mu.Lock()
		gone := task.Since(ctx, r.originGone) < time.Minute
		r.mu.Unlock()
		if gone {
			return
		}
		ctx, cancel := task.WithTimeout(ctx, originTimeout)
		defer cancel()
		if p.origin, p.up = r.findOrigin(ctx); errors.Is(ctx.Err(), context.DeadlineExceeded) {
			r.mu.Lock()
			r.originGone = task.Now(ctx)
			r.mu.Unlock()
		}
	})
	return p
}

func (p *originProbe) endsBy(ctx context.Context, deadline time.Time) bool {
	_, ended := task.RecvBy(ctx, p.done, deadline)
	return ended
}

// keepersSuffice reports whether a search for named files can end without waiting any longer for the
// origin. That is so if the origin is much slower than the keepers were, and all keepers then answer.
// Any newer version would be on three of them, unless they have long been cut off from its holders. In that
// case their checkpoints are old too, and so is the search's coverage. It is tried only where the keepers are few.
func (s *search) keepersSuffice(ctx context.Context, probe *originProbe) bool {
	wait := max(originTimeout/4, 3*task.Since(ctx, probe.began))
	if !s.settled(true) || s.settled(false) || len(s.keepers()) >= discoverSample || probe.endsBy(ctx, probe.began.Add(wait)) {
		return false
	}
	asking, cancel := task.WithTimeout(ctx, originTimeout-task.Since(ctx, probe.began))
	defer cancel()
	return s.queryAllKeepers(asking) && asking.Err() == nil && s.incompleteness() == nil && !probe.endsBy(ctx, task.Now(ctx).Add(time.Millisecond))
}
