package admission

import (
	"cmp"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// queue knows the joiners of one class that wait, only from the times at which it has told them to come back.
//
// One address must not take all the room. After tuning.ManyJoins joins from an address, its further joiners are crowded, and
// rank below the others. A school or a carrier looks the same, so where the others must wait too, crowded joiners rise to their rank.
type queue struct {
	due    [steps]waiters // by the step in which they come back
	passed int64          // the last step that has been emptied
	all    waiters
	front  front

	// These count over about tuning.PaceMemory.
	admitted  meter
	risen     meter // crowded joiners that have risen to the others' rank
	newcomers meter // hosts that have joined for the first time
}

// A queue has a step for each stepTime until the longest pause is over.
const (
	stepTime = tuning.QuickRound
	steps    = int64(tuning.MostQueueRetry/stepTime) + 4
)

type waiters struct {
	crowded int
	others  int
	oldest  unit.Instant // when the first of the others began to wait
}

func (w *waiters) add(more waiters) {
	w.crowded, w.others = w.crowded+more.crowded, w.others+more.others
	w.oldest = min(cmp.Or(w.oldest, more.oldest), cmp.Or(more.oldest, w.oldest))
}

func stepOf(t unit.Instant) int64 { return int64(t) / int64(stepTime) }

func (q *queue) round(now unit.Instant, since time.Duration) {
	for _, m := range [...]*meter{&q.admitted, &q.risen, &q.newcomers} {
		m.decay(since / (tuning.PaceMemory / time.Second))
	}
	for q.passed = max(q.passed, stepOf(now)-steps); q.passed < stepOf(now)-1; {
		q.passed++
		q.due[q.passed%steps] = waiters{}
	}
	q.front.expire(now)
	if q.length() > 0 {
		q.all = waiters{}
		for _, w := range q.due {
			q.all.add(w)
		}
	}
}

// longest returns how long the first in line has waited, of those that are not crowded.
func (q *queue) longest(now unit.Instant) time.Duration { return now.Sub(cmp.Or(q.all.oldest, now)) }

func (q *queue) length() int { return q.all.crowded + q.all.others }

// raise gives a crowded joiner the others' rank, if they have long to wait and it has waited as long. Up to half of the turns go that way.
func (q *queue) raise(now unit.Instant, j *joiner) {
	if longest := q.longest(now); j.crowded && longest >= tuning.PaceMemory && j.waited >= longest && q.risen < q.admitted/2 {
		j.crowded, j.waited = false, longest-time.Millisecond
		q.risen++
	}
}

// kept returns the slots that crowded joiners leave for hosts that have yet to come: twice as many as have lately come.
func (q *queue) kept() int { return int(2 * q.newcomers) }

// admits lets joiners in as the spare permits allow, highest rank first.
func (q *queue) admits(now unit.Instant, j joiner, spare int) bool {
	if j.crowded {
		return spare-q.kept() > q.all.others && q.front.takesTurn(now, j.rank(now), spare-q.kept())
	}
	// The more room there is for the length of the line, the shorter the wait that is enough.
	length := max(1, q.all.others)
	bar := time.Duration(float64(q.longest(now))*(1-6*float64(spare)/float64(length))) - time.Second
	return (spare >= length || j.waited >= bar) && q.front.takesTurn(now, j.rank(now), spare)
}

// add records that a joiner must pause, and returns a guess at its wait, or zero.
func (q *queue) add(now unit.Instant, j joiner, pause time.Duration) (wait time.Duration) {
	one, ahead := waiters{crowded: 1}, float64(q.all.others+q.all.crowded/2)
	if !j.crowded {
		one = waiters{others: 1, oldest: now.Add(-j.waited)}
		ahead = float64(q.all.others) * max(0, 1-float64(j.waited)/float64(q.longest(now)+1))
	}
	if q.admitted >= 1 {
		wait = pause + time.Duration(ahead/float64(q.admitted)*float64(tuning.PaceMemory))
	}
	q.due[stepOf(now.Add(pause))%steps].add(one)
	q.all.add(one)
	q.front.note(now, j.rank(now), pause)
	return wait
}
