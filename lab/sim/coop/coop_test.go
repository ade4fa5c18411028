package coop

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/sync/semaphore"

	"umbra/internal/base/unit"

	"umbra/internal/base/task"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// play runs a task until nothing is due.
func play(main func(context.Context)) *Scheduler {
	now := time.Unix(1e9, 0)
	s := New(func() time.Time { return now }, [32]byte{})
	s.Go(func() { main(task.Env{Scheduler: s}.Background()) })
	for at, ever := s.Due(); ever; at, ever = s.Due() {
		now = at
		s.Run()
	}
	return s
}

// story uses every way of waiting, and tells what happened when.
func story(ctx context.Context) (told []string) {
	began := task.Now(ctx)
	tell := func(what ...any) { told = append(told, fmt.Sprintln(task.Since(ctx, began), what)) }

	timed, cancel := task.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	ended := make(chan string, 1)
	task.AfterFunc(timed, func() { ended <- "ended" })
	tell(task.AfterFunc(timed, func() { panic("stopped") })(), task.Of(ctx).After(time.Second, func() { panic("stopped") })())
	tell(task.Sleep(timed, time.Second))
	tell(task.RecvBy(timed, ended, began.Add(2*time.Second)))
	limiter := unit.NewLimiter(1, 5)
	tell(task.Pace(timed, limiter, 5), task.Pace(timed, limiter, 2) != nil)
	tell(task.Sleep(timed, time.Hour), timed.Err(), task.Take(timed, ended))
	tell(task.Pace(ctx, limiter, 3))

	group, failed := task.WithGroup(ctx)
	group.SetLimit(2)
	full, sem := make(chan int, 1), semaphore.NewWeighted(2)
	tell(task.Send(ctx, full, 1), task.Acquire(ctx, sem, 2))
	group.Go(func() { task.Sleep(ctx, time.Second); sem.Release(1) })
	group.Try(func() error { task.Sleep(ctx, 4*time.Second); return errors.New("first") })
	group.Try(func() error { task.Done(failed); return errors.New("second") })
	tell(task.Acquire(failed, sem, 1))
	tell(task.Send(failed, full, 2), task.Acquire(failed, sem, 1), group.Wait())
	return told
}

func TestWaitsEndAsTheRealOnesDo(t *testing.T) {
	var real, simulated []string
	synctest.Test(t, func(t *testing.T) { real = story(t.Context()) })
	play(func(ctx context.Context) { simulated = story(ctx) }).Kill()
	if len(real) < 9 || !slices.Equal(real, simulated) {
		t.Errorf("real:\n%v\nsimulated:\n%v", real, simulated)
	}
}

func TestKillUnwindsEveryTask(t *testing.T) {
	var mu sync.Mutex
	unwound := 0
	s := play(func(ctx context.Context) {
		group := task.NewGroup(ctx)
		defer group.Wait()
		for range 3 {
			group.Go(func() {
				defer func() { unwound++ }()
				task.Lock(ctx, &mu)
				defer mu.Unlock()
				task.Done(ctx)
				t.Error("a killed task went on")
			})
		}
		task.Done(ctx)
	})
	if s.Kill(); unwound != 3 {
		t.Errorf("%d tasks were unwound", unwound)
	}
}

func TestAPanicComesOutWithItsStack(t *testing.T) {
	defer func() {
		if text := fmt.Sprint(recover()); !strings.Contains(text, "broken") || !strings.Contains(text, "coop_test.go") {
			t.Error(text)
		}
	}()
	play(func(context.Context) { panic("broken") })
}
