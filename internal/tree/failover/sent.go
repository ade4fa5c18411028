package failover

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chain"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/offair"
	"umbra/internal/stream/sent"
	"umbra/internal/stream/slicer"
)

// This file has what a Broadcaster does with seconds that a sender brings too late for viewers.

// maxLateRuns is more tapes than all telescopes deliver at once.
const maxLateRuns = 64

// Date returns the broadcast's time at some time of the machine.
func (b *Broadcaster) Date(local unit.Instant) unit.Instant { return local.Add(b.clock.offset) }

// ClockRun returns the chunk.Header.Run of the clock that Date reads.
func (b *Broadcaster) ClockRun() uint64 { return b.clock.run }

// HasMetClock reports whether the node has compared its clock with another for sure. Its chunks then tell readers how.
func (b *Broadcaster) HasMetClock(run uint64) bool { return run != 0 && b.hasMet(run) }

// AheadOf returns how far the clock that Date reads is ahead of one for which HasMetClock holds.
func (b *Broadcaster) AheadOf(run uint64) time.Duration {
	lead, _ := b.lead(run)
	return b.clock.offset - lead
}

// SourceSilence returns how long ago the source last wrote, up to a minute.
func (b *Broadcaster) SourceSilence(local unit.Instant) time.Duration {
	return b.Feed.silence(b.Date(local))
}

// TimesOffAir returns the stretches of the node's decisions and some older ones, on the clock that has dated a sender's second.
// former is zero if that is the present one.
func (b *Broadcaster) TimesOffAir(older offair.Stretches, former sent.FormerClock) offair.Stretches {
	all := append(b.cfg.Decisions.OffAir(), older...)
	for i, off := range all {
		switch {
		case b.onlySenderKnows(former) && !b.hasMet(off.Clock):
			all[i] = b.onClock(off, former.Run)
		case former.Step != 0:
			all[i] = b.onPresentClock(off).On(0, -former.Step)
		default:
			all[i] = b.onPresentClock(off)
		}
	}
	return all
}

// onlySenderKnows reports whether a second is dated by a former clock that the node has not met.
func (b *Broadcaster) onlySenderKnows(former sent.FormerClock) bool {
	return former != sent.FormerClock{} && !b.HasMetClock(former.Run)
}

// KnowsAirtime reports whether TimesOffAir is sure for a second. Only the origin
// that acts can tell, and not for a time in which it knows from peers alone that the broadcast was ended or reopened.
func (b *Broadcaster) KnowsAirtime(t offair.Timing) bool {
	t.Guessed = false // the verdict tells the sender of that
	return b.duty() == wire.Acting && b.cfg.Decisions.Undated().Judge(t) == offair.OnAir
}

// SignLate returns such a second as a chunk for the archive, or nil unless its date is known to be on air. It puts that date on the present clock.
func (b *Broadcaster) SignLate(local unit.Instant, st slicer.Start, former sent.FormerClock, span time.Duration, whole []byte) *chunk.Chunk {
	if t := st.ByDate(span); !b.KnowsAirtime(t) || b.TimesOffAir(nil, former).Judge(t) != offair.OnAir {
		return nil
	}
	st.Made = min(st.Made.Add(former.Step), b.Date(local)) // a clock may have been set back, and no chunk is from the future
	// Readers take the correction with the highest number for the latest, so only the live run may carry one.
	record := chain.Record{Met: b.record.Met, KnownEnd: b.record.KnownEnd}
	if b.onlySenderKnows(former) {
		st.Undated = st.Undated || former.Differs
		if former.Run != 0 && former.Step != 0 { // readers need that to place the second among the former clock's chunks
			record.Meet(chain.Meeting{Run: former.Run, Ahead: -former.Step})
		}
	}
	if b.lateRuns == nil || len(b.lateRuns) > maxLateRuns {
		b.lateRuns = map[uint64]*slicer.LateRun{}
	}
	if !b.lateRuns[st.Sent.Tape].Takes(b.clock.run, st.Sent) {
		b.lateRuns[st.Sent.Tape] = slicer.NewLateRun(b.wake(local), b.lateConfig(), b.highestEpoch())
	}
	return b.lateRuns[st.Sent.Tape].Sign(record, st, whole)
}
