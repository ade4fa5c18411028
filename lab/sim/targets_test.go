package sim

import (
	"fmt"
	"os"
	"testing"

	"umbra/lab/knownbug"
	"umbra/lab/report"
)

// playAtFullSize plays a scenario of 200,000 viewers, which must have no violation.
func playAtFullSize(t *testing.T, name string) *report.Report {
	if os.Getenv("UMBRA_LARGE_TESTS") == "" {
		t.Skip("SKIPPED: it takes up to 35 minutes on 32 cores, and 26 GB; set UMBRA_LARGE_TESTS=1 and -timeout 0")
	}
	skipUnderRace(t)
	r := play(t, load(t, name), Options{})
	r.WriteSummary(t.Output())
	breaksOnly(t, r)
	return r
}

func TestTheWholeCrowdMeetsItsLimits(t *testing.T) {
	r := playAtFullSize(t, "crowd")
	seen := missesWithin(t, r, "room_used >= 0.84")
	if r.RoomUsed < 0.96 {
		seen = fmt.Errorf("only %.3f of the room was used", r.RoomUsed)
	}
	knownbug.Open(t, "In a crowd of 200,000 or more, some slots for the full picture go unused while viewers wait for it.", seen)
}

func TestTheWholePublicMeetsItsLimits(t *testing.T) {
	seen := missesWithin(t, playAtFullSize(t, "public"), "join_s.p99 <= 4.5", "origin_mbps.control_peak <= 6.7")
	knownbug.Open(t, "Among 200,000 who mostly use browsers, over 1 joiner in 100 waits more than 4 s.", seen)
}
