// Package coop runs the tasks of one simulated process as coroutines: one at a
// time, and in an order that depends on nothing but what they do.
package coop

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"
)

// mostIdle coroutines are kept with their grown stacks, for the next tasks.
const mostIdle = 8

// Scheduler is a task.Scheduler. Time passes only between its calls of Run.
type Scheduler struct {
	// Skew is how far the wall clock is off.
	Skew time.Duration

	now   func() time.Time
	start time.Time
	rng   *rand.Rand

	runnable []*coroutine // first come, first run
	waiting  []wait       // in the order that they began to
	idle     []*coroutine
	current  *coroutine
	due      time.Time // the earliest deadline; zero if there is none
	poked    bool
	killed   bool
}

type coroutine struct {
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool

	work func() // nil once it has returned
	met  bool   // it was ready before the deadline
}

// A wait is apart from its coroutine, since every poll reads all of them.
type wait struct {
	*coroutine
	ready func() bool
	until time.Duration // from the scheduler's start; forever if there is no deadline
}

const forever = time.Duration(math.MaxInt64)

// New returns a scheduler with no tasks.
func New(now func() time.Time, seed [32]byte) *Scheduler {
	return &Scheduler{now: now, start: now(), rng: rand.New(rand.NewChaCha8(seed))}
}

func (s *Scheduler) Now() time.Time   { return s.now() }
func (s *Scheduler) Wall() time.Time  { return s.now().Add(s.Skew) }
func (s *Scheduler) Rand() *rand.Rand { return s.rng }

// Poke says that something outside the tasks has changed what one may wait for.
func (s *Scheduler) Poke() { s.poked = true }

// Due is when Run next has something to do.
func (s *Scheduler) Due() (at time.Time, ever bool) {
	if s.poked {
		return s.now(), true
	}
	return s.due, !s.due.IsZero()
}

func (s *Scheduler) Go(work func()) {
	if s.killed {
		return
	}
	var c *coroutine
	if n := len(s.idle) - 1; n >= 0 {
		c, s.idle = s.idle[n], s.idle[:n]
	} else {
		c = new(coroutine)
		c.resume, c.stop = iter.Pull(func(yield func(struct{}) bool) { s.serve(c, yield) })
	}
	c.work, s.runnable, s.poked = work, append(s.runnable, c), true
}

func (s *Scheduler) serve(c *coroutine, yield func(struct{}) bool) {
	defer func() {
		// The caller of Run gets the panic, but would not get its stack.
		if cause := recover(); cause != nil && !s.killed {
			panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
		}
	}()
	for c.yield = yield; ; {
		c.work()
		if c.work = nil; !yield(struct{}{}) {
			return
		}
	}
}

func (s *Scheduler) Await(deadline time.Time, ready func() bool) bool {
	const unwind = "the process was killed"
	if s.killed {
		panic(unwind)
	}
	if ready() {
		return true
	}
	c, until := s.current, forever
	if !deadline.IsZero() {
		until = deadline.Sub(s.start)
	}
	s.waiting = append(s.waiting, wait{c, ready, until})
	if !c.yield(struct{}{}) {
		panic(unwind)
	}
	return c.met
}

// Run runs tasks until all of them wait. A task's panic comes out of it.
func (s *Scheduler) Run() {
	for s.poll(); len(s.runnable) > 0; s.poll() {
		for i := 0; i < len(s.runnable); i++ {
			c := s.runnable[i]
			s.current = c
			if c.resume(); c.work != nil {
				continue
			}
			if len(s.idle) < mostIdle {
				s.idle = append(s.idle, c)
			} else {
				c.stop()
			}
		}
		s.runnable = s.runnable[:0]
	}
	s.poked = false
}

// poll makes runnable those whose wait is over.
func (s *Scheduler) poll() {
	now, due := s.now().Sub(s.start), forever
	s.waiting = slices.DeleteFunc(s.waiting, func(w wait) bool {
		if met := w.ready(); met || w.until <= now {
			w.met, s.runnable = met, append(s.runnable, w.coroutine)
			return true
		}
		due = min(due, w.until)
		return false
	})
	if s.due = (time.Time{}); due != forever {
		s.due = s.start.Add(due)
	}
}

// Kill ends every task where it stands. Their deferred calls do run, as far as
// they can without waiting, so the caller first cuts off the disk and the network.
func (s *Scheduler) Kill() {
	s.killed = true
	all := slices.Clone(s.runnable)
	for _, w := range s.waiting {
		all = append(all, w.coroutine)
	}
	for _, c := range append(all, s.idle...) {
		c.stop()
	}
	s.runnable, s.waiting, s.idle, s.due, s.poked = nil, nil, nil, time.Time{}, false
}
