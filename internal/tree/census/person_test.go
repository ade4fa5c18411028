package census

import (
	"slices"
	"testing"
	"time"
)

// After the origin has restarted, a viewer can take a backlog of slices for the time until it is told better.
func TestAClockThatStepsBackAndForthCountsNobodyTwice(t *testing.T) {
	var person Person
	var counted []uint32
	for passed := time.Duration(0); passed < 8*time.Second; passed += 100 * time.Millisecond {
		now := start.Add(passed)
		origin := now
		if passed == 6200*time.Millisecond {
			origin = now.Add(-4 * time.Second)
		}
		if person.Take(now, origin) {
			counted = append(counted, secondOf(origin)-secondOf(start))
		}
	}
	if !slices.Equal(counted, []uint32{0, 1, 2, 3, 4, 5, 6, 7}) {
		t.Errorf("counted in the seconds %v", counted)
	}
}
