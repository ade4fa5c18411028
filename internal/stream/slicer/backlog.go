package slicer

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
)

// Ahead returns how far the source will be ahead of its budget once it has written size more bytes.
// Write drops the open chunk if that is over BudgetBurst.
func (s *Slicer) Ahead(now unit.Instant, size int) time.Duration {
	return s.budget.Backlog(now) + s.budgetRate().Time(size)
}

// SkipBacklog says that what the source sends now is so old that it is no longer live. It goes only to the
// archive, starting with the open chunk, until chunks come at their own pace again.
func (s *Slicer) SkipBacklog(now unit.Instant, age time.Duration) {
	s.allow(now.Add(-age), age)
	if c := s.open; c != nil {
		s.unshown.begin(c.header)
		s.unshown.write(slices.Concat(append(c.parts, c.pending)...))
	}
	s.skip()
	s.settleAt = now.Add(settleFor)
}
