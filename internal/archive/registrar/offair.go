package registrar

import (
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// offAir is a stretch that this origin signed after the broadcast had been ended at the other one, which it could not reach.
type offAir struct {
	from unit.Instant
	last uint64 // the stretch is in this chunk's epoch
}

// EndedAt says that the operator ended the broadcast at that time. What the origin has signed since, and given to nobody, is not archived.
func (f *Feed) EndedAt(at unit.Instant) {
	if s := f.spool.Load(); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		if chunk.EpochOf(s.newest) == f.epoch.Load() {
			s.offAir = append(s.offAir, offAir{at, s.newest})
		}
	}
}

func (s *spool) isOffAir(f *catalogue.File) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return f.Facts.Unseen && slices.ContainsFunc(s.offAir, func(o offAir) bool {
		return unit.Instant(f.Time) > o.from && f.Seq <= o.last && chunk.EpochOf(f.Seq) == chunk.EpochOf(o.last)
	})
}
