package slicer

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

const (
	// The source may send BudgetFactor times the declared rate, and get BudgetBurst ahead of that.
	BudgetFactor = 1.1
	BudgetBurst  = 2500 * time.Millisecond
	// For this long after going over that budget, a source is expected to do so again.
	overBudgetFor = 10 * time.Second
	// longestChunk is the most time that passes on the source's clock while it makes a chunk.
	longestChunk = chunkTime * 5 / 4
	// A source whose chunks keep taking less than shortestChunk on its own clock is no camera.
	shortestChunk = chunkTime / 4
)

// The budget is kept on two clocks. On the source's own, it says whether a chunk is too large for viewers.
// On the origin's, it says what the tree can take now. They differ while a source catches up, and its bytes then wait.

// sourceBudget is the budget on the source's clock.
type sourceBudget struct {
	debt      time.Duration // how far the source is ahead, counted from the start of its newest chunk
	overUntil unit.Instant
	flood     time.Duration // how far its chunks over the budget are ahead, if each takes shortestChunk
}

func (s *Slicer) budgetRate() unit.Rate { return s.cfg.Rate.Times(BudgetFactor) }

// tooLarge reports whether size more bytes would put the source's present chunk over the budget, even if it had come on time.
func (s *Slicer) tooLarge(now unit.Instant, size int) bool {
	passed := min(max(0, now.Sub(s.start.Made)), longestChunk)
	return max(0, s.own.debt-passed)+s.budgetRate().Time(size) > BudgetBurst
}

// charge counts bytes of the source's present chunk. A source that is on time saves up nothing by writing late in a chunk.
func (s *Slicer) charge(now unit.Instant, size int) {
	if passed := now.Sub(s.start.Made); passed <= longestChunk && s.beganAt.Sub(s.start.Made) < tickAfter {
		s.own.debt = max(s.own.debt, passed)
	}
	s.own.debt += s.budgetRate().Time(size)
}

// excess returns how long it will be until the tree can take size more bytes.
func (s *Slicer) excess(now unit.Instant, size int) time.Duration {
	return max(0, s.sent.Backlog(now)+s.budgetRate().Time(size)-BudgetBurst)
}

// Wait returns how long the source should wait before it writes size more bytes. If it does not, its open chunk goes only to the archive.
func (s *Slicer) Wait(now unit.Instant, size int) time.Duration {
	if s.shown() == nil || s.start.Unsure || s.tooLarge(now, size) {
		return 0
	}
	wait := s.excess(now, size)
	s.backlog.held = s.backlog.held || wait > 0
	return wait
}

// drop takes the open chunk from viewers, because it is over the budget. The archive still gets it, unless it is larger than any chunk may be,
// or the source floods the origin with more seconds than pass.
func (s *Slicer) drop(now unit.Instant) {
	c := s.open
	if !c.overBudget {
		s.Dropped++
		s.own.flood = min(s.own.flood+shortestChunk, 2*chunkTime)
	}
	s.idle, s.own.overUntil, c.overBudget = false, now.Add(overBudgetFor), true
	if s.hide(); s.size <= chunk.MaxSize && s.own.flood <= chunkTime {
		return
	}
	if s.cfg.OnDropped != nil {
		s.cfg.OnDropped(c.header.Seq)
	}
	s.AbortChunk()
	s.collect(c, true)
}
