package peer

import "time"

const (
	// loadEvery is how often the node is told how busy it has been.
	loadEvery = 250 * time.Millisecond
	// longestTurn is the most that one turn counts for. The process was frozen in any that took longer.
	longestTurn = 250 * time.Millisecond
)

// load adds up the time that the turns take. They run one at a time, so further cores do not add to the time that there is for them.
type load struct {
	since, turnBegan time.Time
	busy             time.Duration
}

// turnEnded counts a turn. Once in loadEvery it returns the sum and the span that it covers, and otherwise a span of zero.
func (l *load) turnEnded(now time.Time) (busy, span time.Duration) {
	l.busy += min(now.Sub(l.turnBegan), longestTurn)
	if now.Sub(l.since) < loadEvery {
		return 0, 0
	}
	busy, span = l.busy, now.Sub(l.since)
	l.busy, l.since = 0, now
	return busy, span
}
