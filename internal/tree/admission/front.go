package admission

import (
	"cmp"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// frontSize is how many of the first in a queue are known one by one.
const frontSize = 64

// front is the head of the queue, highest rank first. It lets a few free slots go in the exact order.
type front []waiter

type waiter struct {
	rank    unit.Instant
	leftAt  unit.Instant // it has left the queue if it has not asked again by then
	hadTurn unit.Instant // when it last did, or zero
}

func (f front) find(rank unit.Instant) (int, bool) {
	return slices.BinarySearchFunc(f, rank, func(w waiter, rank unit.Instant) int { return cmp.Compare(w.rank, rank) })
}

// note takes a joiner that has been told to come back after a pause. Nobody waits for one whose pause is long.
func (f *front) note(now unit.Instant, rank unit.Instant, pause time.Duration) {
	i, found := f.find(rank)
	if pause > tuning.OrderedRetry || i == frontSize {
		return
	}
	if !found {
		*f = slices.Insert((*f)[:min(len(*f), frontSize-1)], i, waiter{rank: rank})
	}
	(*f)[i].leftAt = now.Add(pause + tuning.OrderedRetry)
}

func (f *front) expire(now unit.Instant) {
	*f = slices.DeleteFunc(*f, func(w waiter) bool { return now > w.leftAt && now.Sub(w.hadTurn) > tuning.TurnLasts })
}

// takesTurn reports whether fewer joiners than there are spare permits rank above this one. Those that have
// lately had their turn do not count: if they are still here, the slot was of no use to them, and must not stay empty.
func (f front) takesTurn(now unit.Instant, rank unit.Instant, spare int) bool {
	i, found := f.find(rank)
	for _, w := range f[:i] {
		if now.Sub(w.hadTurn) > tuning.TurnLasts {
			spare--
		}
	}
	if spare > 0 && found {
		f[i].hadTurn = now
	}
	return spare > 0
}
