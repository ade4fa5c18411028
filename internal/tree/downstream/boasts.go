package downstream

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// untakenFor is how long many free slots may stand unchanged in a tight tree before they are doubted.
const untakenFor = 2 * time.Second

// vacancy follows the free slots that a child says it has.
type vacancy struct {
	free  uint16
	since unit.Instant
}

// doubts reports whether the child goes on offering many slots that nobody takes, though room is tight and it has not shown the upload for them.
func (v *vacancy) doubts(now unit.Instant, free uint16, tight, shown bool) bool {
	if free != v.free || free < tuning.ProbedSlots || !tight || shown {
		*v = vacancy{free, now}
	}
	return now.Sub(v.since) >= untakenFor
}

// withoutBoast returns a summary whose sender is no longer named to orphans, who have no time for false places.
// One permit is left. If the slots are real, its holder takes one, and that change ends the doubt.
func withoutBoast(s *wire.Summary) *wire.Summary {
	own := func(o wire.Offer) bool { return o.ID == s.Self.ID }
	kept := *s
	kept.Self.Free, kept.Self.Room = 0, 0
	kept.Fallbacks = slices.DeleteFunc(slices.Clone(s.Fallbacks), own)
	kept.Free = slices.DeleteFunc(slices.Clone(s.Free), own)
	if i := slices.IndexFunc(s.Free, own); i >= 0 {
		batch := s.Free[i]
		batch.Free, batch.Room = min(batch.Free, 1), min(batch.Room, 1)
		kept.Free = append(kept.Free, batch)
	}
	return &kept
}
