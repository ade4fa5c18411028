package decision

import (
	"testing"

	"umbra/internal/base/unit"
)

func TestAnOriginThatMissedAnEndAndItsReopeningLearnsOfBoth(t *testing.T) {
	ended := Set{}.WithEnd(10, true)
	if from, to := ended.OffAir(); from != 10 || to != unit.Never {
		t.Errorf("while ended, it is off air from %d to %d", from, to)
	}
	away := Set{}.Merge(ended.WithEnd(20, false).WithEnd(30, false).All()...)
	if from, to := away.OffAir(); from != 10 || to != 20 {
		t.Errorf("it was off air from %d to %d", from, to)
	}
}
