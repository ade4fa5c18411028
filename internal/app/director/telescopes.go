package director

// Which telescopes may send.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"umbra/internal/app/httpapi"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/tree/decision"
)

const telescopeKind = "telescope"

// SecretsKept is dated by when the operator last chose "Keep the old stream key", at either origin. Earlier telescopes need a word of their own.
const SecretsKept decision.Key = "secrets-kept"

var errTooManyTelescopes = fmt.Errorf("an origin takes at most %d telescopes", ingest.MaxTelescopes)

func telescopeKey(name string) decision.Key {
	return decision.KeyOf(telescopeKind, strings.ToLower(strings.TrimSpace(name)))
}

func hasName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(n string) bool { return telescopeKey(n) == telescopeKey(name) })
}

func (d *Director) warnOfRemovedTelescopes() {
	for _, name := range d.cfg.Flags.Telescopes {
		if d.Decisions().Get(telescopeKey(name)).Value == "" {
			d.cfg.Log.Warn("a telescope in --telescope stays shut out, because it was removed at the other origin", "telescope", name)
		}
	}
}

// applyTelescopes lets in those that are decided on, and no others. If the two origins have added too many between them, the latest wait.
func (d *Director) applyTelescopes() {
	var names, leftOut []string
	for _, t := range telescopesOf(d.Decisions()) {
		if t.number <= ingest.MaxTelescopes {
			names = append(names, t.name)
		} else {
			leftOut = append(leftOut, t.name)
		}
	}
	in := d.parts.Ingest
	for _, t := range in.Telescopes() {
		if t.Name != "" && !hasName(names, t.Name) {
			in.RemoveTelescope(t.Name) // it is there
		}
	}
	for _, name := range names {
		in.AddTelescope(name) // its name was checked, and there is room
	}
	in.OrderTelescopes(names)
	d.cfg.Health.RaiseIf(len(leftOut) > 0, health.Warning{
		Code: "telescopes-left-out", Severity: health.Degraded,
		Text:   fmt.Sprintf("An origin takes at most %d telescopes, so it refuses %s.", ingest.MaxTelescopes, strings.Join(leftOut, ", ")),
		Advice: "Remove one that is not in use.",
	})
}

// Telescope describes one input, with the digit that cuts to it. That of the stream key has zero.
type Telescope struct {
	ingest.Telescope
	Number int `json:"number"`
}

// Telescopes lists the inputs in the order of their numbers.
func (d *Director) Telescopes() (list []Telescope) {
	decided := telescopesOf(d.Decisions())
	for _, t := range d.parts.Ingest.Telescopes() {
		if number := find(decided, t.Name).number; number > 0 || t.Name == "" {
			list = append(list, Telescope{t, number})
		}
	}
	slices.SortFunc(list, func(a, b Telescope) int { return cmp.Compare(a.Number, b.Number) })
	return list
}

// TelescopeNames returns those that are decided on, even if they have yet to be let in.
func (d *Director) TelescopeNames() (names []string) {
	for _, t := range telescopesOf(d.Decisions()) {
		names = append(names, t.name)
	}
	return names
}

// TelescopeAdded returns the date at which the operator last added a telescope, on a console or by a new flag.
func (d *Director) TelescopeAdded(name string) unit.Instant {
	set, key := d.Decisions(), telescopeKey(name)
	var at unit.Instant
	if stands := set.Get(key); stands.Basis == decision.Decided {
		at = stands.At
	}
	for _, u := range firstUses(set) {
		if u.key == key && u.changed && u.value != "" {
			at = max(at, u.at)
		}
	}
	return at
}

func (d *Director) addTelescope(call httpapi.Call, body named) error {
	name, err := ingest.CheckName(body.Name)
	if err != nil {
		return err
	}
	return d.decide(call, func(dr *draft) error {
		dr.now = max(dr.now, dr.Get(SecretsKept).At)
		number := dr.addTelescope(name)
		if number > ingest.MaxTelescopes {
			return errTooManyTelescopes
		}
		return nil
	})
}

func (d *Director) removeTelescope(call httpapi.Call, body named) error {
	if hasName(d.cfg.Flags.Telescopes, body.Name) {
		return errors.New("that telescope is named by --telescope: take it out of the command")
	}
	return d.decide(call, func(dr *draft) error {
		// One that has been removed already, perhaps on the other console, is removed again.
		if dr.Get(telescopeKey(body.Name)) == (decision.Decision{}) {
			return fmt.Errorf("there is no telescope called %q", body.Name)
		}
		dr.removeTelescope(body.Name)
		return nil
	})
}

func (d *Director) cut(call httpapi.Call, body named) error {
	return d.decide(call, func(dr *draft) error {
		if StandsBy(d.parts.Peer.Status()) {
			return errStandingBy
		}
		dr.putAfter(dr.Get(onAirKey).At, cutKey, strings.TrimSpace(body.Name))
		dr.made = dated(dr.Get(cutKey), d.clockRun(), dr.now)
		dr.carryOut = func() error { return d.parts.Ingest.Cut(body.Name) }
		return nil
	})
}
