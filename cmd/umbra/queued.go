package main

import (
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// queuedWrites is the length of the queue, which holds hours of an origin's log or events.
	queuedWrites = 1 << 14
	// writeWait is how long a write waits for an output that has kept up so far.
	writeWait = 100 * time.Millisecond
	// drainWait is how long an exit waits for what is queued.
	drainWait = 5 * time.Second
)

// queuedWriter keeps the origin running while its output blocks, as when that
// is a file on a disk that hangs. Writes keep their order, and never fail.
type queuedWriter struct {
	queue chan queuedWrite
	lossy bool // a full queue drops writes, and does not make them wait

	mu   sync.Mutex
	last chan struct{} // closed when the newest write is done
}

type queuedWrite struct {
	data []byte
	done chan struct{}
}

func newQueuedWriter(out io.Writer, lossy bool) *queuedWriter {
	w := &queuedWriter{queue: make(chan queuedWrite, queuedWrites), lossy: lossy, last: make(chan struct{})}
	close(w.last)
	go func() {
		for write := range w.queue {
			out.Write(write.data)
			close(write.done)
		}
	}()
	return w
}

func (w *queuedWriter) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lossy && len(w.queue) == queuedWrites {
		return len(p), nil
	}
	before := w.last
	w.last = make(chan struct{})
	select {
	case <-before:
		defer awaitWrite(w.last, writeWait)
	default:
	}
	w.queue <- queuedWrite{slices.Clone(p), w.last}
	return len(p), nil
}

// drain waits for what is queued, but not for ever.
func (w *queuedWriter) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	awaitWrite(w.last, drainWait)
}

func awaitWrite(done <-chan struct{}, limit time.Duration) {
	select {
	case <-done:
	case <-time.After(limit):
	}
}
