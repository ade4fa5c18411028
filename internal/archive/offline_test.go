package archive_test

import (
	"errors"
	"sync"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/store"
	"umbra/internal/archive/upload"
)

// To a station, its own dead line looks the same as every other host being off.
func TestAStationThatReachesNobodyDoesNotBlameTheKeepers(t *testing.T) {
	s := newSwarm(t, 3)
	a := s.authority()
	caller, err := archive.Dial(t.Context(), a.Link, a.Key, "")
	must(t, err)
	defer caller.Close()
	depositor := a.Depositor(caller.Remote)
	depositor.Timeout = 0
	place := func() error {
		data := noise(1000)
		return depositor.Place(t.Context(), &upload.PendingShelf{Manifest: store.Describe(data), Read: upload.BytesSource(data)})
	}
	s.await("a shelf is placed", func() bool { return place() == nil })

	s.keepers[0].stop()
	if err := place(); !errors.Is(err, upload.ErrTooFew) {
		t.Errorf("with one keeper off: %v", err)
	}
	var stopping sync.WaitGroup
	for _, h := range append(s.keepers[1:], s.origin) {
		stopping.Go(h.stop)
	}
	stopping.Wait()
	if err := place(); !errors.Is(err, upload.ErrOffline) {
		t.Errorf("with nobody in reach: %v", err)
	}
}
