package failover

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
)

// This file keeps what a Broadcaster's runs sign of other runs: how their clocks compare, and counts that are above theirs.

// Counter gives chunks the counts that gateways list them under.
type Counter interface {
	// Counts returns those of the newest chunk.
	Counts() chunk.Counts
	// RiseAbove takes counts that another run has used.
	RiseAbove(chunk.Counts)
}

// noCounter is for a source that no gateway can serve.
type noCounter struct{}

func (noCounter) Counts() chunk.Counts   { return chunk.Counts{} }
func (noCounter) RiseAbove(chunk.Counts) {}

// compareRuns takes a beacon that is no replay.
func (b *Broadcaster) compareRuns(now unit.Instant, m *wire.Beacon) {
	if m.Duty == wire.Acting && b.origin != nil {
		b.cfg.Counter.RiseAbove(m.Counts)
		b.meet(m.Run, m.Time.Sub(now))
	}
	b.meet(m.MetRun, m.Time.Sub(now)+m.MetAhead)
}

func (b *Broadcaster) meet(run uint64, ahead time.Duration) {
	if run != 0 && run != b.clock.run {
		b.record.Meet(chain.Meeting{Run: run, Ahead: ahead})
	}
}

// leaveClock follows a change from the clock of the given run to one that is ahead of it by step.
func (b *Broadcaster) leaveClock(run uint64, step time.Duration) {
	former := b.record
	b.record = chain.Record{KnownEnd: former.KnownEnd}
	for _, m := range former.Met {
		b.meet(m.Run, m.Ahead-step)
	}
	datedAnEnd := slices.ContainsFunc(b.cfg.Decisions.OffAir(), func(off offair.Stretch) bool { return off.Clock == run })
	if run == b.signedRun || datedAnEnd {
		b.meet(run, -step)
	}
}

// hearCounts takes the header of the last chunk that an asker has played. An origin that has lost its disk has no other word of its counts.
func (b *Broadcaster) hearCounts(now unit.Instant, played chunk.SignedHeader) {
	if b.origin == nil || b.cfg.Counter.Counts().Clears(played.Counts()) || b.heardCounts.Clears(played.Counts()) {
		return
	}
	affordable := mayCheck(now, &b.partner.checks)
	if affordable && (played.Verify(b.cfg.Verifier) == nil || played.Verify(chunk.Small.Verifier(b.cfg.Verifier)) == nil) {
		b.heardCounts = played.Counts()
		b.cfg.Counter.RiseAbove(b.heardCounts)
	}
}
