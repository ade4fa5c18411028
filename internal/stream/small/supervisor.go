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
	// ErrLate is the failure of an ffmpeg that hangs, or lacks processor time.
	ErrLate = errors.New("ffmpeg is too slow")
	// ErrNoKeyframe is why a chunk cannot be decoded.
	ErrNoKeyframe = errors.New("the full picture has had no recent keyframe to start from")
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
		done <- outcome{err: ErrNoKeyframe}
	case v.failure == nil:
		v.running.Go(func() { done <- v.run(ctx, s, v.patience) })
	default:
		done <- outcome{err: v.failure}
		v.retryIfDue(ctx, s)
	}
	return done
}

// rehearse tries ffmpeg now and then on a chunk that nobody needs.
func (v *supervisor) rehearse(ctx context.Context, s second) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if s.pictures != nil {
		v.retryIfDue(ctx, s)
	}
}

// retryIfDue allows half the usual time after a failure, so that an ffmpeg which only just keeps up is not used and dropped in turn.
// The caller holds the lock.
func (v *supervisor) retryIfDue(ctx context.Context, s second) {
	if time.Now().Before(v.retryAt) {
		return
	}
	v.retryAt = time.Now().Add(retryEvery)
	limit := v.patience
	if v.failure != nil {
		limit /= 2
	}
	v.running.Go(func() {
		tried := v.run(ctx, s, limit)
		if tried.err == nil {
			v.setFailure(nil)
		}
	})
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
		o.err = ErrLate
	}
	if o.err != nil {
		v.setFailure(o.err)
	}
	return o
}

func (v *supervisor) lastFailure() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.failure
}

func (v *supervisor) setFailure(err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.failure, v.retryAt = err, time.Now().Add(retryEvery)
}
