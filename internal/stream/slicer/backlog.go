package slicer

import (
	"time"

	"umbra/internal/base/unit"
)

const (
	// oldestBacklog is the age up to which a chunk can still reach viewers within 8 s of when it was made.
	oldestBacklog = 6500 * time.Millisecond
	// After the origin has been frozen for stalledAfter, what its source made meanwhile is not shown.
	stalledAfter = 2 * time.Second
	// A shorter freeze, of over delayedAfter, only makes the source seem slower than it is.
	delayedAfter = 3 * tickAfter
	// settleFor is how long after a freeze the source's chunks still count as made during it.
	settleFor = 400 * time.Millisecond
)

// backlog decides which chunks of a late source are passed over, so that viewers get back to live. That helps only while
// the source catches up. The chunks of one that stays late are shown with their true dates, and viewers say that they are behind.
type backlog struct {
	liveFrom unit.Instant // what was made before this, was made while the origin was frozen
	woke     bool         // it has been frozen since the last chunk began
	skipping bool         // the last chunk was passed over for its age
	held     bool         // the source has waited for the budget since the last chunk began, so it could have gained
}

// skips takes the start of each chunk, and the time since the last one's.
func (b *backlog) skips(now unit.Instant, st Start, interval time.Duration) bool {
	gaining, limit := gains(interval, st) || b.held, oldestBacklog
	if b.skipping {
		limit = BudgetBurst // the budget lets the rest out at once
	} else if st.Break && st.Made >= b.liveFrom {
		gaining = b.held || st.Behind > chunkTime // a cut ends the last chunk short, which says nothing of the new source's pace
	}
	frozen := st.Made < b.liveFrom && (gaining || b.woke)
	b.skipping, b.woke, b.held = !frozen && gaining && now.Sub(st.Made) > limit+st.Burst, false, false
	return frozen || b.skipping
}

// gains reports whether a chunk that began this long after the last one shows its source to be catching up fast.
func gains(interval time.Duration, st Start) bool { return interval < st.After/4*3 }

// noticeStall handles a freeze of the origin.
func (s *Slicer) noticeStall(now unit.Instant) {
	frozen := now.Sub(s.seenAt)
	s.seenAt, s.backlog.woke = now, s.backlog.woke || frozen > delayedAfter
	if frozen > stalledAfter {
		s.backlog.liveFrom = now.Add(settleFor)
		s.hide()
	}
}
