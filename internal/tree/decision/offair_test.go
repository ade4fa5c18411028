package decision

import (
	"slices"
	"testing"

	"umbra/internal/base/unit"
)

func TestAnOriginThatMissedAnEndAndItsReopeningLearnsOfBoth(t *testing.T) {
	ended := Set{}.WithEnd(10, true)
	if got := ended.OffAir(); !slices.Equal(got, []Stretch{{10, unit.Never}}) {
		t.Errorf("while ended, it is off air for %v", got)
	}
	away := Set{}.Merge(ended.WithEnd(20, false).WithEnd(30, false).All()...)
	if got := away.OffAir(); !slices.Equal(got, []Stretch{{10, 20}}) {
		t.Errorf("it was off air for %v", got)
	}
}

func TestAnOriginThatMissedSeveralEndsLearnsOfEach(t *testing.T) {
	away := Set{}.Merge(Set{}.WithEnd(10, true).WithEnd(20, false).WithEnd(30, true).WithEnd(40, false).WithEnd(50, true).All()...)
	if got := away.OffAir(); !slices.Equal(got, []Stretch{{50, unit.Never}, {30, 40}, {10, 20}}) {
		t.Errorf("it was off air for %v", got)
	}
}
