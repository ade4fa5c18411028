package reserve

import (
	"time"

	"umbra/internal/net/wire"
)

const (
	// remainderShare is about the part of a home audience's upload that makes no whole slot.
	remainderShare = 0.2
	// replaceIn is how soon remainders are called on to take the place of the whole slots that are kept.
	replaceIn = time.Second
	// releaseIn is how soon those that are not needed are let go. That is slow, because their children must move.
	releaseIn = time.Minute
)

// remainders decides how many viewers of the full picture join the small tree only to relay it, with upload that makes no whole slot.
// That upload costs nobody a place. But each such viewer downloads the small picture too, so they are called on only as they are needed.
type remainders struct {
	scarce bool    // whole slots are
	called float64 // the part of them, from 0 to 1
}

// steer takes the largest class's figures: its full tree, the share of whole slots that it keeps, and the part of its supply that it lacks.
func (r *remainders) steer(since time.Duration, full *wire.ClassTotals, share, lacking float64) {
	r.scarce = full.Room < full.Fed/2 || r.scarce && full.Room < full.Fed
	switch {
	case !r.scarce:
		r.called -= since.Seconds() / releaseIn.Seconds()
	case share > 0:
		r.called += share / remainderShare * since.Seconds() / replaceIn.Seconds()
	default:
		r.called += lacking / remainderShare * since.Seconds() / releaseIn.Seconds()
	}
	r.called = min(max(r.called, 0), 1)
}

// least returns the smallest remainder that is wanted, or zero if none is. The largest are called on first.
func (r *remainders) least(smallest, largest float64) float64 {
	if r.called == 0 {
		return 0
	}
	return max(smallest, largest-r.called*(largest-smallest))
}
