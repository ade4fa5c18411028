package small

import (
	"context"
	"errors"
	"sync"
	"time"

	"umbra/internal/stream/media"
)

const (
	// maxProcesses bounds the ffmpeg processes that run at once, so that the origin keeps the processor that it needs.
	maxProcesses = 3
	// retryEvery is how often an ffmpeg that has failed is tried again. Each change of method is a break for players, so it is not tried sooner.
	retryEvery = 10 * time.Second
)

var (
	errLate       = errors.New("ffmpeg is too slow")
	errNoKeyframe = errors.New("the full picture has had no keyframe to start from")
)

// outcome is what ffmpeg made of one chunk, or why it made nothing.
type outcome struct {
	content media.Content
	err     error
}

// supervisor decides which chunks wait for ffmpeg. After a failure none does, until it has done well in a retry that nobody waits for.
type supervisor struct {
	encode   func(context.Context, second) (media.Content, error)
	patience time.Duration
	turns    chan struct{} // holds one for each process
	running  sync.WaitGroup

	mu      sync.Mutex
	failure error // nil while ffmpeg works
	retryAt time.Time
}

func newSupervisor(encode func(context.Context, second) (media.Content, error), patience time.Duration) *supervisor {
	return &supervisor{encode: encode, patience: patience, turns: make(chan struct{}, maxProcesses)}
}

// start returns at once. The channel gives one outcome, within the patience.
func (v *supervisor) start(ctx context.Context, s second) <-chan outcome {
	v.mu.Lock()
	defer v.mu.Unlock()
	done := make(chan outcome, 1)
	switch {
	case s.pictures == nil:
		done <- outcome{err: errNoKeyframe}
	case v.failure == nil:
		v.running.Go(func() { done <- v.run(ctx, s, v.patience) })
	default:
		done <- outcome{err: v.failure}
		if !time.Now().Before(v.retryAt) {
			v.retryAt = time.Now().Add(retryEvery)
			v.running.Go(func() { v.retry(ctx, s) })
		}
	}
	return done
}

// retry allows half the usual time, so that an ffmpeg which only just keeps up is not used and dropped in turn.
func (v *supervisor) retry(ctx context.Context, s second) {
	tried := v.run(ctx, s, v.patience/2)
	if tried.err == nil {
		v.setFailure(nil)
	}
}

func (v *supervisor) run(ctx context.Context, s second, limit time.Duration) (o outcome) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	select {
	case v.turns <- struct{}{}:
		o.content, o.err = v.encode(ctx, s)
		<-v.turns
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		o.err = errLate
	}
	if o.err != nil {
		v.setFailure(o.err)
	}
	return o
}

func (v *supervisor) setFailure(err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.failure, v.retryAt = err, time.Now().Add(retryEvery)
}
