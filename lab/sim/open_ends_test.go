package sim

import (
	"testing"

	"umbra/lab/check"
	"umbra/lab/knownbug"
	"umbra/lab/scenario"
)

func offAirWithSmall(schedule uint64) *scenario.Scenario {
	return scenario.WithSmall(scenario.RandomOffAir(schedule))
}

func TestABriefEndStaysOutOfTheReplayAfterARollback(t *testing.T) {
	seen := firstShowing(t, offAirWithSmall, 70245, 40, breachOf(check.OffAir))
	knownbug.Open(t, "If the show is ended for under a second while the other origin is cut off, and that one is then rolled back, the replay can keep that second.", seen)
}

func TestViewersHearOfAReopeningAtAFrozenOrigin(t *testing.T) {
	seen := firstShowing(t, offAirWithSmall, 70905, 40, breachOf(check.StaleReport))
	knownbug.Open(t, "After a reopening at a frozen origin, while the other has lost its disk, viewers can say for over 40 s that the show has ended.", seen)
}
