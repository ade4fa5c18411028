package task

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"umbra/internal/base/unit"

	"umbra/internal/base/wait"
)

// Sleep reports whether d passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	s := Of(ctx).Scheduler
	if s == nil {
		return wait.For(ctx, d)
	}
	return !s.Await(s.Now().Add(max(d, 1)), func() bool { return ctx.Err() != nil })
}

// Done waits for ctx to end.
func Done(ctx context.Context) { Recv[struct{}](ctx, nil) }

// Send reports whether ch took v before ctx ended. ch must have a buffer, since
// under a Scheduler nobody stands ready to receive.
func Send[T any](ctx context.Context, ch chan<- T, v T) bool {
	if cap(ch) == 0 {
		panic("task.Send on a channel with no buffer")
	}
	if s := Of(ctx).Scheduler; s != nil {
		return awaitSend(ctx, s, ch, v)
	}
	select {
	case ch <- v:
		return true
	case <-ctx.Done():
		return false
	}
}

func awaitSend[T any](ctx context.Context, s Scheduler, ch chan<- T, v T) (sent bool) {
	s.Await(time.Time{}, func() bool {
		select {
		case ch <- v:
			sent = true
		default:
		}
		return sent || ctx.Err() != nil
	})
	return sent
}

// Recv reports whether ch gave a value, or was closed, before ctx ended.
func Recv[T any](ctx context.Context, ch <-chan T) (T, bool) { return RecvBy(ctx, ch, time.Time{}) }

// Take is a plain receive: it waits whether or not ctx ends.
func Take[T any](ctx context.Context, ch <-chan T) T {
	v, _ := Recv(context.WithoutCancel(ctx), ch)
	return v
}

// RecvBy is Recv that also gives up at a deadline, if that is not zero.
func RecvBy[T any](ctx context.Context, ch <-chan T, deadline time.Time) (v T, ok bool) {
	if s := Of(ctx).Scheduler; s != nil {
		return awaitRecv(ctx, s, ch, deadline)
	}
	var late <-chan time.Time
	if !deadline.IsZero() {
		late = time.After(time.Until(deadline))
	}
	select {
	case v = <-ch:
		return v, true
	case <-late:
	case <-ctx.Done():
	}
	return v, false
}

func awaitRecv[T any](ctx context.Context, s Scheduler, ch <-chan T, deadline time.Time) (v T, ok bool) {
	s.Await(deadline, func() bool {
		select {
		case v = <-ch:
			ok = true
		default:
		}
		return ok || ctx.Err() != nil
	})
	return v, ok
}

// Lock is for a mutex that its holder keeps while it waits.
func Lock(ctx context.Context, mu *sync.Mutex) {
	if s := Of(ctx).Scheduler; s != nil {
		s.Await(time.Time{}, mu.TryLock)
	} else {
		mu.Lock()
	}
}

// Acquire is sem.Acquire. Under a Scheduler a small request may pass a large one.
func Acquire(ctx context.Context, sem *semaphore.Weighted, n int64) error {
	s := Of(ctx).Scheduler
	if s == nil {
		return sem.Acquire(ctx, n)
	}
	return awaitAcquire(ctx, s, sem, n)
}

func awaitAcquire(ctx context.Context, s Scheduler, sem *semaphore.Weighted, n int64) (err error) {
	s.Await(time.Time{}, func() bool {
		err = ctx.Err()
		return err != nil || sem.TryAcquire(n)
	})
	return err
}

var errTooSlow = errors.New("the rate allows too little before the deadline")

// Pace waits until the limiter allows n units. It fails at once if ctx would end before then.
func Pace(ctx context.Context, limiter *unit.Limiter, n int) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	now, maxWait := Now(ctx), time.Duration(math.MaxInt64)
	if deadline, ok := ctx.Deadline(); ok {
		maxWait = deadline.Sub(now)
	}
	wait, ok := limiter.Reserve(now, n, maxWait)
	if !ok {
		return errTooSlow
	}
	if wait > 0 && !Sleep(ctx, wait) {
		limiter.Refund(n)
	}
	return ctx.Err()
}
