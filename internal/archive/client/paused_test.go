package client

import (
	"context"
	"testing"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/base/task"
)

// oneTask is a Scheduler that runs each new task to its end at once, so that time passes only as its owner says.
type oneTask struct {
	task.Scheduler
	now time.Time
}

func (s *oneTask) Now() time.Time                            { return s.now }
func (s *oneTask) Go(f func())                               { f() }
func (s *oneTask) Await(_ time.Time, ready func() bool) bool { return ready() }

func TestAQuestionThatFailedInThePeersOwnPauseIsAskedAgain(t *testing.T) {
	for pause, wantAnswer := range map[time.Duration]bool{0: false, hedgeAfter: false, 9 * time.Second: true, time.Hour: true} {
		clock, asked := &oneTask{now: time.Unix(1e9, 0)}, 0
		_, err := race(task.Env{Scheduler: clock}.Background(), new(Remote), []rpc.Contact{{}}, 1, 1, func(context.Context, rpc.Contact) (bool, error) {
			if asked++; asked == 1 {
				clock.now = clock.now.Add(pause)
				return false, rpc.ErrUnreachable
			}
			return true, nil
		})
		if (err == nil) != wantAnswer {
			t.Errorf("after a pause of %v, it asked %d times and ended with %v", pause, asked, err)
		}
	}
}
