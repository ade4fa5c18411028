package failover

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree"
)

const (
	// Two clocks that are under leastCorrection apart count as agreeing.
	leastCorrection = 2 * time.Second
	// The broadcast's clock is corrected only once the source has been silent for correctAfter. That is longer than viewers look back for repeats.
	correctAfter = 10 * time.Second
)

// wallClock is the computer's own. The broadcast's clock starts from it, but then does not move with it, and passes from one origin to the other.
type wallClock struct {
	lead    time.Duration // over the time that the node is given
	settled time.Duration // that lead, when the two clocks last agreed
}

// FollowWallClock takes a reading of the wall clock. If that has been set since the start, or the other origin's agrees with it, the
// broadcast's clock follows, as soon as that costs no second of the show. Until then, chunks carry the correction for the archive's readers.
// It returns the correction that is still waiting, or zero.
func (b *Broadcaster) FollowWallClock(local, wall unit.Instant) (waiting time.Duration) {
	now, w, other := b.wake(local), &b.wall, &b.partner.last
	w.lead = wall.Sub(local)
	off := wall.Sub(now)
	seconded := b.partner.present(now) && other.Run == b.clock.run && (other.Wall.Sub(other.Time)-off).Abs() < leastCorrection/2
	switch {
	case off.Abs() < leastCorrection:
		b.record.Correction = 0
	case (w.lead-w.settled).Abs() < leastCorrection && !seconded:
		return 0
	case b.duty() != wire.Acting || b.service.rival != 0 || b.Feed.silence(now) < correctAfter:
		if (off - b.record.Correction).Abs() > leastCorrection/2 {
			b.record.Corrected, b.record.Correction = true, off
		}
		return off
	default:
		b.correctClock(now, off)
	}
	w.settled = w.lead
	return 0
}

// wallTime returns the wall clock's time for a beacon.
func (b *Broadcaster) wallTime(now unit.Instant) unit.Instant {
	return now.Add(b.wall.lead - b.clock.offset)
}

// correctClock goes on with a run on a new clock. To viewers that is a restart.
func (b *Broadcaster) correctClock(now unit.Instant, step time.Duration) {
	reached := b.origin.Reached()
	b.Feed.dropped += b.origin.Slicer.Dropped
	b.Feed.buffer.Clear()
	former := b.clock.run
	b.clock = sharedClock{offset: b.clock.offset + step, last: now.Add(step)}
	b.leaveClock(former, step)
	b.record.Corrected = true
	now = b.stepTimers(now, step)
	cfg := b.cfg.OriginConfig
	cfg.Restarted, cfg.Seed = true, b.freshSeed()
	b.act(now, cfg, tree.Lead{Plan: &slicer.Succession{Epoch: b.evidence.epoch}, Reached: reached})
}
