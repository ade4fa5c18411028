package failover

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree"
	"umbra/internal/tuning"
)

const (
	// Two clocks that are under leastCorrection apart count as agreeing.
	leastCorrection = 2 * time.Second
	// The broadcast's clock is corrected only once the source has been silent for correctAfter. That is longer than viewers look back for repeats.
	correctAfter = 10 * time.Second
	// A pause shows within pauseShowsIn of its end, so a step forward waits that long.
	pauseShowsIn = witnessReadings * time.Second
)

// wallClock is the computer's own. The broadcast's clock starts from it, but then does not move with it, and passes from one origin to the other.
type wallClock struct {
	lead    time.Duration // over the time that the node is given
	settled time.Duration // that lead, when the two clocks last agreed

	// step is how far it was set forward at steppedAt, while that has yet to be weighed.
	step      time.Duration
	steppedAt unit.Instant
	// holdsFrom is since when its present setting gives the right dates. Both times are the machine's own.
	holdsFrom unit.Instant
}

// FollowWallClock takes a reading of the wall clock. If that has been set since the start, or the other origin's agrees with it, the
// broadcast's clock follows, as soon as that costs no second of the show. Until then, chunks carry the correction for the archive's readers.
// It returns the correction that is still waiting, or zero.
func (b *Broadcaster) FollowWallClock(local, wall unit.Instant) (waiting time.Duration) {
	now, w, other := b.wake(local), &b.wall, &b.partner.last
	b.watchForPauses(local, now)
	b.takeSetting(local, wall.Sub(local))
	off := wall.Sub(now)
	seconded := b.partner.present(now) && other.Run == b.clock.run && (other.Wall.Sub(other.Time)-off).Abs() < leastCorrection/2
	switch {
	case off.Abs() < leastCorrection:
		b.record.Correction = 0
	case (w.lead-w.settled).Abs() < leastCorrection && !seconded:
		return 0
	case w.step != 0:
		return off
	case b.duty() != wire.Acting || b.service.rival != 0 || b.Feed.silence(now) < correctAfter:
		if (off - b.record.Correction).Abs() > leastCorrection/2 {
			b.signCorrection(off)
		}
		return off
	default:
		b.correctClock(now, off)
	}
	w.settled = w.lead
	return 0
}

// takeSetting notes the wall clock's lead, and works out how far back a step forward reaches.
func (b *Broadcaster) takeSetting(local unit.Instant, lead time.Duration) {
	w := &b.wall
	step := lead - w.lead
	w.lead = lead
	if step.Abs() > leastCorrection/2 && b.signedRun == b.clock.run {
		b.noteSigning()
	}
	if step > leastCorrection/2 && b.Feed.wroteAt != 0 {
		w.step, w.steppedAt = w.step+step, local
	}
	if w.step == 0 || local.Sub(w.steppedAt) < pauseShowsIn {
		return
	}
	w.holdsFrom = max(w.holdsFrom, b.pauses.latest)
	if w.step < tuning.ConnTimeout+time.Second { // connections outlast so short a pause
		w.holdsFrom = w.steppedAt
	}
	w.step = 0
}

// WallClockHoldsFrom returns the machine's time from which the wall clock's present setting gives the right dates. It is unit.Never while that is not known.
func (b *Broadcaster) WallClockHoldsFrom() unit.Instant {
	if b.wall.step != 0 {
		return unit.Never
	}
	return b.wall.holdsFrom
}

// signCorrection has the next chunks say what to add to the dates for which the wall clock holds.
func (b *Broadcaster) signCorrection(by time.Duration) {
	b.record.Corrected, b.record.Correction = true, by
	if from := b.wall.holdsFrom; from != 0 {
		b.record.CorrectedFrom = from.Add(b.clock.offset)
	}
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
	b.signCorrection(0)
	now = b.stepTimers(now, step)
	cfg := b.cfg.OriginConfig
	cfg.Restarted, cfg.Seed = true, b.freshSeed()
	b.act(now, cfg, tree.Lead{Plan: &slicer.Succession{Epoch: b.evidence.epoch}, Reached: reached})
}
