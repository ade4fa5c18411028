package origin

// The operator's word on the token and the stream key says nothing about the telescopes, of which one may have been removed on a later disk.
// So the key of each telescope from before that word stays refused until the operator has named it, or peers have answered.
// That goes for one which the origin learns of afterwards too, since an outdated keeper may bring it.

import (
	"fmt"
	"slices"
	"strings"

	"umbra/internal/app/director"
	"umbra/internal/app/httpapi"
	"umbra/internal/base/health"
	"umbra/internal/base/unit"
)

// telescopeHold is the part of the record that says which telescopes' keys are refused. Its methods change no slice in place.
type telescopeHold struct {
	// HeldTelescopes are those that the origin had at the operator's word, and that nobody has confirmed.
	HeldTelescopes []string `json:"held_telescopes,omitempty"`
	// KeptAt is the date of that word, or zero. KeptTelescopes are those that have been confirmed since.
	KeptAt         unit.Instant `json:"secrets_kept_at,omitzero"`
	KeptTelescopes []string     `json:"kept_telescopes,omitempty"`
}

// holds takes a telescope, and the date at which it was added.
func (h telescopeHold) holds(name string, added unit.Instant) bool {
	return hasName(h.HeldTelescopes, name) || name != "" && added < h.KeptAt && !hasName(h.KeptTelescopes, name)
}

// begin takes the date of the operator's word, and the telescopes that are known then.
func (h *telescopeHold) begin(at unit.Instant, known []string) {
	*h = telescopeHold{HeldTelescopes: slices.Concat(h.HeldTelescopes, without(known, h.HeldTelescopes)), KeptAt: at}
}

func (h *telescopeHold) release(names []string) {
	h.HeldTelescopes, h.KeptTelescopes = without(h.HeldTelescopes, names), slices.Concat(without(h.KeptTelescopes, names), names)
}

func hasName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(n string) bool { return strings.EqualFold(n, name) })
}

func without(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return hasName(others, name) })
}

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

// holdsTelescope is ingest.Config.Holds.
func (o *origin) holdsTelescope(name string) bool {
	return o.record.current().holds(name, o.director.TelescopeAdded(name))
}

// heldTelescopes leaves out those that have been removed.
func (o *origin) heldTelescopes() []string {
	return slices.DeleteFunc(o.director.TelescopeNames(), func(name string) bool { return !o.holdsTelescope(name) })
}

// holdTelescopes takes the operator's word on the secrets. It needs secretHold.deciding.
func (o *origin) holdTelescopes() {
	last, before := o.record.current(), o.heldTelescopes()
	word, known := o.director.Decisions().Next(max(o.Peer.Status().OriginNow, last.KeptAt), director.SecretsKept, "kept"), o.director.TelescopeNames()
	o.record.update(func(s *recordState) { s.begin(word.At, known) })
	o.director.Merge(word)
	o.warnOfHeldTelescopes(known)
	o.hold.answerable = func() []string {
		if last.KeptAt != 0 { // this start's earlier peers may have come since that word, and know no more than the disk
			return without(known, before)
		}
		return without(o.heldTelescopes(), before)
	}
}

// followOthersWord goes by the word that the operator has given at the other origin, on which this one's hold may have ended.
func (o *origin) followOthersWord() {
	at := o.director.Decisions().Get(director.SecretsKept).At
	if at <= o.record.current().KeptAt || !o.director.AgreesWithOther() {
		return
	}
	o.hold.deciding.Lock()
	defer o.hold.deciding.Unlock()
	inUse := without(o.director.TelescopeNames(), o.heldTelescopes())
	o.record.update(func(s *recordState) {
		s.KeptAt = max(s.KeptAt, at)
		s.release(inUse)
	})
}

func (o *origin) releaseTelescopes(names ...string) {
	o.record.update(func(s *recordState) { s.release(names) })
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
	case o.hold.isShut():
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
