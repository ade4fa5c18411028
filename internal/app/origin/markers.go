package origin

// The console's markers, which are also the archive's moments.

import (
	"errors"
	"fmt"
	"time"

	"umbra/internal/archive/catalogue"
	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
)

const markerKind = "marker"

func markerKey(name string) decision.Key {
	return decision.KeyOf(markerKind, catalogue.Moment{Name: name}.Key())
}

func markerName(text string) (string, error) {
	name, err := oneLine("a marker's name", text, maxMarkerName)
	if err != nil {
		return "", err
	} else if name == "" {
		return "", errors.New("a marker needs a name")
	}
	_, err = catalogue.Moment{Name: name}.Decision()
	return name, err
}

// mark sets a marker, or moves the one that has this name.
func (o *origin) mark(body struct{ Name, Time string }) error {
	name, err := markerName(body.Name)
	if err != nil {
		return err
	}
	timeMS, err := ParseTime(body.Time)
	if err != nil {
		return err
	}
	return o.decide(func(d *draft) error {
		if d.Get(markerKey(name)).Value == "" && len(d.Values(markerKind)) >= maxMarkers {
			return fmt.Errorf("a show has at most %d markers: remove one first", maxMarkers)
		}
		if timeMS == 0 {
			timeMS = d.nowMS()
		}
		d.putAfter(o.archivedAt(name), markerKey(name), timedValue(timeMS, name))
		return nil
	})
}

func (o *origin) unmark(body named) error {
	name, err := markerName(body.Name)
	if err != nil {
		return err
	}
	return o.decide(func(d *draft) error {
		d.putAfter(o.archivedAt(name), markerKey(name), "")
		return nil
	})
}

// archivedAt returns the version of the archive's moment with this name, or zero.
func (o *origin) archivedAt(name string) unit.Instant {
	archived, _ := o.keep.Marks()
	for _, m := range archived {
		if markerKey(m.Name) == markerKey(name) {
			return unit.Instant(m.Seq)
		}
	}
	return 0
}

// markExchange merges the markers with the archive's moments, as it would with the other origin's. A record's Seq is its version.
type markExchange struct {
	sent map[decision.Key]unit.Instant
	// A moment that was never a marker stays off the viewers' screens. An origin that has lost its disk cannot tell, and takes all from before this time.
	restoreBefore unit.Instant
}

// exchange records the markers that the archive lacks, and returns the moments that are later than their markers.
func (x *markExchange) exchange(set decision.Set, archived []catalogue.Mark, record func(catalogue.Mark) error) (later []decision.Decision) {
	byKey := map[decision.Key]catalogue.Mark{}
	for _, m := range archived {
		theirs := decision.Decision{Key: markerKey(m.Name), Basis: decision.Decided, At: unit.Instant(m.Seq)}
		if byKey[theirs.Key] = m; !m.Time.IsZero() {
			theirs.Value = timedValue(m.Time.UnixMilli(), m.Name)
		}
		own := set.Get(theirs.Key)
		if _, err := markerName(m.Name); err == nil && decision.Compare(theirs, own) > 0 && (own.Key != "" || theirs.Value != "" && theirs.At < x.restoreBefore) {
			later = append(later, theirs)
		}
	}
	if x.sent == nil {
		x.sent = map[decision.Key]unit.Instant{}
	}
	for _, own := range set.All() {
		m, known := byKey[own.Key]
		if own.Key.Kind() != markerKind || own.Basis != decision.Decided || own.At <= max(unit.Instant(m.Seq), x.sent[own.Key]) || own.Value == "" && !known {
			continue
		}
		if m.Seq, m.Time = uint64(own.At), (time.Time{}); own.Value != "" {
			timeMS, name := readTimed(own.Value)
			m.Name, m.Time = name, time.UnixMilli(timeMS)
		}
		if record(m) == nil {
			x.sent[own.Key] = own.At
		}
	}
	return later
}
