package director

// A broadcast with no keepers has no log but the origins' own. Its viewers then tell an origin of the latest decisions that it has missed.

import (
	"encoding/json"

	"umbra/internal/stream/chunk"
	"umbra/internal/stream/slicer"
	"umbra/internal/tree/decision"
)

// Recall takes another run's notes, which a viewer has shown.
func (d *Director) Recall(s *chunk.Slice) {
	d.learn(missed(s, d.Decisions(), d.cfg.Flags)...)
	if d.cfg.LostDisk {
		d.learn(recalled(s, d.cfg.Flags)...)
	}
}

// versionBytes bounds what withVersions adds, since notes are sent every other second.
const versionBytes = 600

// withVersions adds the decisions themselves to what the audience is told of them, as far as they fit. The rate, the cut, the phones, the title, the countdown
// and the expected audience come first, and then the latest. An origin that has missed them can then learn them from viewers, and tell them from older ones.
func withVersions(shown []byte, set decision.Set) []byte {
	var page []byte
	room := min(versionBytes, slicer.MaxNotes-len(shown)-1)
	add := func(d decision.Decision) {
		if longer := d.Append(page); d.Basis != 0 && len(longer) <= room {
			page = longer
		}
	}
	add(set.Get(decision.Rate))
	add(set.Get(cutKey))
	add(set.Get(onAirKey))
	add(set.Get(phonesKey))
	add(set.Get(titleKey))
	add(set.Get(startsKey))
	add(set.Get(decision.Expected))
	for _, d := range set.All() {
		if d.Key == announcementKey || d.Key.Kind() == markerKind || d.Key.Kind() == telescopeKind {
			add(d)
		}
	}
	return chunk.JoinNotes(shown, page)
}

// missed returns the decisions that came with another run's notes.
func missed(s *chunk.Slice, own decision.Set, flags Flags) []decision.Decision {
	_, page := chunk.SplitNotes(s.Payload())
	return withoutUnfitRate(decision.ReadPage(page), own, flags)
}

// recalled returns what else the notes show an origin that has lost its disk. It replaces only what the flags say, since the run may not have
// heard of a later decision. But a higher rate that came with no decision counts as decided when the notes were signed.
func recalled(s *chunk.Slice, cfg Flags) []decision.Decision {
	var p programme
	shown, page := chunk.SplitNotes(s.Payload())
	json.Unmarshal(shown, &p) // empty notes are no JSON
	d := draft{now: s.Time}
	if d.putProgramme(p); p.Telescope != "" {
		d.put(telescopeKey(p.Telescope), p.Telescope)
		d.put(onAirKey, p.Telescope)
	}
	if p.PhonesOff {
		d.put(phonesKey, phonesValue(true))
	}
	// A higher --stream may be new, and a lower rate would then drop seconds of the show.
	dated := decision.Set{}.Merge(decision.ReadPage(page)...).Get(decision.Rate).Basis == decision.Decided
	if !dated && s.Rate > cfg.Rate && CheckRate("the rate", s.Rate, cfg.Upload) == nil {
		d.put(decision.Rate, decision.RateValue(s.Rate))
	}
	for i := range d.made {
		if d.made[i].Key != decision.Rate {
			d.made[i].Basis = decision.Recalled
		}
	}
	return d.made
}
