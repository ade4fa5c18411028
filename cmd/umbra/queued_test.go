package main

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnOutputThatHangsCostsOneShortWaitAndKeepsItsOrder(t *testing.T) {
	const lineBytes, fit = 1 << 16, queuedBytes >> 16
	line := func(i int) string { return fmt.Sprintf("%08d%s\n", i, strings.Repeat(" ", lineBytes-9)) }
	synctest.Test(t, func(t *testing.T) {
		reader, out := io.Pipe()
		w, began := newQueuedWriter(out, "%d left out\n"), time.Now()
		for i := range 2 * fit {
			io.WriteString(w, line(i))
		}
		if waited := time.Since(began); waited != writeWait {
			t.Errorf("the writes waited %v", waited)
		}
		lines := bufio.NewReader(reader)
		for i := range fit + 1 {
			if got, _ := lines.ReadString('\n'); got != line(i) {
				t.Fatalf("write %d is %.20q", i, got)
			}
		}
		if got, _ := lines.ReadString('\n'); got != fmt.Sprint(fit-1, " left out\n") {
			t.Errorf("after the queue came %.20q", got)
		}
		if w.drain(); time.Since(began) != writeWait {
			t.Error("more was queued than the limit")
		}
	})
}
