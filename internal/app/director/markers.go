package director

// The console's markers.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"umbra/internal/app/httpapi"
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

// mark sets a marker, or moves the one that has this name. With Move false, it asks first.
func (d *Director) mark(call httpapi.Call, body struct {
	Name, Time string
	Move       *bool
}) error {
	name, err := d.markerToChange(body.Name)
	if err != nil {
		return err
	}
	timeMS, err := ParseTime(body.Time)
	if err != nil {
		return err
	}
	return d.decide(call, func(dr *draft) error {
		standsMS, standsAs := readTimed(dr.Get(markerKey(name)).Value)
		switch {
		case standsMS == 0 && len(dr.Values(markerKind)) >= maxMarkers:
			return fmt.Errorf("a show has at most %d markers: remove one first", maxMarkers)
		case standsMS != 0 && body.Move != nil && !*body.Move:
			return httpapi.NeedsConfirming("%s is already marked, at %s UTC.", standsAs, time.UnixMilli(standsMS).UTC().Format(time.TimeOnly))
		}
		value := timedValue(cmp.Or(timeMS, dr.nowMS()), name)
		dr.putMarker(d.archivedAt(name), name, value)
		if timeMS == 0 {
			dr.carryOut = func() error {
				d.clicks[markerKey(name)] = click{value, d.localTime().Add(-time.Since(call.Arrived))}
				return nil
			}
		}
		return nil
	})
}

func (d *Director) unmark(call httpapi.Call, body named) error {
	name, err := d.markerToChange(body.Name)
	if err != nil {
		return err
	}
	return d.decide(call, func(dr *draft) error {
		dr.putMarker(d.archivedAt(name), name, "")
		return nil
	})
}

// markerToChange checks a marker's name, and that markers may still change. They choose frames, so a closed archive fixes them.
func (d *Director) markerToChange(name string) (string, error) {
	if err := d.parts.Archive.CheckOpen(); err != nil {
		return "", err
	}
	return markerName(name)
}

// archivedAt returns the version of the archive's moment with this name, or zero.
func (d *Director) archivedAt(name string) unit.Instant {
	log, _ := d.parts.Archive.DecisionLog()
	return unit.Instant(byMarker(log.Marks)[markerKey(name)].Seq)
}

// putMarker gives a marker a value, or with the empty one removes it. Each time that it has had stays under a key
// of its own, so that none is lost when the marker is moved, here or at the other origin during a split.
func (d *draft) putMarker(after unit.Instant, name, value string) {
	for _, had := range []string{d.Get(markerKey(name)).Value, value} {
		if had != "" {
			d.put(decision.KeyOf(decision.MarkedKind, had), had)
		}
	}
	d.putAfter(after, markerKey(name), value)
}

// earlierMarkers returns the times that markers have had and no longer have, the one that was last in use first.
func earlierMarkers(set decision.Set) []httpapi.Marker {
	earlier := []httpapi.Marker{}
	for _, value := range slices.Backward(set.Values(decision.MarkedKind)) {
		timeMS, name := readTimed(value)
		if standsMS, _ := readTimed(set.Get(markerKey(name)).Value); standsMS != timeMS {
			earlier = append(earlier, httpapi.Marker{Name: name, TimeMS: timeMS})
		}
	}
	return earlier
}
