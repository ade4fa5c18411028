package promotion

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

func TestTwoPeersNeverOutrankEachOther(t *testing.T) {
	ranks := rapid.Custom(func(t *rapid.T) wire.Rank {
		return wire.Rank{
			Slots: rapid.Uint16Range(0, tuning.MaxSlots).Draw(t, "slots"),
			Size:  rapid.Uint32Range(1, 1000).Draw(t, "size"),
			Age:   time.Duration(rapid.IntRange(0, 60).Draw(t, "age")) * time.Second,
			Hop:   time.Duration(rapid.IntRange(0, 1000).Draw(t, "hop")) * time.Millisecond,
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		if a, b := ranks.Draw(t, "a"), ranks.Draw(t, "b"); Outranks(&a, &b, tuning.Default.Probation) && Outranks(&b, &a, tuning.Default.Probation) {
			t.Fatal("they would trade places for ever")
		}
	})
}

func TestALargeSubtreeWaitsOutANewcomersProbation(t *testing.T) {
	newcomer, holder := wire.Rank{Slots: 8, Size: 1}, wire.Rank{Slots: 2, Size: tuning.LargeSubtree}
	if Outranks(&newcomer, &holder, tuning.Default.Probation) {
		t.Error("it displaced the holder at once")
	}
	if newcomer.Age = tuning.Default.Probation; !Outranks(&newcomer, &holder, tuning.Default.Probation) {
		t.Error("it may not displace the holder after its probation")
	}
}
