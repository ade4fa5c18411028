package archive_test

import (
	"errors"
	"sync"
	"testing"

	"umbra/internal/archive"
	"umbra/internal/archive/deposit"
	"umbra/internal/archive/shelf"
	"umbra/internal/archive/spread"
)

// To a station, its own dead line looks the same as every other host being off.
func TestAStationThatReachesNobodyDoesNotBlameTheKeepers(t *testing.T) {
	s := newSwarm(t, 3)
	a := s.authority()
	client, err := archive.Dial(t.Context(), a.Link, a.Key, "")
	must(t, err)
	defer client.Close()
	depositor := a.Depositor(client.Remote)
	depositor.Patience = 0
	place := func() error {
		data := noise(1000)
		return depositor.Place(t.Context(), &deposit.Load{Manifest: shelf.Describe(data), Read: spread.Bytes(data)})
	}
	s.await("a shelf is placed", func() bool { return place() == nil })

	s.keepers[0].stop()
	if err := place(); !errors.Is(err, spread.ErrTooFew) {
		t.Errorf("with one keeper off: %v", err)
	}
	var stopping sync.WaitGroup
	for _, h := range append(s.keepers[1:], s.origin) {
		stopping.Go(h.stop)
	}
	stopping.Wait()
	if err := place(); !errors.Is(err, deposit.ErrOffline) {
		t.Errorf("with nobody in reach: %v", err)
	}
}
