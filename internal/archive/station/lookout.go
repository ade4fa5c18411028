package station

import (
	"context"
	"time"

	"umbra/internal/base/task"
)

// lookOut keeps a watch scanning during a pass, which lasts as long as the origin is away, so that no file comes and goes unseen.
// before is what the last scan found, and pause is the rest after it. The result ends the scanning.
func (s *adder) lookOut(ctx context.Context, before []file, pause time.Duration) (end func()) {
	if !s.Watch {
		return func() {}
	}
	scanner := task.NewGroup(ctx)
	ctx, stop := context.WithCancel(ctx)
	scanner.Go(func() {
		for task.Sleep(ctx, pause) {
			earlier := indexScan(before).at
			before, pause = s.timedScan()
			s.reportGone(before)
			for _, f := range before {
				// A new mode or hard link does not make a new file.
				if old, was := earlier[f.source()]; !was || old.size != f.size || old.time != f.time || f.isOtherThan(old) {
					s.await(f)
				}
			}
		}
	})
	return func() {
		stop()
		scanner.Wait()
	}
}

// await counts a file among those that wait to be added, and returns what is known of it.
func (s *adder) await(f file) sighting {
	s.mu.Lock()
	w, known := s.left[f]
	s.mu.Unlock()
	if !known {
		w = sight(f, s.env.Now(), s.env.Now())
		s.mu.Lock()
		s.left[f] = w
		s.mu.Unlock()
	}
	return w
}
