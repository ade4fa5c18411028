package archive_test

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"umbra/internal/archive/station"
)

// Only the first write to a page of a mapping moves the file's times.
func TestAWriteThroughAMappingIsANewVersion(t *testing.T) {
	a := newAdder(t)
	night := a.write(t.TempDir(), "blank", longAgo)
	path := filepath.Join(night, "frame.fits")
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	mapped, err := syscall.Mmap(int(f.Fd()), 0, len("blank"), syscall.PROT_WRITE, syscall.MAP_SHARED)
	must(t, err)
	must(t, f.Close())
	copy(mapped, "first")
	must(t, os.Chtimes(path, time.Time{}, longAgo))
	time.Sleep(tick)
	// This job waits for the file, if the system shows that it is still open.
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	a.addAs(ctx, a.authority(), station.AddJob{Paths: []string{night}, Receipt: a.receipt}, func(e station.AddEvent) {
		if e.Event == "waiting" {
			stop()
		}
	})
	copy(mapped, "final")
	must(t, syscall.Munmap(mapped))
	a.run(night)
	a.expect(a.link, frame, []byte("final"))
}
