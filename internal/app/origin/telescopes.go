package origin

// Which telescopes may send, and which one is on air.

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"umbra/internal/base/health"
	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/tree/decision"
)

const (
	telescopeKind = "telescope"
	// cutKey is the telescope that the operator last cut to, and onAirKey the one that last went on air at the origin that acts.
	cutKey, onAirKey decision.Key = "cut", "on-air"
	// awaitTelescope is how long an origin that has begun to act waits for the telescope that was on air to connect.
	awaitTelescope = 30 * time.Second
)

func telescopeKey(name string) decision.Key {
	return decision.KeyOf(telescopeKind, strings.ToLower(strings.TrimSpace(name)))
}

func hasName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(n string) bool { return telescopeKey(n) == telescopeKey(name) })
}

// addTelescopes lets in the telescopes at the start, with those of the flags first.
func (o *origin) addTelescopes() error {
	set := o.director.decisions()
	for _, name := range o.cfg.Telescopes {
		if set.Get(telescopeKey(name)).Value == "" {
			o.Log.Warn("a telescope in --telescope stays shut out, because it was removed at the other origin", "telescope", name)
		} else if err := o.ingest.AddTelescope(name); err != nil {
			return err
		}
	}
	o.applyDecisions()
	return nil
}

// applyTelescopes lets in those that are decided on, and no others. If the two origins have added too many between them, the latest wait.
func (o *origin) applyTelescopes() {
	names := o.director.decisions().Values(telescopeKind)
	for _, t := range o.ingest.Telescopes() {
		if t.Name != "" && !hasName(names, t.Name) {
			o.ingest.RemoveTelescope(t.Name) // it is there
		}
	}
	var leftOut []string
	for _, name := range names {
		if o.ingest.AddTelescope(name) != nil {
			leftOut = append(leftOut, name)
		}
	}
	o.Health.RaiseIf(len(leftOut) > 0, health.Warning{
		Code: "telescopes-left-out", Severity: health.Degraded,
		Text:   fmt.Sprintf("An origin takes at most %d telescopes, so it refuses %s.", ingest.MaxTelescopes, strings.Join(leftOut, ", ")),
		Advice: "Remove one that is not in use.",
	})
}

func (o *origin) addTelescope(body named) error {
	name, err := ingest.CheckName(body.Name)
	if err != nil {
		return err
	}
	return o.decide(func(d *draft) error {
		if names := d.Values(telescopeKind); !hasName(names, name) && len(names) >= ingest.MaxTelescopes {
			return fmt.Errorf("an origin takes at most %d telescopes", ingest.MaxTelescopes)
		}
		d.put(telescopeKey(name), name)
		return nil
	})
}

func (o *origin) removeTelescope(body named) error {
	if hasName(o.cfg.Telescopes, body.Name) {
		return errors.New("that telescope is named by --telescope: take it out of the command")
	}
	return o.decide(func(d *draft) error {
		// One that has been removed already, perhaps on the other console, is removed again.
		if d.Get(telescopeKey(body.Name)) == (decision.Decision{}) {
			return fmt.Errorf("there is no telescope called %q", body.Name)
		}
		d.put(telescopeKey(body.Name), "")
		return nil
	})
}

func (o *origin) cut(body named) error {
	return o.decide(func(d *draft) error {
		if standsBy(o.Peer.Status()) {
			return errStandingBy
		}
		d.putAfter(d.Get(onAirKey).At, cutKey, strings.TrimSpace(body.Name))
		return o.ingest.Cut(body.Name)
	})
}

func (o *origin) servePreview(w http.ResponseWriter, r *http.Request) {
	still, err := o.ingest.Preview(r.FormValue("name"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Type", "video/mp4")
	w.Header().Set("Cache-Control", "no-store")
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(still))
}

// switchboard is the part of ingest.Ingest that a cutFollower uses.
type switchboard interface {
	Telescopes() []ingest.Telescope
	Prefer(name string)
}

// cutFollower keeps the same telescope on air across restarts, and at both origins. The origin that acts notes
// which one is on air, since it may have replaced one that stalled. Any other run follows that, or a later cut.
type cutFollower struct {
	cut     decision.Decision // the last that it has seen
	acting  bool
	awaited string
	until   unit.Instant // it puts awaited on air if that sends by then
	shown   shownTelescope
}

// shownTelescope is the last one that an origin had on air while it acted, and the time for which it did so without a break.
type shownTelescope struct {
	name     string
	from, to unit.Instant
}

// maxUnwatched is the longest time between two looks at the telescopes that is no break.
const maxUnwatched = 2 * time.Second

func (s *shownTelescope) note(now unit.Instant, showing ingest.Telescope) {
	if !showing.Sending {
		s.from = unit.Never
		return
	}
	if s.name != showing.Name || s.from == unit.Never || now.Sub(s.to) > maxUnwatched {
		s.name, s.from = showing.Name, now
	}
	s.to = now
}

// outlasted reports whether the telescope was still on air here when the other origin, beyond a split, found that it had stopped.
func (s shownTelescope) outlasted(onAir, cut decision.Decision) bool {
	return onAir.Value != s.name && onAir.At > max(s.from, cut.At) && onAir.At <= s.to && (cut.At <= s.from || strings.EqualFold(cut.Value, s.name))
}

// follow returns what there is to note.
func (f *cutFollower) follow(board switchboard, set decision.Set, now unit.Instant, acting bool) []decision.Decision {
	cut, onAir := set.Get(cutKey), set.Get(onAirKey)
	latest := slices.MaxFunc([]decision.Decision{cut, onAir}, decision.Compare)
	switch {
	case !acting || !f.acting || latest.Basis == decision.Recalled && latest.Value != f.awaited:
		f.awaited, f.until = latest.Value, now.Add(awaitTelescope)
	case cut != f.cut:
		f.awaited, f.until = cut.Value, now.Add(awaitTelescope)
	}
	if f.cut, f.acting = cut, acting; latest.Key == "" {
		f.until = 0
	}
	telescopes := board.Telescopes()
	showing := telescopes[max(0, slices.IndexFunc(telescopes, func(t ingest.Telescope) bool { return t.OnAir }))]
	if acting {
		f.shown.note(now, showing)
	} else if f.shown.outlasted(onAir, cut) {
		// It is dated so that any cut which the operator has made since holds.
		return []decision.Decision{set.Next(onAir.At+1, cutKey, f.shown.name)}
	}
	if f.until != 0 {
		if !showing.Sending {
			f.until = now.Add(awaitTelescope) // the wait begins with the first picture
		}
		if now < f.until && !(showing.Sending && strings.EqualFold(showing.Name, f.awaited)) {
			board.Prefer(f.awaited)
			return nil
		}
		f.until = 0
		board.Prefer(showing.Name)
	}
	if !acting || !showing.Sending || len(telescopes) == 1 || latest.Basis == decision.Decided && latest == onAir && onAir.Value == showing.Name {
		return nil
	}
	return []decision.Decision{set.Next(max(now, cut.At+1), onAirKey, showing.Name)}
}
