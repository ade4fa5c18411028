package registrar

import (
	"context"
	"maps"
	"slices"
	"sync"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/task"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// offAir has the stretches that this origin signed after the broadcast had been ended at the other one, which it could not reach.
// The zero value is ready for concurrent use.
type offAir struct {
	mu        sync.Mutex
	stretches []stretch
}

// stretch takes in the chunks that earlier runs left, and those up to last in its epoch.
type stretch struct {
	from, to unit.Instant
	last     uint64
}

// OffAir says when the broadcast was ended. What the origin has signed for that time so far, and given to nobody, is not archived.
func (f *Feed) OffAir(from, to unit.Instant) {
	o := stretch{from: from, to: to}
	if s := f.spool.Load(); s != nil {
		s.mu.Lock()
		if chunk.EpochOf(s.newest) == f.epoch.Load() {
			o.last = s.newest
		}
		s.mu.Unlock()
	}
	f.offAir.mu.Lock()
	defer f.offAir.mu.Unlock()
	f.offAir.stretches = append(f.offAir.stretches, o)
}

func (o *offAir) all() []stretch {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.stretches
}

func (s *stream) isOffAir(f *catalogue.File) bool {
	one, _ := rangeOf(f.Name)
	return f.Facts.Unseen && slices.ContainsFunc(s.feed.offAir.all(), func(o stretch) bool {
		signedBefore := f.Seq <= o.last && chunk.EpochOf(f.Seq) == chunk.EpochOf(o.last) || slices.ContainsFunc(s.spool.inherited, one.Overlaps)
		return unit.Instant(f.Time) > o.from && unit.Instant(f.Time) < o.to && signedBefore
	})
}

// dropOffAir takes such chunks out of the spool without waiting for keepers, since a restart forgets the stretches.
func (s *stream) dropOffAir(ctx context.Context) {
	for seen := 0; task.Sleep(ctx, s.Tick/12); {
		if count := len(s.feed.offAir.all()); count > seen && s.spool.dropIf(ctx, s.isOffAir) {
			seen = count
		}
	}
}

// dropIf removes the waiting chunks that meet a test. It reports whether that was all of them: one may be being deposited.
func (s *spool) dropIf(ctx context.Context, drop func(*catalogue.File) bool) (all bool) {
	s.mu.Lock()
	files := slices.Sorted(maps.Keys(s.waiting))
	s.mu.Unlock()
	all = true
	for _, file := range files {
		switch item, err := s.read(file); {
		case ctx.Err() != nil:
			return false
		case err != nil || !drop(&item.File):
		case s.take(file):
			s.remove(file)
		default:
			all = false
		}
	}
	return all
}

// take is next for a given file. It fails if that has left the queue.
func (s *spool) take(file string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.queue, file)
	if i >= 0 {
		s.queue = slices.Delete(s.queue, i, i+1)
	}
	return i >= 0
}
