package belated

import (
	"errors"
	"testing"
	"time"

	"umbra/internal/stream/sent"
	"umbra/internal/tree/failover"
	"umbra/lab/knownbug"
)

// The sound of an exposure travels with the next picture, and a sender's second is wanted or not as a whole.
func TestTheSoundOfASendersExposureIsWantedUpToACut(t *testing.T) {
	j := judge{
		node: new(failover.Broadcaster), archive: picturesUntil{}, knownSince: knownFor(0), local: 200e9,
		choices: choicesOf(cut{"east", 10e9, 10e9, present}, cut{"west", 116e9, 116e9, present}),
	}
	var seen error
	if j.needFor(sent.Second{Telescope: "east", Lead: 20 * time.Second}, 120e9) == needless {
		seen = errors.New("a second with 16 s of sound from on air is not wanted")
	}
	knownbug.Open(t, "A cut away from a long exposure that comes through `umbra send` leaves the sound since its last picture out of the archive.", seen)
}
