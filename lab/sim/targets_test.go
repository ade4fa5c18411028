package sim

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"umbra/lab/knownbug"
)

// playAtFullSize plays a scenario of 200,000 viewers, and returns the room that it used and the limits that it missed.
func playAtFullSize(t *testing.T, name string) (roomUsed float64, missed error) {
	if os.Getenv("UMBRA_LARGE_TESTS") == "" {
		t.Skip("SKIPPED: it takes up to 35 minutes on 32 cores, and 26 GB; set UMBRA_LARGE_TESTS=1 and -timeout 0")
	}
	skipUnderRace(t)
	r := play(t, load(t, name), Options{})
	r.WriteSummary(t.Output())
	if len(r.Missed) == 0 {
		return r.RoomUsed, nil
	}
	return r.RoomUsed, errors.New(strings.Join(r.Missed, "\n"))
}

func TestTheWholeCrowdMeetsItsLimits(t *testing.T) {
	roomUsed, missed := playAtFullSize(t, "crowd")
	if roomUsed < 0.8 {
		missed = errors.Join(missed, fmt.Errorf("only %.3f of the room was used", roomUsed))
	}
	knownbug.Open(t, "In a crowd of 200,000 or more, over a fifth of the safe slots for the full picture go unused.", missed)
}

func TestTheWholePublicMeetsItsLimits(t *testing.T) {
	_, missed := playAtFullSize(t, "public")
	knownbug.Open(t, "Among 200,000 who mostly use browsers, over 1 joiner in 100 waits more than 4 s.", missed)
}
