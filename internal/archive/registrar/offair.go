package registrar

import (
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// offAir is a stretch that this origin signed after the broadcast had been ended at the other one, which it could not reach.
type offAir struct {
	from, to unit.Instant
	last     uint64 // the stretch is in this chunk's epoch
}

// OffAir says when the broadcast was ended. What the origin has signed for that time so far, and given to nobody, is not archived.
func (f *Feed) OffAir(from, to unit.Instant) {
	if s := f.spool.Load(); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		if chunk.EpochOf(s.newest) == f.epoch.Load() {
			s.offAir = append(s.offAir, offAir{from, to, s.newest})
		}
	}
}

func (s *spool) isOffAir(f *catalogue.File) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return f.Facts.Unseen && slices.ContainsFunc(s.offAir, func(o offAir) bool {
		return unit.Instant(f.Time) > o.from && unit.Instant(f.Time) < o.to && f.Seq <= o.last && chunk.EpochOf(f.Seq) == chunk.EpochOf(o.last)
	})
}
