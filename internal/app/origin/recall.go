package origin

import (
	"context"
	"encoding/json"

	"umbra/internal/stream/chunk"
	"umbra/internal/tree/decision"
)

// lostDisk reports whether the origin was restored from its key alone. A backup has the other origin to tell it everything.
func (o *origin) lostDisk() bool { return o.recordLost && o.cfg.Backup == nil }

// recaller returns tree.BroadcasterConfig.Recall.
func (o *origin) recaller() func(*chunk.Slice) {
	if !o.lostDisk() {
		return nil
	}
	slices := make(chan *chunk.Slice, 8)
	o.Go(func(ctx context.Context) error {
		for {
			select {
			case s := <-slices:
				o.merge(recalled(s, o.cfg)...)
			case <-ctx.Done():
				return nil
			}
		}
	})
	return func(s *chunk.Slice) {
		select {
		case slices <- s:
		default:
		}
	}
}

// recalled returns what an earlier run's notes show of its decisions. Most replace only what the flags say.
// The run may not have heard of a later decision. But too low a rate drops seconds of the show, so a higher one counts as decided when the notes were signed.
func recalled(s *chunk.Slice, cfg Config) []decision.Decision {
	var p programme
	json.Unmarshal(s.Payload(), &p) // empty notes are no JSON
	d := draft{now: s.Time}
	if d.putProgramme(p); p.Telescope != "" {
		d.put(telescopeKey(p.Telescope), p.Telescope)
		d.put(onAirKey, p.Telescope)
	}
	// A higher --stream may be new, and a lower rate would then drop seconds of the show.
	if s.Rate > cfg.Rate && checkRate("the rate", s.Rate, cfg.Upload) == nil {
		d.put(decision.Rate, decision.RateValue(s.Rate))
	}
	for i := range d.made {
		if d.made[i].Key != decision.Rate {
			d.made[i].Basis = decision.Recalled
		}
	}
	return d.made
}
