package station

import (
	"context"
	"slices"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/task"
)

// lookOut keeps a watch scanning during a call to the archive, which lasts as long as the line is down, so that no file comes and goes unseen.
// before is what the last scan found, and pause is the rest after it. The result ends the scanning.
func (s *adder) lookOut(ctx context.Context, before []file, pause time.Duration) (end func()) {
	if !s.Watch {
		return func() {}
	}
	scanner := task.NewGroup(ctx)
	ctx, stop := context.WithCancel(ctx)
	scanner.Go(func() {
		for task.Sleep(ctx, pause) {
			last, changes := before, s.folders.changes
			if before, pause = s.timedScan(false); s.folders.changes == changes {
				continue
			}
			earlier := indexScan(slices.Concat(last, s.folders.touched)).at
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

// awaitNew awaits the files of which it is plain, without the archive's help, that the receipt lacks them. No pass runs at the same time.
func (s *adder) awaitNew(files []file) {
	for _, f := range files {
		_, read := s.read[f]
		alike := func(it catalogue.Item) bool {
			return it.Size == f.size && (it.Time == f.time || it.Time == f.listedTime())
		}
		if !read && !s.gaveUp(f) && !slices.ContainsFunc(s.versions[f.name], alike) {
			s.await(f)
		}
	}
}

// stopAwaiting is for the files of a scan that turn out to need no adding.
func (s *adder) stopAwaiting(scan, stillLeft []file) {
	stays := map[file]bool{}
	for _, f := range stillLeft {
		stays[f] = true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range scan {
		if !stays[f] {
			delete(s.left, f)
		}
	}
}
