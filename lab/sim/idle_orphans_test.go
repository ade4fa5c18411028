package sim

import (
	"testing"

	"umbra/lab/invariant"
	"umbra/lab/knownbug"
)

func TestAnOrphanAlwaysHasARequestOut(t *testing.T) {
	generate := smallCrowdOf(t, "rtt_ms = [20, 160], loss = 0.002, queue_ms = 1500", "download_mbps = [1.8, 3],", "")
	seen := firstShowing(t, generate, 0, 20, breachOf(invariant.OrphanIdle), NotBack)
	knownbug.Open(t, "A viewer that has lost its parent can for a while ask nobody for another.", seen)
}
