package director

// Each marker is also one of the archive's moments, which the replay and searches use, and which "umbra archive mark" can correct.

import (
	"slices"
	"time"

	"umbra/internal/archive"
	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

type momentExchange struct {
	sent map[decision.Key]unit.Instant
	// A moment that was never a marker stays off the viewers' screens. The log of an earlier release
	// does not say which those are, so an origin that has lost its disk takes all from before this time.
	restoreBefore unit.Instant
}

// read returns the moments that are later than their markers.
func (x momentExchange) read(set decision.Set, log archive.DecisionLog) (later []decision.Decision) {
	// Every release that logs the rate logs each marker too.
	if slices.ContainsFunc(log.Settings, func(s catalogue.Setting) bool { return s.Key == string(decision.Rate) }) {
		x.restoreBefore = 0
	}
	for _, m := range log.Marks {
		theirs := decision.Decision{Key: markerKey(m.Name), Basis: decision.Decided, At: unit.Instant(m.Seq)}
		if !m.Time.IsZero() {
			theirs.Value = timedValue(m.Time.UnixMilli(), m.Name)
		}
		own := set.Get(theirs.Key)
		if _, err := markerName(m.Name); err == nil && decision.Compare(theirs, own) > 0 && (own.Key != "" || theirs.Value != "" && theirs.At < x.restoreBefore) {
			later = append(later, theirs)
		}
	}
	return later
}

func byMarker(archived []catalogue.Mark) map[decision.Key]catalogue.Mark {
	marks := make(map[decision.Key]catalogue.Mark, len(archived))
	for _, m := range archived {
		marks[markerKey(m.Name)] = m
	}
	return marks
}

// lacked returns the markers that are later than their moments, and the records that bring those up to date.
func (x momentExchange) lacked(set decision.Set, archived []catalogue.Mark) (markers []decision.Decision, records []catalogue.File) {
	marks := byMarker(archived)
	for _, d := range set.All() {
		m, known := marks[d.Key]
		if d.Key.Kind() != markerKind || d.Basis != decision.Decided || d.At <= max(unit.Instant(m.Seq), x.sent[d.Key]) || d.Value == "" && !known {
			continue
		}
		m.Time = time.Time{}
		if d.Value != "" {
			timeMS, name := readTimed(d.Value)
			m.Name, m.Time = name, time.UnixMilli(timeMS)
		}
		if record, err := m.Decision(); err == nil {
			record.Seq = uint64(d.At)
			markers, records = append(markers, d), append(records, record)
		}
	}
	return markers, records
}
