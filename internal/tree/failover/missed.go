package failover

import (
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
)

// archiveMissed signs the seconds that the other origin's feed has missed. They make a run of their own, which no viewer hears
// of, so it displaces nothing. Its record gives them their place in the replay.
func (b *Broadcaster) archiveMissed(now unit.Instant) {
	if b.cfg.Unshown == nil || b.clock.run == 0 || !b.partner.present(now) || !b.partner.agrees() {
		return
	}
	for _, plan := range b.Feed.buffer.Missed(b.offAir()) {
		plan.Epoch = b.highestEpoch()
		cfg := b.lateConfig()
		cfg.Succeeds = plan
		s := slicer.New(now, cfg)
		s.Record = &b.record
		s.SetOffAir(now, b.offAir())
		s.Resume(now)
	}
}

// lateConfig is for a run that goes only to the archive.
func (b *Broadcaster) lateConfig() slicer.Config {
	cfg := &b.cfg
	return slicer.Config{
		Signer: chunk.Signer{Key: cfg.Key, StandIn: cfg.StandIn}, Run: b.clock.run, Seed: b.random.Uint64(), Backup: cfg.Backup,
		Began: cfg.Began, Restarted: true, Rate: cfg.Rate, Span: cfg.Span,
		Reserve:   func(seq uint64) { b.missedEpoch = chunk.EpochOf(seq) },
		OnUnshown: cfg.Unshown,
	}
}

// highestEpoch returns the one that a new run must be above.
func (b *Broadcaster) highestEpoch() uint32 { return max(b.evidence.epoch, b.missedEpoch) }
