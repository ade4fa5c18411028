package director

// Which telescopes the show wanted at each time in the past. A sender may bring its seconds hours later.

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"umbra/internal/app/peer"
	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
	"umbra/internal/tree/failover"
)

// newChoices returns lasting copies of the latest cut and of what last went on air, if the set lacks them. Both origins make the same.
func newChoices(set decision.Set) (copies []decision.Decision) {
	for _, d := range []decision.Decision{set.Get(cutKey), set.Get(onAirKey)} {
		if d = choiceOf(d); d.Basis == decision.Decided && decision.Compare(d, set.Get(d.Key)) > 0 {
			copies = append(copies, d)
		}
	}
	return copies
}

// choiceOf returns the lasting copy of a cut, or of a note of what went on air.
func choiceOf(d decision.Decision) decision.Decision {
	d.Key, d.Value = decision.KeyOf(decision.ChosenKind, fmt.Sprint(d.Key, d.At)), string(d.Key)+":"+d.Value
	return d
}

// leastSetBack is more than a control's date and a note's can be out of order on one clock.
const leastSetBack = 3 * time.Second

// chosenOnFormat is the value of a decision of decision.ChosenOnKind: a clock, and a date on it.
const chosenOnFormat = "%x %d"

func chosenOnKey(choice decision.Decision) decision.Key {
	return decision.KeyOf(decision.ChosenOnKind, string(choice.Key))
}

// dated returns a cut, a note of what went on air or the copy of one, together with when it was made. A clock that was set back makes its version later than that.
func dated(d decision.Decision, clock uint64, now unit.Instant) []decision.Decision {
	choice := d
	if d.Key.Kind() != decision.ChosenKind {
		choice = choiceOf(d)
	}
	return []decision.Decision{d, {Key: chosenOnKey(choice), Value: fmt.Sprintf(chosenOnFormat, clock, min(now, d.At)), Basis: decision.Decided, At: d.At}}
}

// clockStartOf is the key of a decision which says where a clock began among the choices. Dates cannot, since any clock may have been wrong.
func clockStartOf(clock uint64) decision.Key {
	return decision.KeyOf(decision.ChosenOnKind, fmt.Sprintf("start %x", clock))
}

// ClockStart returns the decision that a clock has begun after all the choices in the set, unless there are none or it has one.
// Its value is the clock, and the version of the last choice.
func ClockStart(set decision.Set, clock uint64, now unit.Instant) []decision.Decision {
	last := slices.IndexFunc(set.All(), func(d decision.Decision) bool { return d.Key.Kind() == decision.ChosenKind })
	if last < 0 || set.Get(clockStartOf(clock)).Key != "" {
		return nil
	}
	version := set.All()[last].At
	return []decision.Decision{set.Next(max(now, version), clockStartOf(clock), fmt.Sprintf(chosenOnFormat, clock, version))}
}

// noteClock logs the start of each clock on which this origin has the show on air. The caller holds d.applying.
func (d *Director) noteClock(s peer.Status) {
	set, clock := d.Decisions(), d.clockRun()
	if ended, _ := set.Ended(); ended || clock == d.notedClock {
		return
	}
	if d.notedClock = clock; clock != 0 && !StandsBy(s) {
		d.Merge(ClockStart(set, clock, s.OriginNow)...)
	}
}

// clockRun names the clock that gives the broadcast's time here.
func (d *Director) clockRun() (run uint64) {
	d.parts.Peer.DoOrigin(func(node *failover.Broadcaster, _ unit.Instant) { run = node.ClockRun() })
	return run
}

// sightings remembers when this process first had each choice. The zero value is ready for concurrent use.
type sightings struct{ first sync.Map }

func (s *sightings) note(set decision.Set) {
	for _, d := range set.All() {
		if d.Key.Kind() == decision.ChosenKind {
			s.first.LoadOrStore(d.Key, time.Now())
		}
	}
}

// KnownSince returns when this process first had a choice. It cannot have been made later, whatever its date.
func (d *Director) KnownSince(choice decision.Key) (_ time.Time, known bool) {
	first, _ := d.choices.first.Load(choice)
	since, known := first.(time.Time)
	return since, known
}

// A choice is a cut by the operator, or a telescope going on air.
type choice struct {
	when      ChoiceDate
	isCut     bool
	telescope string
}

