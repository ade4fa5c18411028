package fabric

import "time"

// tick is the switch's step. A shard wakes once a tick and does all that is
// due, which costs far less than waking for each datagram.
const tick = time.Millisecond

// wheel holds bundles until their tick. Those of one tick keep their order.
// The links' queues bound how many it holds.
type wheel struct {
	slots [2048][]timed
	next  int64 // the first tick that has not been emptied
}

type timed struct {
	tick   int64
	bundle *bundle
}

// add files a bundle. One that is more than a turn away waits in its slot for
// a later turn.
func (w *wheel) add(at time.Duration, b *bundle) {
	t := timed{max(int64((at+tick-1)/tick), w.next), b}
	slot := &w.slots[t.tick%int64(len(w.slots))]
	*slot = append(*slot, t)
}

// expire calls do for every bundle that is due. do may add bundles.
func (w *wheel) expire(now time.Duration, do func(*bundle)) {
	for ; w.next <= int64(now/tick); w.next++ {
		slot := &w.slots[w.next%int64(len(w.slots))]
		kept := 0
		for i := 0; i < len(*slot); i++ {
			if t := (*slot)[i]; t.tick > w.next {
				(*slot)[kept] = t
				kept++
			} else {
				do(t.bundle)
			}
		}
		clear((*slot)[kept:])
		*slot = (*slot)[:kept]
	}
}
