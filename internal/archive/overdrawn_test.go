package archive_test

import (
	"testing"

	"umbra/internal/archive"
)

func TestKeepersWhosePledgesAreOverdrawnByClustersLearnOfARevocation(t *testing.T) {
	s := newSwarm(t, 3)
	s.addFrame(1_000_000)
	for _, h := range s.keepers {
		h.stop()
		h.cfg.KeepBytes, h.cfg.BlockBytes = 1_200_000, 128<<10
		h.start()
	}
	for _, h := range s.keepers {
		s.await("it is back, and over its pledge", func() bool {
			k := h.peer.Status().Keeper
			return k != nil && k.Reachable && k.UsedBytes > k.QuotaBytes
		})
	}
	s.awaitKeepers(3)
	must(t, archive.RevokeAtOrigin(t.Context(), s.origin.cfg.Dir, "east"))
}
