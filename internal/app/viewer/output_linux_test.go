package viewer

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"umbra/internal/app/datadir"
	"umbra/internal/base/health"
	"umbra/internal/play"
	"umbra/internal/stream/chunk"
)

// The mark's file is a pipe with no reader here, so opening it never returns.
func TestADiskThatHangsDoesNotBlockTheOutputQueue(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, err := datadir.Open(t.TempDir())
	must(err)
	defer dir.Close()
	mark, err := dir.Mark("mark", new(played))
	must(err)
	pipe := filepath.Join(dir.Path, "mark")
	must(syscall.Mkfifo(pipe, 0o600))

	const chunks = 4 * outputQueue
	hub, kept := play.New(), make(chan uint64, chunks)
	defer hub.Close()
	o := startOutput(mark, hub, func(c *chunk.Chunk) { kept <- c.Seq }, health.NewSet(slog.New(slog.DiscardHandler)))
	go func() {
		for seq := range uint64(chunks) {
			o.Play(&chunk.Chunk{Header: chunk.Header{Seq: seq + 1}})
		}
	}()
	deadline := time.After(time.Minute)
	for want := range uint64(chunks) {
		select {
		case got := <-kept:
			if got != want+1 {
				t.Fatalf("chunk %d came in place of %d", got, want+1)
			}
		case <-deadline:
			t.Fatalf("only %d chunks got through", want)
		}
	}
	reader, err := os.Open(pipe)
	must(err)
	defer reader.Close()
	o.stop()
}
