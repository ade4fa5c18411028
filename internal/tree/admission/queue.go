package admission

import (
	"cmp"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// queue knows the joiners of one class that wait, only from the times at which it has told them to come back.
//
// One address must not take all the room. After tuning.ManyJoins joins from an address,
// its further joiners are crowded, and wait in a second line that gets what the first leaves.
type queue struct {
	first, second line
	admitted      meter // over about tuning.PaceMemory
	newcomers     meter // hosts that have joined, over about tuning.DemandMemory
}

// A line has a step for each stepTime until the longest pause is over.
const (
	stepTime = tuning.QuickRound
	steps    = int64(tuning.MostQueueRetry/stepTime) + 4
)

type line struct {
	due    [steps]waiters // by the step in which they come back
	passed int64          // the last step that has been emptied
	all    waiters
	front  front
}

type waiters struct {
	count  int
	oldest unit.Instant // when the first of them began to wait
}

func (w *waiters) add(more waiters) {
	w.count, w.oldest = w.count+more.count, min(cmp.Or(w.oldest, more.oldest), cmp.Or(more.oldest, w.oldest))
}

func stepOf(t unit.Instant) int64 { return int64(t) / int64(stepTime) }

func (l *line) round(now unit.Instant) {
	for l.passed = max(l.passed, stepOf(now)-steps); l.passed < stepOf(now)-1; {
		l.passed++
		l.due[l.passed%steps] = waiters{}
	}
	if l.front.expire(now); l.all.count > 0 {
		l.all = waiters{}
		for _, w := range l.due {
			l.all.add(w)
		}
	}
}

// longest returns how long the first in line has waited.
func (l *line) longest(now unit.Instant) time.Duration { return now.Sub(cmp.Or(l.all.oldest, now)) }

func (q *queue) length() int { return q.first.all.count + q.second.all.count }

func (q *queue) round(now unit.Instant, since time.Duration) {
	q.admitted.decay(since / (tuning.PaceMemory / time.Second))
	q.newcomers.decay(since / (tuning.DemandMemory / time.Second))
	q.first.round(now)
	q.second.round(now)
}

// lineOf returns a joiner's line, and how many wait in a line before that.
func (q *queue) lineOf(j joiner) (own *line, before int) {
	if j.crowded {
		return &q.second, q.first.all.count
	}
	return &q.first, 0
}

// admits lets joiners in as the spare permits allow, those that have waited longest first.
func (q *queue) admits(now unit.Instant, j joiner, spare int) bool {
	own, before := q.lineOf(j)
	if spare -= before; j.crowded && j.waited < tuning.KeptFromCrowdedFor {
		spare -= int(min(q.newcomers, tuning.MostKeptFromCrowded))
	}
	// The more room there is for the length of the line, the shorter the wait that is enough.
	length := max(1, own.all.count)
	bar := time.Duration(float64(own.longest(now))*(1-6*float64(spare)/float64(length))) - time.Second
	return (spare >= length || j.waited >= bar) && own.front.takesTurn(now, now.Add(-j.waited), spare)
}

// add records that a joiner must pause, and returns a guess at its wait, or zero.
func (q *queue) add(now unit.Instant, j joiner, pause time.Duration) (wait time.Duration) {
	own, before := q.lineOf(j)
	if q.admitted >= 1 {
		ahead := float64(before) + float64(own.all.count)*max(0, 1-float64(j.waited)/float64(own.longest(now)+1))
		wait = pause + time.Duration(ahead/float64(q.admitted)*float64(tuning.PaceMemory))
	}
	one := waiters{1, now.Add(-j.waited)}
	own.due[stepOf(now.Add(pause))%steps].add(one)
	own.all.add(one)
	own.front.note(now, one.oldest, pause)
	return wait
}
