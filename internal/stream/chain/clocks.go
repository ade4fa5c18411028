package chain

import (
	"strconv"
	"time"

	"umbra/internal/base/unit"
)

// A clock is what a chunk's Run names. Clocks that have met have one root.
type clock struct {
	root  *clock
	ahead time.Duration // of the root
	// A root has the date of the earliest chunk.
	began unit.Instant
	// It also has the latest correction of its dates, if corrected is set.
	correction time.Duration
	corrected  bool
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
			c.root.correction, c.root.corrected = r.Correction+c.ahead, true
		}
	}
	return cs
}

// Date returns when a chunk began. That differs from its signed time if the origin's computer was set to the right time later.
func (cs Clocks) Date(p Place) unit.Instant {
	if c := cs.of(p); c.root.corrected {
		return p.Time.Add(c.root.correction - c.ahead)
	}
	return p.Time
}

func (cs Clocks) of(p Place) *clock {
	run, _ := strconv.ParseUint(p.Run, 16, 64)
	return cs.named(run)
}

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
