package ingest

import (
	"io"
	"sync"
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

	mu      sync.Mutex
	holding bool
	held    []byte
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
	return err
}

// hold is called before a read, and done after it. The replies go out if the read takes replyPatience.
func (r *heldReplies) hold() (done func() bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holding = true
	return time.AfterFunc(replyPatience, r.release).Stop
}

// release sends the replies, and lets later ones pass. A failure is left for reading to find.
func (r *heldReplies) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holding = false
	r.flush()
}