// ChoiceDate says when a choice was made.
type ChoiceDate struct {
	Key decision.Key
	At  unit.Instant
	// Clock is the one that gave At. It is zero if that is not known, and At is then the choice's version.
	Clock uint64
	// SetBack says that an earlier choice had a later date.
	SetBack bool
	// Precedes has the clocks that are known to have begun after it.
	Precedes []uint64
}

// Choices are in the order in which they were made.
type Choices []choice

// ChoicesAmong picks them from decisions in any order. The archive's log has older ones than a set keeps.
func ChoicesAmong(decisions []decision.Decision) (choices Choices) {
	dates := map[decision.Key]string{}
	starts := map[uint64]unit.Instant{} // for each clock, the version of the last choice before it
	for _, d := range decisions {
		if d.Key.Kind() != decision.ChosenOnKind {
			continue
		}
		dates[d.Key] = d.Value
		var clock uint64
		var version unit.Instant
		if fmt.Sscanf(d.Value, chosenOnFormat, &clock, &version); d.Key == clockStartOf(clock) {
			starts[clock] = version
		}
	}
	for _, d := range slices.SortedFunc(slices.Values(decisions), decision.Compare) {
		if d.Key.Kind() == decision.ChosenKind {
			when := ChoiceDate{Key: d.Key, At: d.At}
			fmt.Sscanf(dates[chosenOnKey(d)], chosenOnFormat, &when.Clock, &when.At) // the first five releases noted neither
			when.SetBack = d.At.Sub(when.At) > leastSetBack
			for clock, version := range starts {
				if d.At <= version {
					when.Precedes = append(when.Precedes, clock)
				}
			}
			key, telescope, _ := strings.Cut(d.Value, ":")
			choices = append(choices, choice{when, decision.Key(key) == cutKey, telescope})
		}
	}
	return choices
}

// Cuts returns those that the operator made.
func (choices Choices) Cuts() Choices {
	return slices.DeleteFunc(slices.Clone(choices), func(c choice) bool { return !c.isCut })
}

// Changes returns those that are of another telescope than the one before.
func (choices Choices) Changes() (changes Choices) {
	for i := 1; i < len(choices); i++ {
		if !strings.EqualFold(choices[i].telescope, choices[i-1].telescope) {
			changes = append(changes, choices[i])
		}
	}
	return changes
}

// Dates returns when each choice was made.
func (choices Choices) Dates() (dates []ChoiceDate) {
	for _, c := range choices {
		dates = append(dates, c.when)
	}
	return dates
}

// Redated returns the choices with other dates, in the same order.
func (choices Choices) Redated(date func(ChoiceDate) unit.Instant) Choices {
	choices = slices.Clone(choices)
	for i, c := range choices {
		choices[i].when.At = date(c.when)
	}
	return choices
}

// outranks reports whether one telescope has a better right to be on air than another. The one that the operator
// last cut to has the best, and those that have stood in since follow in the order in which they first did.
func (choices Choices) outranks(one, other string) (better bool) {
	settled := false
	for _, c := range choices {
		isOne, isOther := strings.EqualFold(c.telescope, one), strings.EqualFold(c.telescope, other)
		if c.isCut || !settled {
			better, settled = isOne && !isOther, isOne || isOther
		}
	}
	return better
}

// Standing is what a telescope was to the show at some time.
type Standing int

// The standings, from the lowest.
const (
	// PassedOver says that the operator had chosen another.
	PassedOver Standing = iota
	// InReserve says that the operator had chosen none yet, and only others had been on air.
	InReserve
	// Chosen says that the operator had last cut to it, or that it had been on air since that cut. Another may have stood in for it.
	Chosen
)

// StandingOf returns a telescope's at some time. Before the first choice, as at an origin with one input, all are Chosen.
func (choices Choices) StandingOf(telescope string, at unit.Instant) Standing {
	standing := Chosen
	for i, c := range choices {
		switch {
		case c.when.At > at:
		case strings.EqualFold(c.telescope, telescope):
			standing = Chosen
		case c.isCut:
			standing = PassedOver
		case i == 0:
			standing = InReserve
		}
	}
	return standing
}

// HadOnAir reports whether the last choice by some time was of a telescope. One that is Chosen is not on air while another stands in for it.
func (choices Choices) HadOnAir(telescope string, at unit.Instant) bool {
	for _, c := range slices.Backward(choices) {
		if c.when.At <= at {
			return strings.EqualFold(c.telescope, telescope)
		}
	}
	return true
}
