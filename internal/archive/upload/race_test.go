package upload

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/unit"
	"umbra/lab/memnet"
)

// The seeds have changed address, so each pull from them ends as a handshake that times out.
func TestHoldersThatHaveGoneDoNotHoldAReplacementUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, data := new(memnet.Network), make([]byte, store.PieceBytes)
		seeds := []*placement.Keeper{standIn(t, network.Add(0, 0), data), standIn(t, network.Add(0, 0), data)}
		replacement := standInThatPulls(t, network.Add(0, 0), data, func() error {
			time.Sleep(rpc.HandshakeTimeout)
			return rpc.ErrSource
		})
		uploader, began := NewUploader(endpointOn(t, network.Add(0, 8*unit.Mbps)), catalogue.Grant{}, time.Second), time.Now()
		job := Upload{Manifest: store.Describe(data), Read: BytesSource(data), Want: 1, Seeds: seeds, Prefer: []*placement.Keeper{replacement}, Displace: true}
		if _, err := uploader.Run(t.Context(), job); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began); took > 2*rpc.HandshakeTimeout {
			t.Errorf("it took %v", took)
		}
	})
}

func TestNoPieceIsSentTwiceWhereThatWouldNotHelp(t *testing.T) {
	for name, c := range map[string]struct {
		line    unit.Rate
		pieces  int
		pull    time.Duration
		patient bool
	}{
		"prompt keepers":             {line: 20 * unit.Mbps, pieces: 40, pull: time.Second},
		"one piece on a narrow line": {line: 200 * unit.Kbps, pieces: 1, pull: 5 * time.Second},
		"a narrow line":              {line: 500 * unit.Kbps, pieces: 20, pull: 5 * time.Second},
		"a volunteer's line":         {line: 20 * unit.Mbps, pieces: 6, pull: 10 * time.Second, patient: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			network, data := new(memnet.Network), make([]byte, c.pieces*store.PieceBytes)
			var keepers []*placement.Keeper
			for range placement.Quorum {
				keepers = append(keepers, slowStandIn(t, network.Add(0, 0), data, c.pull))
			}
			var read atomic.Int64
			job := Upload{Manifest: store.Describe(data), Want: len(keepers), Prefer: keepers, Patient: c.patient, Read: func(piece int, buf []byte) ([]byte, error) {
				read.Add(1)
				return BytesSource(data)(piece, buf)
			}}
			if _, err := NewUploader(endpointOn(t, network.Add(0, c.line)), catalogue.Grant{}, time.Second).Run(t.Context(), job); err != nil {
				t.Fatal(err)
			}
			// Each keeper's audit reads one piece.
			if sent := int(read.Load()) - len(keepers); sent != c.pieces {
				t.Errorf("with %s, %d pieces were sent as %d", name, c.pieces, sent)
			}
		})
	}
}
