package pictures

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
)

// Resume has a viewer that has just been made ask for the places and the turn of an earlier one with the same key, which ended so long ago.
func (v *Viewer) Resume(now unit.Instant, r *wire.Resumption, away time.Duration) {
	v.Full.Resume(now, r, away)
	if r.Places[chunk.Small] != nil && v.cfg.Small != nil && away <= tuning.ReturnWithin {
		v.neededAt = now
		v.join(now)
		v.viewer.Resume(now, r, away)
	}
}
