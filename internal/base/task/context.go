package task

import (
	"context"
	"time"
)

// WithTimeout is context.WithTimeout.
func WithTimeout(parent context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	s := Of(parent).Scheduler
	if s == nil {
		return context.WithTimeout(parent, d)
	}
	ctx, cancel := context.WithCancelCause(parent)
	deadline := s.Now().Add(d)
	s.Go(func() {
		if !s.Await(deadline, func() bool { return ctx.Err() != nil }) {
			cancel(context.DeadlineExceeded)
		}
	})
	if sooner, ok := parent.Deadline(); ok && sooner.Before(deadline) {
		return timed{ctx, sooner}, func() { cancel(nil) }
	}
	return timed{ctx, deadline}, func() { cancel(nil) }
}

// timed is a context whose deadline a Scheduler keeps.
type timed struct {
	context.Context
	deadline time.Time
}

func (t timed) Deadline() (time.Time, bool) { return t.deadline, true }

func (t timed) Err() error {
	err := t.Context.Err()
	if err != nil && context.Cause(t.Context) == context.DeadlineExceeded {
		return context.DeadlineExceeded
	}
	return err
}

// AfterFunc is context.AfterFunc.
func AfterFunc(ctx context.Context, f func()) (stop func() bool) {
	s := Of(ctx).Scheduler
	if s == nil {
		return context.AfterFunc(ctx, f)
	}
	return when(s, time.Time{}, func() bool { return ctx.Err() != nil }, f)
}

// After is time.AfterFunc.
func (e Env) After(d time.Duration, f func()) (stop func() bool) {
	if e.Scheduler == nil {
		return time.AfterFunc(d, f).Stop
	}
	return when(e.Scheduler, e.Now().Add(d), func() bool { return false }, f)
}

func when(s Scheduler, deadline time.Time, ready func() bool, f func()) (stop func() bool) {
	pending := true
	stop = func() (was bool) {
		was, pending = pending, false
		return was
	}
	s.Go(func() {
		if s.Await(deadline, func() bool { return !pending || ready() }); stop() {
			f()
		}
	})
	return stop
}
