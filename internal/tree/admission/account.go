package admission

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

const (
	window     = tuning.AdmissionRounds
	windowTime = window * tuning.QuickRound
)

// account keeps the room in one set of slots: all of the tree's, or those that one class of viewer can reach.
// It combines the summaries' totals with the origin's own answers of the last few seconds.
type account struct {
	room       int // safe slots beyond the reserve, as the summaries have it
	size, safe uint32
	tight      bool
	pressedAt  unit.Instant
	rounds     [window]gateRound // the present one first
	wanted     float64           // recent joins to the first queue
}

type gateRound struct {
	orphans        int     // questions from viewers that have lost their parent
	cutOff         int     // of those, the ones from viewers that are about to lose chunks
	admitted, weak int     // let in; and of those, the ones not known to bring a slot
	pending, owed  float64 // of those, the ones that are not in the summaries yet; and the slots that they take, net
	queues         [2]queueTally
	room           int // as the round began
}

// One address must not take all the room. After tuning.ManyJoins joins from an address,
// its further joiners wait in a second queue, which is served after the first.
const (
	firstQueue = iota
	secondQueue
)

// queueTally is what the answers to one queue's joiners add up to.
type queueTally struct {
	waiting time.Duration // sum of the pauses given to its joiners
	longest time.Duration // the longest wait seen
}

// length estimates how many are waiting: by Little's law, the pauses handed out over the time that took.
func (q queueTally) length() int { return int(q.waiting / windowTime) }

func (a *account) total() (sum gateRound) {
	for _, r := range a.rounds {
		sum.weak, sum.owed, sum.orphans = sum.weak+r.weak, sum.owed+r.owed, sum.orphans+r.orphans
		sum.cutOff += r.cutOff
		for i, q := range r.queues {
			sum.queues[i] = queueTally{sum.queues[i].waiting + q.waiting, max(sum.queues[i].longest, q.longest)}
		}
	}
	return sum
}

// queue estimates how many are waiting in all.
func (a *account) queue() int {
	queues := a.total().queues
	return queues[firstQueue].length() + queues[secondQueue].length()
}

// spare returns how many more joiners without upload the tree can take.
func (a *account) spare() int { return a.room - int(a.total().owed) }

// newRoom returns the room that has not been there for a whole window. A subtree that moves is counted twice for a moment.
func (a *account) newRoom() (slots int) {
	for _, r := range a.rounds {
		slots = max(slots, a.room-r.room)
	}
	return slots
}

// update begins a round, with the viewers in these slots and the number of slots at the usual fill and at the safe one.
func (a *account) update(now unit.Instant, size, slots, safe uint32) {
	copy(a.rounds[1:], a.rounds[:])
	a.rounds[0] = gateRound{}
	// When the tree grows, the oldest of the pending joiners have reached the summaries.
	shown := float64(size) - float64(a.size)
	for i := window - 1; i > 0 && shown > 0; i-- {
		if r := &a.rounds[i]; r.pending > 0 {
			settled := min(shown, r.pending)
			r.owed -= r.owed * settled / r.pending
			r.pending, shown = r.pending-settled, shown-settled
		}
	}
	a.size = size
	a.safe, a.wanted = safe, a.wanted*(1-float64(tuning.QuickRound)/float64(tuning.DemandMemory))
	a.room = int(safe) - int(tuning.OrphanReserve*float64(safe)) - int(size)
	a.rounds[0].room = a.room
	fill := float64(int(size)+max(0, int(a.total().owed))+a.queue()) / float64(max(slots, 1))
	if fill > tuning.EasyFill {
		a.pressedAt = now
	}
	a.tight = fill > tuning.TightFill || a.tight && fill > tuning.AmpleFill && now.Sub(a.pressedAt) < tuning.EaseAfter
}

// keptForOrphans returns the slots, beyond the reserve, that joiners without upload may not have now. Orphans
// are not in the summaries, so their slots look free. Anyone can claim to be one, hence the bounds.
func (a *account) keptForOrphans() int {
	total := a.total()
	kept := min(total.orphans, tuning.MostOrphanSlots)
	if a.tight && total.cutOff > 0 {
		kept = max(kept, min(int(tuning.CutOffReserve*float64(a.safe)), tuning.MostCutOffSlots))
	}
	return kept
}

// admits lets in at once a joiner that brings room. Others come in as room allows, those that have waited longest first.
func (a *account) admits(j joiner) bool {
	spare, queues := a.spare(), a.total().queues
	spare -= a.keptForOrphans()
	if j.queue == secondQueue {
		spare -= queues[firstQueue].length() + int(min(a.wanted, tuning.FirstQueueReserve*float64(a.safe))) + a.newRoom()
	}
	queue := max(1, queues[j.queue].length())
	if j.slots > 0 || spare >= queue {
		return true
	}
	// The more room there is for the length of the queue, the shorter the wait that is enough.
	bar := time.Duration(float64(queues[j.queue].longest)*(1-6*float64(spare)/float64(queue))) - time.Second
	return spare > 0 && j.waited >= bar
}

// count records that a joiner has been sent to a slot.
func (a *account) count(j joiner) {
	r := &a.rounds[0]
	if j.slots == 0 {
		r.weak++
	}
	r.admitted++
	r.pending++
	r.owed += 1 - float64(min(j.slots, tuning.MaxSlots))
}

// enqueue fills in the answer to a joiner that must wait.
func (a *account) enqueue(j joiner, w *wire.Welcome, retryRate int) {
	total := a.total()
	own, before := total.queues[j.queue], 0
	if j.queue == secondQueue {
		before = total.queues[firstQueue].length()
	}
	w.Verdict = wire.Queued
	w.Retry = min(max(time.Duration(before+own.length())*time.Second/time.Duration(retryRate), tuning.LeastQueueRetry), tuning.MostQueueRetry)
	if total.weak > 0 {
		ahead := float64(before) + float64(own.length())*max(0, 1-float64(j.waited)/float64(own.longest+1))
		w.Wait = w.Retry + time.Duration(ahead/float64(total.weak)*float64(windowTime))
	}
	q := &a.rounds[0].queues[j.queue]
	q.waiting, q.longest = q.waiting+w.Retry, max(q.longest, j.waited)
}
