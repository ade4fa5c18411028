package origin

import (
	"context"
	"encoding/json"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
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

// versionBytes bounds what withVersions adds, since notes are sent every other second.
const versionBytes = 600

// withVersions adds the decisions themselves to what the audience is told of them, as far as they fit. The title and the countdown
// come first, and then the latest. An origin that is restored from its key can then tell them from older ones that the other origin has.
func withVersions(shown []byte, set decision.Set) []byte {
	var page []byte
	room := min(versionBytes, slicer.MaxNotes-len(shown)-1)
	add := func(d decision.Decision) {
		if longer := d.Append(page); d.Basis == decision.Decided && len(longer) <= room {
			page = longer
		}
	}
	add(set.Get(titleKey))
	add(set.Get(startsKey))
	for _, d := range set.All() {
		if d.Key == announcementKey || d.Key.Kind() == markerKind || d.Key.Kind() == telescopeKind {
			add(d)
		}
	}
	return chunk.JoinNotes(shown, page)
}

// recalled returns what an earlier run's notes show of its decisions. Those that came without their versions replace only what the flags say.
// The run may not have heard of a later decision. But too low a rate drops seconds of the show, so a higher one counts as decided when the notes were signed.
func recalled(s *chunk.Slice, cfg Config) []decision.Decision {
	var p programme
	shown, page := chunk.SplitNotes(s.Payload())
	json.Unmarshal(shown, &p) // empty notes are no JSON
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
	return append(d.made, decision.ReadPage(page)...)
}
