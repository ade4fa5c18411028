package origin

import (
	"context"
	"encoding/json"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree/decision"
)

// lostDisk reports whether the origin was restored from its key alone. A backup has the other origin to tell it everything.
func (o *origin) lostDisk() bool { return o.recordLost && o.cfg.Backup == nil }

// recaller returns failover.BroadcasterConfig.Recall.
func (o *origin) recaller() func(*chunk.Slice) {
	notes := make(chan *chunk.Slice, 8)
	o.Go(func(ctx context.Context) error {
		for {
			select {
			case s := <-notes:
				if o.merge(missed(s, o.director.decisions(), o.cfg.Upload)...); o.lostDisk() {
					o.merge(recalled(s, o.cfg)...)
				}
			case <-ctx.Done():
				return nil
			}
		}
	})
	return func(s *chunk.Slice) {
		select {
		case notes <- s:
		default:
		}
	}
}

// versionBytes bounds what withVersions adds, since notes are sent every other second.
const versionBytes = 600

// withVersions adds the decisions themselves to what the audience is told of them, as far as they fit. The rate, the title and the countdown
// come first, and then the latest. An origin that has missed them can then learn them from viewers, and tell them from older ones.
func withVersions(shown []byte, set decision.Set) []byte {
	var page []byte
	room := min(versionBytes, slicer.MaxNotes-len(shown)-1)
	add := func(d decision.Decision) {
		if longer := d.Append(page); d.Basis != 0 && len(longer) <= room {
			page = longer
		}
	}
	add(set.Get(decision.Rate))
	add(set.Get(titleKey))
	add(set.Get(startsKey))
	for _, d := range set.All() {
		if d.Key == announcementKey || d.Key.Kind() == markerKind || d.Key.Kind() == telescopeKind {
			add(d)
		}
	}
	return chunk.JoinNotes(shown, page)
}

// missed returns the decisions that came with another run's notes. A flag that is only assumed may be new,
// and too low a rate drops seconds of the show, so they do not lower such a rate. Nor do they raise it beyond the upload.
func missed(s *chunk.Slice, own decision.Set, upload unit.Rate) []decision.Decision {
	_, page := chunk.SplitNotes(s.Payload())
	return slices.DeleteFunc(decision.ReadPage(page), func(d decision.Decision) bool {
		rate := decision.Set{}.Merge(d).Rate()
		return d.Key == decision.Rate && (checkRate("the rate", rate, upload) != nil || own.Get(d.Key).Basis == decision.Assumed && rate < own.Rate())
	})
}

// recalled returns what else the notes show an origin that has lost its disk. It replaces only what the flags say, since the run may not have
// heard of a later decision. But a higher rate that came with no decision counts as decided when the notes were signed.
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
	dated := decision.Set{}.Merge(decision.ReadPage(page)...).Get(decision.Rate).Basis == decision.Decided
	if !dated && s.Rate > cfg.Rate && checkRate("the rate", s.Rate, cfg.Upload) == nil {
		d.put(decision.Rate, decision.RateValue(s.Rate))
	}
	for i := range d.made {
		if d.made[i].Key != decision.Rate {
			d.made[i].Basis = decision.Recalled
		}
	}
	return d.made
}
