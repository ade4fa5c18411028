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

// mapAndWrite makes the first write to a mapping, which is the only one that moves the file's times.
func mapAndWrite(t *testing.T, path, content string) []byte {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	mapped, err := syscall.Mmap(int(f.Fd()), 0, len(content), syscall.PROT_WRITE, syscall.MAP_SHARED)
	must(t, err)
	must(t, f.Close())
	copy(mapped, content)
	must(t, os.Chtimes(path, time.Time{}, longAgo))
	time.Sleep(tick)
	return mapped
}

func TestAWriteThroughAMappingIsANewVersion(t *testing.T) {
	a := newAdder(t)
	night := a.write(t.TempDir(), "blank", longAgo)
	mapped := mapAndWrite(t, filepath.Join(night, "frame.fits"), "first")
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

// The second job reads the file while it is as the receipt says. The third must not trust that reading.
func TestAWriteThroughAMappingAfterAJobReadTheFileIsANewVersion(t *testing.T) {
	a := newAdder(t)
	night := a.write(t.TempDir(), "first", longAgo)
	a.run(night)
	mapped := mapAndWrite(t, filepath.Join(night, "frame.fits"), "first")
	a.run(night)
	copy(mapped, "final")
	must(t, syscall.Munmap(mapped))
	a.run(night)
	a.expectVersions("final", "first")
}
