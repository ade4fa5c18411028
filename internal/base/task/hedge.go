package task

import (
	"context"
	"time"
)

// Hedge calls try for each item in order until a call reports success. The next call starts when one
// fails, or after delay, so the calls may overlap. Those still running at the first success are cancelled.
func Hedge[T any](ctx context.Context, delay time.Duration, items []T, try func(context.Context, T) bool) {
	calls := NewGroup(ctx)
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan bool, len(items))
	for running := 0; ctx.Err() == nil && running+len(items) > 0; {
		var next time.Time
		if len(items) > 0 {
			item := items[0]
			items, running, next = items[1:], running+1, Now(ctx).Add(delay)
			calls.Go(func() { results <- try(ctx, item) })
		}
		if succeeded, ended := RecvBy(ctx, results, next); succeeded {
			return
		} else if ended {
			running--
		}
	}
}
