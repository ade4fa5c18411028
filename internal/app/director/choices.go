package director

// Which telescopes the show wanted at each time in the past. A sender may bring its seconds hours later.

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tree/decision"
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

// A choice is a cut by the operator, or a telescope going on air.
type choice struct {
	at        unit.Instant
	isCut     bool
	telescope string
}

// Choices are in the order of their times.
type Choices []choice

// ChoicesAmong picks them from decisions in any order. The archive's log has older ones than a set keeps.
func ChoicesAmong(decisions []decision.Decision) (choices Choices) {
	for _, d := range slices.SortedFunc(slices.Values(decisions), decision.Compare) {
		if d.Key.Kind() == decision.ChosenKind {
			key, telescope, _ := strings.Cut(d.Value, ":")
			choices = append(choices, choice{d.At, decision.Key(key) == cutKey, telescope})
		}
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
		case c.at > at:
			return standing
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

// StandingSinceSetBack reports whether some choices are dated in the future, so that a clock must have been set back since.
// It then returns the best standing that a telescope may have had since. A choice that was made after the setting is dated just above the last, so its time is unknown.
func (choices Choices) StandingSinceSetBack(telescope string, now unit.Instant) (best Standing, setBack bool) {
	for i := len(choices) - 1; i >= 0 && choices[i].at > now; i-- {
		best, setBack = max(best, choices[:i+1].StandingOf(telescope, unit.Never)), true
		if i > 0 && choices[i].at.Sub(choices[i-1].at) > time.Microsecond {
			break
		}
	}
	return best, setBack
}

// NamesAfter reports whether a telescope is cut to, or goes on air, after some time.
func (choices Choices) NamesAfter(telescope string, at unit.Instant) bool {
	return slices.ContainsFunc(choices, func(c choice) bool { return c.at > at && strings.EqualFold(c.telescope, telescope) })
}
