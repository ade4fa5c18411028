package station

import (
	"context"
	"maps"
	"slices"
	"time"

	"umbra/internal/base/task"
)

// lookOut keeps a watch scanning during a pass, which lasts as long as the origin is away, so that no file comes and goes unseen.
// before is what the last scan found, and pause is the rest after it. It answers for every file that waits and is not among
// those that are being added. The result ends the scanning, and hands those files back.
func (s *adder) lookOut(ctx context.Context, before, adding []file, pause time.Duration) (end func()) {
	if !s.Watch {
		return func() {}
	}
	s.mu.Lock()
	since := maps.Clone(s.left)
	for _, f := range adding {
		delete(since, f)
	}
	arrivals := slices.DeleteFunc(slices.Clone(s.waitingFiles), func(f file) bool { return since[f].IsZero() })
	s.waitingFiles = slices.Clone(adding)
	s.mu.Unlock()
	scanner := task.NewGroup(ctx)
	ctx, stop := context.WithCancel(ctx)
	scanner.Go(func() {
		earlier := make(map[fileLocation]file, len(before))
		for _, f := range before {
			if since[f].IsZero() {
				earlier[f.source()] = f
			}
		}
		for task.Sleep(ctx, pause) {
			var found []file
			found, pause = s.timedScan()
			for _, f := range goneAmong(arrivals, found) {
				s.noteGone(f, since[f])
			}
			arrivals = slices.DeleteFunc(found, func(f file) bool {
				old, was := earlier[f.source()]
				return was && s.standsFor(old, f)
			})
			since = firstSeen(arrivals, since, s.env.Now())
		}
	})
	return func() {
		stop()
		scanner.Wait()
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, f := range arrivals {
			s.left[f], s.waitingFiles = since[f], append(s.waitingFiles, f)
		}
	}
}

// standsFor reports whether a file's state before the pass answers for its present one. It does if
// it is still to be added, or if no more than a new mode or hard link tells them apart.
func (s *adder) standsFor(old, now file) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, left := s.left[old]
	return left || old.size == now.size && old.time == now.time
}

// firstSeen dates each of the files as before, or else now.
func firstSeen(files []file, before map[file]time.Time, now time.Time) map[file]time.Time {
	since := make(map[file]time.Time, len(files))
	for _, f := range files {
		if since[f] = before[f]; since[f].IsZero() {
			since[f] = now
		}
	}
	return since
}
