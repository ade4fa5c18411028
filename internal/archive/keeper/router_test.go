package keeper

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

func TestTheRouterIsTriedWithWhicheverCallerAnswers(t *testing.T) {
	type caller func(ctx context.Context, answered func()) (bool, error)
	dead := func(ctx context.Context, _ func()) (bool, error) {
		task.Sleep(ctx, 10*time.Second)
		return false, rpc.ErrUnreachable
	}
	dies := func(ctx context.Context, answered func()) (bool, error) {
		answered()
		return dead(ctx, nil)
	}
	findsAFilter := func(ctx context.Context, answered func()) (bool, error) {
		answered()
		task.Sleep(ctx, 5*time.Second)
		return true, ctx.Err()
	}
	cannotCall := func(context.Context, func()) (bool, error) { return false, errCannotCall }
	for name, c := range map[string]struct {
		callers []caller
		tries   int
		within  time.Duration
		err     error
	}{
		"the first answers":      {[]caller{findsAFilter, findsAFilter, findsAFilter}, 1, 5 * time.Second, nil},
		"only the last is alive": {[]caller{dead, dead, dead, findsAFilter}, 4, 8 * time.Second, nil},
		"one dies at work":       {[]caller{dies, findsAFilter}, 2, 16 * time.Second, nil},
		"all are dead":           {[]caller{dead, dead, dead}, 3, 12 * time.Second, rpc.ErrUnreachable},
		"one is of no use":       {[]caller{dead, cannotCall}, 2, 10 * time.Second, errCannotCall},
	} {
		synctest.Test(t, func(t *testing.T) {
			contacts := make([]rpc.Contact, len(c.callers))
			for i := range contacts {
				contacts[i].Key[0] = byte(i)
			}
			began, tries := time.Now(), make(chan bool, len(contacts))
			filters, err := firstVerdict(t.Context(), time.Second, contacts, func(ctx context.Context, with rpc.Contact, answered func()) (bool, error) {
				tries <- true
				return c.callers[with.Key[0]](ctx, answered)
			})
			if took := time.Since(began); !errors.Is(err, c.err) || filters != (c.err == nil) || len(tries) != c.tries || took > c.within {
				t.Errorf("%s: filters is %v, with error %v, after %d tries and %v", name, filters, err, len(tries), took)
			}
		})
	}
}
