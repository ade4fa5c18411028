package failover

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/offair"
	"umbra/internal/tree/decision"
	"umbra/lab/knownbug"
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

func TestATimeOffAirReachesTheArchiveOnTheClockThatDatedItsChunks(t *testing.T) {
	b := newLoneBackup()
	var told offair.Stretch
	b.cfg.OnOffAir = func(off offair.Stretch, _ unit.Instant) { told = off }
	theirs := b.now.Add(time.Hour)
	page, _ := decision.Set{}.WithEnd(theirs-20, true).WithEnd(theirs-10, false).Page(0, wire.MaxDecisions)
	b.mergeDecisions(b.now, &wire.Beacon{Run: 7, Time: theirs, Decisions: page})
	var seen error
	if told != (offair.Stretch{From: b.now - 20, To: b.now - 10}) {
		seen = fmt.Errorf("at %v, it tells of %v", b.now, told)
	}
	knownbug.Open(t, "An origin that restarts with a wrong clock during a split can archive seconds from a time off air at the other.", seen)
}
