package task

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// Group is a sync.WaitGroup or an errgroup.Group.
type Group struct {
	scheduler Scheduler
	real      *errgroup.Group

	// Under a Scheduler:
	running, limit int
	err            error
	cancel         context.CancelCauseFunc // may be nil
}

// NewGroup returns a group whose tasks run where ctx says. Its end does not end them.
func NewGroup(ctx context.Context) *Group {
	if s := Of(ctx).Scheduler; s != nil {
		return &Group{scheduler: s}
	}
	return &Group{real: new(errgroup.Group)}
}

// WithGroup is errgroup.WithContext: the first failure, or Wait, ends the context.
func WithGroup(parent context.Context) (g *Group, ctx context.Context) {
	if g = (&Group{scheduler: Of(parent).Scheduler}); g.scheduler != nil {
		ctx, g.cancel = context.WithCancelCause(parent)
	} else {
		g.real, ctx = errgroup.WithContext(parent)
	}
	return g, ctx
}

// SetLimit has Go and Try wait while so many tasks run.
func (g *Group) SetLimit(n int) {
	if g.limit = n; g.real != nil {
		g.real.SetLimit(n)
	}
}

// Go starts a task that cannot fail.
func (g *Group) Go(f func()) { g.Try(func() error { f(); return nil }) }

// Try starts a task that can.
func (g *Group) Try(f func() error) {
	if g.real != nil {
		g.real.Go(f)
		return
	}
	g.scheduler.Await(time.Time{}, func() bool {
		free := g.limit == 0 || g.running < g.limit
		if free {
			g.running++
		}
		return free
	})
	g.scheduler.Go(func() {
		if err := f(); err != nil && g.err == nil {
			g.err = err
			g.end()
		}
		g.running--
	})
}

func (g *Group) end() {
	if g.cancel != nil {
		g.cancel(g.err)
	}
}

// Wait returns the first failure, once every task has ended.
func (g *Group) Wait() error {
	if g.real != nil {
		return g.real.Wait()
	}
	g.scheduler.Await(time.Time{}, func() bool { return g.running == 0 })
	g.end()
	return g.err
}
