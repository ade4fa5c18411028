package sim

import "testing"

// A bridge does not change the picture of somebody who has lent its slot to the past.
func TestThoseWhoLookBackAreCountedRightlyDuringABridge(t *testing.T) {
	t.Parallel()
	skipUnderRace(t)
	for seed := 1; seed <= 3; seed++ {
		requirePast(t, rewindOf(t, seed, `fault = [{ at_s = 54, for_s = 3.5, do = "mute", who = "origin" }]`))
	}
}
