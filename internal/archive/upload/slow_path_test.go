package upload

import (
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
	"umbra/internal/base/unit"
	"umbra/lab/memnet"
)

// Only the sender's path to the first keeper is slow: the stand-ins pull from each other at once.
func TestASlowPathToOneKeeperDoesNotHoldAnUploadUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const line, slow, pieces = 8 * unit.Mbps, 100 * unit.Kbps, 40
		network, data := new(memnet.Network), make([]byte, pieces*store.PieceBytes)
		var keepers []*placement.Keeper
		for _, down := range []unit.Rate{slow, 0, 0} {
			keepers = append(keepers, standIn(t, network.Add(down, 0), data))
		}
		uploader := NewUploader(endpointOn(t, network.Add(0, line)), catalogue.Grant{}, time.Second)
		began := time.Now()
		if _, err := uploader.Run(t.Context(), Upload{Manifest: store.Describe(data), Read: BytesSource(data), Want: len(keepers), Prefer: keepers}); err != nil {
			t.Fatal(err)
		}
		took, limit := time.Since(began), 2*line.Time(len(data))
		if took > limit {
			t.Errorf("it took %v, and should take at most %v", took, limit)
		}
	})
}
