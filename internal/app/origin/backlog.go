package origin

import (
	"time"

	"umbra/internal/base/health"
	"umbra/internal/stream/slicer"
)

const (
	// Chunks that begin pauseAfter apart had a pause between them, and under burstWithin apart they come from a backlog.
	pauseAfter, burstWithin = 1500 * time.Millisecond, 900 * time.Millisecond
	// oldestBacklog is the age up to which a backlog can still reach viewers within 8 s of when it was made.
	oldestBacklog = 6 * time.Second
	// A source that is mostAhead beyond its pause is too fast, and was not merely catching up.
	mostAhead = 2 * time.Second
)

var backlogSkipped = health.Warning{
	Code: "source-backlog", Severity: health.Critical,
	Text:   "The source paused and then sent several seconds at once. They were too old to be live, so viewers saw a gap. The archive gets them.",
	Advice: "Check the encoder's computer, and the network between it and the origin.",
}

// backlog follows a source that catches up after a pause, as an encoder does when its network comes back.
// The tree cannot take all of that at once. So the origin reads it at the pace of its budget, where it
// would drop the chunks of a source that is simply too fast or too large.
type backlog struct {
	beganAt  time.Time     // the source's newest chunk
	held     time.Duration // how long the origin has made that chunk wait
	behind   time.Duration // how far the source trails real time
	limit    time.Duration // the most that its pause explains; zero if it is not catching up
	bursting bool          // chunks have come faster than real time since the pause
}

// beginChunk takes how far the source is ahead of its budget.
func (b *backlog) beginChunk(now time.Time, ahead time.Duration) {
	step, own := now.Sub(b.beganAt), now.Sub(b.beganAt)-b.held
	switch b.behind += step - time.Second; {
	case b.beganAt.IsZero():
		*b = backlog{}
	case own > pauseAfter:
		if !b.bursting {
			b.behind = step - time.Second
		}
		b.limit, b.bursting = b.behind+time.Second, false
	case b.limit == 0 || b.behind > b.limit || b.behind < -mostAhead || own > burstWithin && ahead < slicer.BudgetBurst/5:
		*b = backlog{}
	case own < burstWithin:
		b.bursting = true
	}
	b.beganAt, b.held = now, 0
}

// admit says what to do with bytes that would put the source so far ahead of its budget.
// It returns how long they should wait, or the age of a backlog that is too old to be shown.
func (b *backlog) admit(ahead time.Duration) (wait, tooOld time.Duration) {
	switch wait = ahead - slicer.BudgetBurst; {
	case wait <= 0 || !b.bursting || b.held+wait > slicer.BudgetBurst:
		return 0, 0
	case b.behind > oldestBacklog-slicer.BudgetBurst+time.Second: // the budget's burst has gone out already
		tooOld, *b = b.behind, backlog{beganAt: b.beganAt}
		return 0, tooOld
	}
	b.held += wait
	return wait + time.Millisecond, 0
}
