package sim

import (
	"errors"
	"os"
	"strings"
	"testing"

	"umbra/lab/knownbug"
)

// missedAtFullSize plays a scenario of 200,000 viewers, and returns the limits that it misses.
func missedAtFullSize(t *testing.T, name string) error {
	if os.Getenv("UMBRA_LARGE_TESTS") == "" {
		t.Skip("SKIPPED: it takes up to 35 minutes on 32 cores, and 26 GB; set UMBRA_LARGE_TESTS=1 and -timeout 0")
	}
	skipUnderRace(t)
	r := play(t, load(t, name), Options{})
	r.WriteSummary(t.Output())
	if len(r.Missed) == 0 {
		return nil
	}
	return errors.New(strings.Join(r.Missed, "\n"))
}

func TestTheWholeCrowdMeetsItsLimits(t *testing.T) {
	knownbug.Open(t, "In a crowd of 200,000 or more, about three tenths of the safe slots for the full picture go unused.", missedAtFullSize(t, "crowd"))
}

func TestTheWholePublicMeetsItsLimits(t *testing.T) {
	knownbug.Open(t, "Among 200,000 who mostly use browsers, over 1 joiner in 100 waits more than 4 s.", missedAtFullSize(t, "public"))
}
