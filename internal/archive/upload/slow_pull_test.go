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

// The limit is twice the time in which the sender alone could make every copy.
func TestKeepersThatPassPiecesOnSlowlyDoNotHoldAnUploadUp(t *testing.T) {
	const line, pieces = 8 * unit.Mbps, 6
	limit := 2 * line.Time(placement.Quorum*pieces*store.PieceBytes)
	withPullsOf := func(pull time.Duration) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			network, data := new(memnet.Network), make([]byte, pieces*store.PieceBytes)
			var keepers []*placement.Keeper
			for range placement.Quorum {
				keepers = append(keepers, slowStandIn(t, network.Add(0, 0), data, pull))
			}
			uploader := NewUploader(endpointOn(t, network.Add(0, line)), catalogue.Grant{}, time.Second)
			began := time.Now()
			if _, err := uploader.Run(t.Context(), Upload{Manifest: store.Describe(data), Read: BytesSource(data), Want: len(keepers), Prefer: keepers}); err != nil {
				t.Fatal(err)
			}
			took = time.Since(began)
		})
		return took
	}
	if took := withPullsOf(0); took > limit {
		t.Errorf("with prompt keepers it took %v, and should take at most %v", took, limit)
	}
	if took := withPullsOf(time.Minute); took > limit {
		t.Errorf("it took %v, and should take at most %v", took, limit)
	}
}
