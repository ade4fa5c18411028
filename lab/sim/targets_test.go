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
	r := playLarge(t, name)
	breaksOnly(t, r)
	return r
}

// playLarge plays a scenario that is too costly for every run of the tests.
func playLarge(t *testing.T, name string) *report.Report { return playScaled(t, name, 1) }

func playScaled(t *testing.T, name string, scale float64) *report.Report {
	if os.Getenv("UMBRA_LARGE_TESTS") == "" {
		t.Skip("SKIPPED: it takes up to 35 minutes on 32 cores, and 31 GB; set UMBRA_LARGE_TESTS=1 and -timeout 0")
	}
	skipUnderRace(t)
	s := load(t, name)
	if err := s.Scale(scale); err != nil {
		t.Fatal(err)
	}
	r := play(t, s, Options{})
	r.WriteSummary(t.Output())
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

func TestTheWholeCrowdWithPhonesOnWiFiMeetsItsLimits(t *testing.T) {
	r := playLarge(t, "wifi-crowd")
	breaksOnly(t, r, openInLargeCrowds...)
	seen := missesWithin(t, r, "lost_share <= 0.35", "dark_share <= 0.0007", "dark_admitted_share <= 0.00017", "dark_share_worst_10s <= 0.0036", "first_picture_s.p99 <= 9")
	knownbug.Open(t, "Among 200,000 whose phones relay, a third of the seconds are not at full quality, and some have no picture after servers fail.", seen)
}

func TestTheWholePublicMeetsItsLimits(t *testing.T) {
	seen := missesWithin(t, playAtFullSize(t, "public"), "join_s.p99 <= 4.5", "origin_mbps.control_peak <= 6.7")
	knownbug.Open(t, "Among 200,000 who mostly use browsers, over 1 joiner in 100 waits more than 4 s.", seen)
}
