package main

import (
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
)

const (
	// queuedBytes may wait for an output, which is a day and a half of an origin's events, or those of 100,000 files.
	queuedBytes = 64 << 20
	// writeWait is how long a write waits for an output that has kept up so far.
	writeWait = 100 * time.Millisecond
	// drainWait is how long an exit waits for what is queued.
	drainWait = 2 * time.Second
)

// queueOutput keeps a long-running command at work whatever becomes of its output. runCommand drains the queues.
func queueOutput(cmd *cobra.Command, json bool) {
	notice := "umbra: %d lines were left out here, because nothing read them\n"
	cmd.Root().SetErr(newQueuedWriter(cmd.ErrOrStderr(), notice))
	if json {
		notice = `{"event":"dropped","events":%d}` + "\n"
	}
	cmd.Root().SetOut(newQueuedWriter(cmd.OutOrStdout(), notice))
	slog.SetDefault(slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
}

// drain waits for what those of the outputs that have a queue have yet to write, but not for ever.
func drain(outputs ...io.Writer) {
	var all sync.WaitGroup
	for _, out := range outputs {
		if w, ok := out.(*queuedWriter); ok {
			all.Go(w.drain)
		}
	}
	all.Wait()
}

// queuedWriter stands before an output that may block: a paused terminal, a pipe that nobody reads, or
// a file on a disk that hangs. Writes keep their order, and never fail. Those that the queue has no room
// for are left out, and a notice takes their place.
type queuedWriter struct {
	out    io.Writer
	notice string // a format for the number of writes that were left out

	mu    sync.Mutex
	queue []queuedWrite
	bytes int
	idle  chan struct{} // closed when the queue is empty, and nil from then on
}

type queuedWrite struct {
	data    []byte
	dropped int // writes that came after this one
}

func newQueuedWriter(out io.Writer, notice string) *queuedWriter {
	return &queuedWriter{out: out, notice: notice}
}

func (w *queuedWriter) Write(p []byte) (int, error) {
	w.mu.Lock()
	if len(w.queue) > 0 && w.bytes+len(p) > queuedBytes {
		w.queue[len(w.queue)-1].dropped++
	} else {
		w.queue, w.bytes = append(w.queue, queuedWrite{data: slices.Clone(p)}), w.bytes+len(p)
	}
	if w.idle == nil {
		w.idle = make(chan struct{})
		defer closedWithin(w.idle, writeWait)
		go w.flush()
	}
	w.mu.Unlock()
	return len(p), nil
}

func (w *queuedWriter) flush() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.queue) > 0 {
		next := w.queue[0]
		w.queue[0], w.queue, w.bytes = queuedWrite{}, w.queue[1:], w.bytes-len(next.data)
		w.mu.Unlock()
		if w.out.Write(next.data); next.dropped > 0 {
			fmt.Fprintf(w.out, w.notice, next.dropped)
		}
		w.mu.Lock()
	}
	close(w.idle)
	w.idle = nil
}

func (w *queuedWriter) drain() {
	w.mu.Lock()
	idle := w.idle
	w.mu.Unlock()
	if idle != nil {
		closedWithin(idle, drainWait)
	}
}

func closedWithin(done <-chan struct{}, limit time.Duration) {
	select {
	case <-done:
	case <-time.After(limit):
	}
}
