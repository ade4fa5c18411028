package lane

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// TimedAtOnce is the most peers that have a turn together, unless the downlink is known to carry all their bursts.
const TimedAtOnce = 4

const (
	// A peer keeps its turn until it has been quiet for turnLingers.
	turnLingers = 220 * time.Millisecond
	// The rough figures of the peers that are timed together add up to at most togetherTop,
	// and to at most togetherTimes the highest one seen, which the downlink is known to carry.
	togetherTop   = 36 * unit.Mbps
	togetherTimes = 3
	// A round that was timed beside others counts only if it reaches agreesAt of the peer's rough figure.
	// After one that does not, peers are timed one at a time for singlyFor.
	agreesAt  = 0.85
	singlyFor = time.Minute
)

// turns decides which peers may send paced rounds to one Timer. Most downlinks carry several uploads at once,
// and a queued joiner cannot be let in before it has been timed.
type turns struct {
	spare       unit.Rate // that the downlink is known to have for bursts
	held        []turn
	highest     unit.Rate
	singlyUntil unit.Instant
}

type turn struct {
	from     wire.ConnID
	rough    unit.Rate
	until    unit.Instant
	together bool // another peer has had a turn during this one
}

// of returns the peer's turn, or nil.
func (ts *turns) of(now unit.Instant, from wire.ConnID) *turn {
	ts.held = slices.DeleteFunc(ts.held, func(t turn) bool { return now >= t.until })
	if i := slices.IndexFunc(ts.held, func(t turn) bool { return t.from == from }); i >= 0 {
		return &ts.held[i]
	}
	return nil
}

// extend keeps the peer's turn going, and reports whether it has one.
func (ts *turns) extend(now unit.Instant, from wire.ConnID) bool {
	t := ts.of(now, from)
	if t != nil {
		t.until = now.Add(turnLingers)
	}
	return t != nil
}

// take reports whether a peer with the given rough figure may go on.
func (ts *turns) take(now unit.Instant, from wire.ConnID, rough unit.Rate) bool {
	if ts.extend(now, from) {
		return true
	}
	ts.highest = max(ts.highest, rough)
	sum, together := rough, len(ts.held) > 0
	for _, t := range ts.held {
		sum += t.rough
	}
	if len(ts.held) < maxOpenRounds/2 && min(sum, togetherTop*unit.Rate(len(ts.held)+1)) <= ts.spare { // no burst is faster than togetherTop
		ts.held = append(ts.held, turn{from, rough, now.Add(turnLingers), false})
		return true
	}
	if together && (now < ts.singlyUntil || len(ts.held) >= TimedAtOnce || sum > min(togetherTop, togetherTimes*ts.highest)) {
		return false
	}
	for i := range ts.held {
		ts.held[i].together = true
	}
	ts.held = append(ts.held, turn{from, rough, now.Add(turnLingers), together})
	return true
}

// spoiled reports whether other peers' rounds may have slowed one that arrived at the given rate. That ends the peer's turn.
func (ts *turns) spoiled(now unit.Instant, from wire.ConnID, rate unit.Rate) bool {
	t := ts.of(now, from)
	if t == nil || !t.together || rate >= min(t.rough, FirstTop).Times(agreesAt) {
		return false
	}
	t.until, ts.singlyUntil = now, now.Add(singlyFor)
	return true
}
