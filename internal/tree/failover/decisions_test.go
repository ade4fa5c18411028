package failover

import (
	"slices"
	"testing"

	"umbra/internal/base/unit"
	"umbra/internal/stream/offair"
	"umbra/internal/tree/decision"
)

func TestARestartedOriginTellsItsArchiveOfEachTimeOffAirAgain(t *testing.T) {
	b := newLoneBackup()
	set := decision.Set{}.WithEnd(10, true).WithEnd(20, false).WithEnd(30, true)
	var told offair.Stretches
	cfg := b.cfg
	cfg.Decisions = set.Merge(set.Next(35, decision.EndHeard, ""))
	cfg.OnOffAir = func(off offair.Stretch, _ unit.Instant) { told = append(told, off) }
	NewBroadcaster(b.now, cfg, b)
	if !slices.Equal(told, offair.Stretches{{From: 30, To: 35}, {From: 10, To: 20}}) {
		t.Errorf("it tells of %v", told)
	}
}
