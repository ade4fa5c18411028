package ingest

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// repliesHeldFor is how long after a source was last held back it may still have bytes that it has not sent.
	repliesHeldFor = 5 * time.Second
	// An encoder that sends nothing for replyPatience may be waiting for a reply.
	replyPatience = time.Second
	maxReplyBytes = 64 << 10
)

// heldReplies keeps back what the origin writes to an encoder that it holds back. That encoder may have exited with the end of its file
// in its socket's buffer, and its system discards that as soon as a byte arrives.
type heldReplies struct {
	to io.Writer
	// pauses, if set, is readAhead.pauses. An encoder that is not being read is not silent.
	pauses *atomic.Int64

	mu      sync.Mutex
	holding bool
	held    []byte
	reset   error // of a write that found the connection reset before its end
}

func (r *heldReplies) Write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held = append(r.held, p...); r.holding && len(r.held) < maxReplyBytes {
		return len(p), nil
	}
	return len(p), r.flush()
}

func (r *heldReplies) flush() (err error) {
	if len(r.held) > 0 {
		_, err = r.to.Write(r.held)
		r.held = r.held[:0]
	}
	if errors.Is(err, syscall.ECONNRESET) {
		r.reset = err
	}
	return err
}

// hold is called before a read, and done after it. The replies go out if the read takes replyPatience.
func (r *heldReplies) hold() (done func() bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holding = true
	var timer *time.Timer
	before := r.pauseCount()
	timer = time.AfterFunc(replyPatience, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if now := r.pauseCount(); now != before {
			before = now
			timer.Reset(replyPatience)
			return
		}
		r.holding = false
		r.flush()
	})
	return timer.Stop
}

func (r *heldReplies) pauseCount() int64 {
	if r.pauses == nil {
		return 0
	}
	return r.pauses.Load()
}

// cause returns why a read has failed. The system reports a reset only once, so after a write has met it, reading finds a clean end.
func (r *heldReplies) cause(err error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.reset != nil && isHangUp(err) {
		return r.reset
	}
	return err
}

// release sends the replies, and lets later ones pass. A failure is left for reading to find.
func (r *heldReplies) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holding = false
	r.flush()
}
