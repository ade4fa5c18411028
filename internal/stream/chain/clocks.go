package chain

import (
	"math"
	"slices"
	"time"

	"umbra/internal/base/unit"
)

// A clock is what a chunk's Run names. Clocks that have met have one root.
type clock struct {
	root  *clock
	ahead time.Duration // of the root
	// A root has the date of the earliest chunk.
	began unit.Instant
	// It also has the corrections of its dates, the latest last.
	corrections []correction
}

// A correction moves a root's dates from a given one on.
type correction struct {
	from unit.Instant
	by   time.Duration
}

// Clocks is what the records of a whole show say of its clocks.
type Clocks map[uint64]*clock

// ClocksOf reads the records of chunks that are sorted by number.
func ClocksOf[C Placed](chunks []C) Clocks { return clocksOf(placesOf(chunks)) }

func clocksOf(places []Place) Clocks {
	cs := Clocks{}
	var changes []Place
	for i, p := range places {
		if i == 0 || p.Link != places[i-1].Link || p.Run != places[i-1].Run {
			changes = append(changes, p)
			for _, m := range RecordOf(p.Link).Met {
				cs.meet(cs.of(p), m)
			}
		}
	}
	for _, p := range changes {
		c := cs.of(p)
		c.root.began = min(c.root.began, p.Time.Add(-c.ahead))
		if r := RecordOf(p.Link); r.Corrected {
			from := unit.Instant(math.MinInt64)
			if r.CorrectedFrom != 0 {
				from = r.CorrectedFrom.Add(-c.ahead)
			}
			c.root.corrections = append(c.root.corrections, correction{from, r.Correction + c.ahead})
		}
	}
	return cs
}

// Date returns when a chunk began. That differs from its signed time if the origin's computer was set to the right time later.
func (cs Clocks) Date(p Place) unit.Instant {
	c := cs.of(p)
	onRoot := p.Time.Add(-c.ahead)
	for _, fix := range slices.Backward(c.root.corrections) {
		if onRoot >= fix.from {
			return onRoot.Add(fix.by)
		}
	}
	return p.Time
}

// OtherDates returns when a chunk began if a correction that does not reach back to it holds for it after all.
// An origin limits a correction whenever it may have been paused, and it cannot know whether it was.
func (cs Clocks) OtherDates(p Place) (dates []unit.Instant) {
	c := cs.of(p)
	onRoot := p.Time.Add(-c.ahead)
	for _, fix := range slices.Backward(c.root.corrections) {
		if onRoot >= fix.from {
			break
		}
		dates = append(dates, onRoot.Add(fix.by))
	}
	return slices.Compact(dates)
}

// Ahead returns how far a chunk's clock is ahead of another, if the records compare the two.
func (cs Clocks) Ahead(p Place, of uint64) (ahead time.Duration, known bool) {
	own, other := cs.of(p), cs.named(of)
	return own.ahead - other.ahead, own.root == other.root
}

func (cs Clocks) of(p Place) *clock { return cs.named(p.Clock()) }

func (cs Clocks) named(run uint64) *clock {
	if cs[run] == nil {
		cs[run] = &clock{began: unit.Never}
		cs[run].root = cs[run]
	}
	return cs[run]
}

// meet gives the other clock, and all that it has met, the root of own.
func (cs Clocks) meet(own *clock, m Meeting) {
	other := cs.named(m.Run)
	former, step := other.root, own.ahead+m.Ahead-other.ahead
	if former == own.root {
		return
	}
	for _, c := range cs {
		if c.root == former {
			c.root, c.ahead = own.root, c.ahead+step
		}
	}
}
