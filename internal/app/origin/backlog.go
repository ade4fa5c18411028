package origin

import (
	"time"

	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/tree/failover"
)

var backlogSkipped = health.Warning{
	Code: "source-backlog", Severity: health.Critical,
	Text:   "The source paused or was held up, and several seconds came too late to be live, so viewers saw a gap. The archive gets them.",
	Advice: "Check the encoder's computer, and the network between it and the origin.",
}

// awaitBudget holds back a source that is catching up, until size more bytes fit the stream's budget.
func (f *feed) awaitBudget(size int) {
	var wait time.Duration
	f.whileOnAir(func(node *failover.Broadcaster, now unit.Instant) { wait = node.Feed.Wait(now, size) })
	if wait > 0 {
		time.Sleep(wait + time.Millisecond)
	}
}

// noticeLate reports whether a chunk has gone only to the archive since the last call, because the source was late.
func (s *source) noticeLate(node *failover.Broadcaster) bool {
	before := s.late
	if s.late = 0; node.Acting() != nil {
		s.late = node.Acting().Slicer.Late
	}
	return s.late > before
}
