package upload

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/store"
	"umbra/internal/base/unit"
	"umbra/lab/memnet"
)

// highestRating uploads a shelf over a line, and returns the most that the uploader took the line to carry.
func highestRating(t *testing.T, line unit.Rate) (highest unit.Rate) {
	synctest.Test(t, func(t *testing.T) {
		network, data := new(memnet.Network), make([]byte, 20*store.PieceBytes)
		var keepers []*placement.Keeper
		for range placement.Quorum {
			keepers = append(keepers, slowStandIn(t, network.Add(0, 0), data, time.Second))
		}
		uploader := NewUploader(endpointOn(t, network.Add(0, line)), catalogue.Grant{}, time.Second)
		var mu sync.Mutex
		job := Upload{Manifest: store.Describe(data), Want: len(keepers), Prefer: keepers, Read: BytesSource(data), Progress: func(int64) {
			mu.Lock()
			defer mu.Unlock()
			rate, _ := uploader.line.state()
			highest = max(highest, rate)
		}}
		if _, err := uploader.Run(t.Context(), job); err != nil {
			t.Fatal(err)
		}
	})
	return highest
}

// A rate that is overrated makes a busy line look idle, and a push that is on time look late. By how much depends on the order of the first pushes.
func TestAnUploadDoesNotOverrateItsLine(t *testing.T) {
	const line, uploads = 20 * unit.Mbps, 5
	for range uploads {
		if highest := highestRating(t, line); highest > line || highest < line/2 {
			t.Errorf("a line of %d bps was taken for %d", line, highest)
		}
	}
}
