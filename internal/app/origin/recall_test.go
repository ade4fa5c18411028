package origin

import (
	"crypto/ed25519"
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/decision"
)

func TestWhatViewersRecallHoldsOverEarlierDecisionsOnly(t *testing.T) {
	const signed = unit.Instant(1e18)
	signer := chunk.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	notes := signer.Slice(chunk.SliceHeader{Time: signed, Rate: 4 * unit.Mbps, Marks: chunk.Notes}, programme{Title: "New"}.notes(), nil)
	restored := decision.Set{}.Merge(recalled(notes, Config{Rate: 2 * unit.Mbps, Upload: 60 * unit.Mbps})...)
	for at, want := range map[unit.Instant]string{signed - 1: "New", signed + 1: "Backup's"} {
		backup := draft{now: at}
		backup.put(titleKey, "Backup's")
		backup.put(decision.Rate, decision.RateValue(2*unit.Mbps))
		merged := restored.Merge(backup.All()...)
		if merged.Get(titleKey).Value != want || (merged.Rate() == 4*unit.Mbps) != (want == "New") {
			t.Errorf("after a backup's decisions from %d ns after the notes, the origin has %v", at-signed, merged.All())
		}
	}
}
