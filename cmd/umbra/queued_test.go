package main

import (
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnOutputThatHangsCostsOneShortWaitAndKeepsItsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, out := io.Pipe()
		w, began := newQueuedWriter(out, true), time.Now()
		defer close(w.queue)
		for i := range 2 * queuedWrites {
			fmt.Fprintf(w, "%08d", i)
		}
		if waited := time.Since(began); waited != writeWait {
			t.Errorf("the writes waited %v", waited)
		}
		line := make([]byte, 8)
		for i := range queuedWrites + 1 {
			if io.ReadFull(reader, line); string(line) != fmt.Sprintf("%08d", i) {
				t.Fatalf("write %d is %q", i, line)
			}
		}
		if w.drain(); time.Since(began) != writeWait {
			t.Error("more was queued than the limit")
		}
	})
}
