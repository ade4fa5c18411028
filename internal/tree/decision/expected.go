package decision

import (
	"fmt"
	"time"

	"umbra/internal/base/unit"
)

// Expected is the key of the operator's Expectation.
const Expected Key = "expected"

const (
	// roomAhead is how long before a rush the origin begins to keep room. Nobody is moved down, so that room comes
	// only from those who join or leave. In this time, an audience that loses a tenth each minute frees two thirds of its slots.
	roomAhead = 10 * time.Minute
	// roomAfter is how long it waits for a rush that is late.
	roomAfter = 5 * time.Minute
)

// Expectation is the operator's word that so many people will watch by some time. The zero value says nothing.
type Expectation struct {
	Viewers int   `json:"viewers"`
	AtMS    int64 `json:"at_ms"` // Unix milliseconds on the origin's clock
}

// Value returns a value for Expected.
func (e Expectation) Value() string {
	if e.Viewers == 0 {
		return ""
	}
	return fmt.Sprintf("%d %d", e.AtMS, e.Viewers)
}

// RoomKept returns from when and until when room is kept for those people.
func (e Expectation) RoomKept() (from, until unit.Instant) {
	at := unit.Instant(e.AtMS * int64(time.Millisecond))
	return at.Add(-roomAhead), at.Add(roomAfter)
}

// Over reports whether that time has passed.
func (e Expectation) Over(now unit.Instant) bool {
	_, until := e.RoomKept()
	return now > until
}

// Due returns the audience that room is kept for now, or zero.
func (e Expectation) Due(now unit.Instant) int {
	if from, until := e.RoomKept(); now < from || now > until {
		return 0
	}
	return e.Viewers
}

// Expectation returns the operator's last.
func (s Set) Expectation() (e Expectation) {
	fmt.Sscan(s.Get(Expected).Value, &e.AtMS, &e.Viewers) // the empty value leaves both zero
	return e
}
