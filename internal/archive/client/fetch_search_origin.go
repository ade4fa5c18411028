package client

import (
	"context"
	"errors"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

const (
	// originTimeout is how long a dead origin may delay a client's first search.
	originTimeout = 1200 * time.Millisecond
	// Later searches do not wait for it. They look for it in the background, at most once in originRetry.
	originRetry = 20 * time.Second
)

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
		gone, due := !r.originGone.IsZero(), task.Since(ctx, r.originGone) > originRetry
		if gone && due {
			r.originGone = task.Now(ctx)
		}
		r.mu.Unlock()
		if !gone {
			p.origin, p.up = r.lookForOrigin(ctx)
		} else if due {
			task.Go(ctx, func() { r.lookForOrigin(context.WithoutCancel(ctx)) })
		}
	})
	return p
}

// lookForOrigin is findOrigin within originTimeout, and remembers whether the origin was silent.
func (r *Remote) lookForOrigin(ctx context.Context) (rpc.Contact, bool) {
	ctx, cancel := task.WithTimeout(ctx, originTimeout)
	defer cancel()
	origin, up := r.findOrigin(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if up {
		r.originGone = time.Time{}
	} else if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		r.originGone = task.Now(ctx)
	}
	return origin, up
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
