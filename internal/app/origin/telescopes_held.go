package origin

// The operator's word on the token and the stream key says nothing about the telescopes, of which one may have been removed on a later disk.
// So each telescope's key stays refused until the operator has named it, or peers have answered.

import (
	"fmt"
	"slices"
	"strings"

	"umbra/internal/app/director"
	"umbra/internal/app/httpapi"
	"umbra/internal/base/health"
)

// telescopeStatus is one of httpapi.Status.Telescopes.
type telescopeStatus struct {
	director.Telescope
	KeyHeld bool `json:"key_held,omitzero"`
}

func (o *origin) telescopeStatuses() (list []telescopeStatus) {
	for _, t := range o.director.Telescopes() {
		list = append(list, telescopeStatus{t, o.holdsTelescope(t.Name)})
	}
	return list
}

func hasName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(n string) bool { return strings.EqualFold(n, name) })
}

// holdsTelescope is ingest.Config.Holds.
func (o *origin) holdsTelescope(name string) bool {
	return hasName(o.record.current().HeldTelescopes, name)
}

// heldTelescopes leaves out those that have been removed.
func (o *origin) heldTelescopes() (names []string) {
	for _, t := range o.ingest.Telescopes() {
		if o.holdsTelescope(t.Name) {
			names = append(names, t.Name)
		}
	}
	return names
}

// holdTelescopes holds all of them, and returns those that were not held before.
func (o *origin) holdTelescopes() (added []string) {
	for _, t := range o.ingest.Telescopes() {
		if t.Name != "" && !o.holdsTelescope(t.Name) {
			added = append(added, t.Name)
		}
	}
	o.record.update(func(s *recordState) { s.HeldTelescopes = slices.Concat(s.HeldTelescopes, added) })
	return added
}

func (o *origin) releaseTelescopes(names ...string) {
	o.record.update(func(s *recordState) {
		s.HeldTelescopes = slices.DeleteFunc(slices.Clone(s.HeldTelescopes), func(held string) bool { return hasName(names, held) })
	})
	o.warnOfHeldTelescopes(o.heldTelescopes())
}

// keepTelescope is the operator's word that a telescope has not been removed.
func (o *origin) keepTelescope(_ httpapi.Call, body struct {
	Name string `json:"name"`
}) error {
	name := strings.TrimSpace(body.Name)
	switch {
	case !slices.ContainsFunc(o.director.Telescopes(), func(t director.Telescope) bool { return t.Name != "" && strings.EqualFold(t.Name, name) }):
		return fmt.Errorf("there is no telescope called %q", name)
	case o.hold.on.Load():
		return fmt.Errorf("the key of %q follows from the stream key, so keep that first", name)
	}
	o.releaseTelescopes(name)
	o.record.awaitWrite()
	return nil
}

func (o *origin) warnOfHeldTelescopes(names []string) {
	o.Health.RaiseIf(len(names) > 0, health.Warning{
		Code: "telescopes-held", Severity: health.Degraded,
		Text:   fmt.Sprintf("This origin refuses the keys of %s, since it cannot tell whether those telescopes were removed on a later disk.", strings.Join(names, ", ")),
		Advice: "On the console, keep the key of each one that you have not removed, and remove the others again.",
	})
}
