package archive_test

import (
	"errors"
	"testing"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/client"
	"umbra/lab/knownbug"
)

// The snapshot's keepers have all missed the later run, so to the origin and its readers this is a plain restart of its computer.
func TestAReaderDoubtsASnapshotWhoseKeepersMissedALaterRun(t *testing.T) {
	s := newSwarm(t, 3).restoreAmongKeepersThatMissedAFile(rollBack)
	reader := s.reader()
	s.await("a list by the origin", func() bool {
		_, err := client.List(t.Context(), reader, catalogue.Filter{})
		return err == nil && reader.OriginMayConfirm(t.Context())
	})
	_, err := client.List(t.Context(), reader, catalogue.Filter{})
	var seen error
	if err == nil && reader.HeardOrigins() {
		seen = errors.New("get would exit with 0, and lack the later file")
	}
	knownbug.Open(t, "If a snapshot's keepers answer, and have all missed a later run, get and export exit with 0 and lack that run's items.", seen)
}
