package director

// Which telescope is on air.

import (
	"slices"
	"strings"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/ingest"
	"umbra/internal/tree/decision"
)

const (
	// cutKey is the telescope that the operator last cut to, and onAirKey the one that last went on air at the origin that acts.
	cutKey, onAirKey decision.Key = "cut", "on-air"
	// awaitTelescope is how long an origin that has begun to act waits for the telescope that was on air to connect.
	awaitTelescope = 30 * time.Second
)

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
	noted   bool // this process has noted what is on air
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

// follow returns what there is to note. An origin that is not yet informed of what other runs had on air notes nothing, since that would overrule them.
func (f *cutFollower) follow(board switchboard, set decision.Set, now unit.Instant, acting, informed bool) []decision.Decision {
	cut, onAir := set.Get(cutKey), set.Get(onAirKey)
	latest := slices.MaxFunc([]decision.Decision{cut, onAir}, decision.Compare)
	switch {
	case !acting || !f.acting || !f.noted && latest.Value != f.awaited:
		f.awaited, f.until = latest.Value, now.Add(awaitTelescope)
	case cut != f.cut:
		f.awaited, f.until = cut.Value, now.Add(awaitTelescope)
	}
	f.cut, f.acting = cut, acting
	if latest.Key == "" {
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
	if !acting || !informed || !showing.Sending || len(telescopes) == 1 || latest.Basis == decision.Decided && latest == onAir && onAir.Value == showing.Name {
		return nil
	}
	f.noted = true
	return []decision.Decision{set.Next(max(now, cut.At+1), onAirKey, showing.Name)}
}
