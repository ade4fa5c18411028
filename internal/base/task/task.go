// Package task starts goroutines, waits, reads the clock and draws random numbers for the archive. Each
// call does what the standard library does, unless the context carries a Scheduler. Then the same code
// runs in the simulator's time, and in the same way on every run.
//
// So code that the simulator runs must have no go statement, select or blocking channel operation of its
// own, must hold no sync.Mutex while it waits, and must let no decision depend on the order of a map.
// TestTheArchiveKeepsToTheRules checks as much of that as a parser can.
package task

import (
	"context"
	"math/rand/v2"
	"time"
)

// Scheduler runs the tasks of one process, one at a time.
type Scheduler interface {
	Now() time.Time  // never steps
	Wall() time.Time // may be wrong, and may be set
	Rand() *rand.Rand
	Go(func())
	// Await lets other tasks run until ready reports true or, if it is not zero,
	// the deadline comes. It reports the former. ready is called again whenever
	// anything may have changed, but not after it has once been true.
	Await(deadline time.Time, ready func() bool) bool
}

// Env is a context's clock and random source, for code that has no context at hand. The zero value uses
// the real ones.
type Env struct {
	Scheduler Scheduler
	// ClockOffset, if set, is added to the real wall clock. Tests use it to give a process a wrong date.
	ClockOffset func() time.Duration
}

type schedulerKey struct{}

// Of returns the Env that ctx carries.
func Of(ctx context.Context) Env {
	s, _ := ctx.Value(schedulerKey{}).(Scheduler)
	return Env{Scheduler: s}
}

// Background returns a context that carries e, and never ends.
func (e Env) Background() context.Context {
	return context.WithValue(context.Background(), schedulerKey{}, e.Scheduler)
}

// Now is for measuring how long things take.
func (e Env) Now() time.Time {
	if e.Scheduler != nil {
		return e.Scheduler.Now()
	}
	return time.Now()
}

// Since is time.Since.
func (e Env) Since(t time.Time) time.Duration { return e.Now().Sub(t) }

// Wall is the date that the computer believes in, with no monotonic reading.
func (e Env) Wall() time.Time {
	if e.Scheduler != nil {
		return e.Scheduler.Wall()
	}
	if e.ClockOffset != nil {
		return time.Now().Round(0).Add(e.ClockOffset())
	}
	return time.Now().Round(0)
}

// Rand is safe for concurrent use. The real one is the runtime's ChaCha8, which
// the operating system seeds.
func (e Env) Rand() *rand.Rand {
	if e.Scheduler != nil {
		return e.Scheduler.Rand()
	}
	return realRand
}

type runtimeSource struct{}

func (runtimeSource) Uint64() uint64 { return rand.Uint64() }

var realRand = rand.New(runtimeSource{})

// Now is Of(ctx).Now.
func Now(ctx context.Context) time.Time { return Of(ctx).Now() }

// Since is Of(ctx).Since.
func Since(ctx context.Context, t time.Time) time.Duration { return Of(ctx).Since(t) }

// Rand is Of(ctx).Rand.
func Rand(ctx context.Context) *rand.Rand { return Of(ctx).Rand() }

// Go is the go statement.
func Go(ctx context.Context, f func()) { Of(ctx).start(f) }

func (e Env) start(f func()) {
	if e.Scheduler != nil {
		e.Scheduler.Go(f)
	} else {
		go f()
	}
}

// Shuffle puts a list in random order, and returns it.
func Shuffle[T any](e Env, list []T) []T {
	e.Rand().Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// Sample shuffles a list, and returns at most count of its elements.
func Sample[T any](e Env, list []T, count int) []T { return Shuffle(e, list)[:min(count, len(list))] }
