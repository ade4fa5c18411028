package rpc

import (
	"context"
	"errors"
	"time"

	"umbra/internal/base/task"
)

const (
	// MaxReferrals is the most other holders that a busy answer names.
	MaxReferrals = 6
	// referAfter is how long a call waits for a slot if other keepers could answer it.
	referAfter = time.Second
	// A caller that is told "busy" waits about firstBackoff, and twice as long
	// each further time, up to maxBackoff.
	firstBackoff, maxBackoff = 500 * time.Millisecond, 8 * time.Second
	// maxRetryAfter is the longest wait that a peer can ask for.
	maxRetryAfter = 30 * time.Second
)

// Busy is ErrBusy with advice. A connection that is refused carries none.
type Busy struct {
	_ struct{} `cbor:",toarray"`
	// RetryAfter is about how long the calls that are now waiting will take.
	RetryAfter time.Duration
	// Others are keepers that may have what was asked for.
	Others []Contact
}

func (*Busy) Error() string { return ErrBusy.Error() }
func (*Busy) Unwrap() error { return ErrBusy }

// AdviceIn returns the advice that came with an error, which may be none.
func AdviceIn(err error) Busy {
	if busy, ok := errors.AsType[*Busy](err); ok {
		return Busy{RetryAfter: min(busy.RetryAfter, maxRetryAfter), Others: busy.Others[:min(len(busy.Others), MaxReferrals)]}
	}
	return Busy{}
}

// Backoff is how long to wait after a busy answer that follows so many others.
// It is random, so that callers who were refused together do not return together.
func Backoff(env task.Env, busy error, earlier int) time.Duration {
	wait := max(min(firstBackoff<<min(earlier, 8), maxBackoff), AdviceIn(busy).RetryAfter)
	return time.Duration(float64(wait) * (0.5 + env.Rand().Float64()))
}

// WhileBusy repeats try for as long as it fails with ErrBusy and ctx lasts.
func WhileBusy(ctx context.Context, try func() error) error {
	for earlier := 0; ; earlier++ {
		err := try()
		if !errors.Is(err, ErrBusy) {
			return err
		}
		if !task.Sleep(ctx, Backoff(task.Of(ctx), err, earlier)) {
			return ctx.Err()
		}
	}
}

// WhileBusyUpTo is WhileBusy for a caller that can do without the peer, which
// may say "busy" for ever. After timeout it returns the last try's error.
func WhileBusyUpTo(ctx context.Context, timeout time.Duration, try func() error) (err error) {
	waiting, cancel := task.WithTimeout(ctx, timeout)
	defer cancel()
	WhileBusy(waiting, func() error {
		err = try()
		return err
	})
	return err
}

// CallWhenFree is Call within WhileBusyUpTo.
func (m Method[Request, Reply]) CallWhenFree(ctx context.Context, e *Endpoint, to Contact, request Request, timeout time.Duration) (reply Reply, err error) {
	err = WhileBusyUpTo(ctx, timeout, func() (err error) {
		reply, err = m.Call(ctx, e, to, request)
		return err
	})
	return reply, err
}

// BusyAnswers counts the calls from this endpoint that have ended in ErrBusy.
func (e *Endpoint) BusyAnswers() int64 { return e.busyAnswers.Load() }
