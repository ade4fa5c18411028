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
// Only the operator cuts. Where two runs have had different telescopes on air, the one that Choices.outranks the other holds.
type cutFollower struct {
	cut, latest decision.Decision // the last cut that it has seen, and the later of that and the last note
	acting      bool
	awaited     string
	until       unit.Instant // it puts awaited on air if that sends by then
	shown       shownTelescope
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

// outlasted reports whether the telescope was still on air here when the other origin, beyond a split, noted another.
func (s shownTelescope) outlasted(onAir decision.Decision) bool {
	return s.from < onAir.At && onAir.At <= s.to
}

// follow returns what there is to note. An origin that is not yet informed of what other runs had on air does not overrule them.
func (f *cutFollower) follow(board switchboard, set decision.Set, now unit.Instant, acting, informed bool) []decision.Decision {
	cut, onAir := set.Get(cutKey), set.Get(onAirKey)
	latest := slices.MaxFunc([]decision.Decision{cut, onAir}, decision.Compare)
	choices := ChoicesAmong(append(newChoices(set), set.All()...))
	telescopes := board.Telescopes()
	showing := telescopes[max(0, slices.IndexFunc(telescopes, func(t ingest.Telescope) bool { return t.OnAir }))]
	switch {
	case !acting || !f.acting || latest != f.latest && !(showing.Sending && choices.outranks(showing.Name, latest.Value)):
		f.awaited, f.until = latest.Value, now.Add(awaitTelescope)
	case cut != f.cut:
		f.awaited, f.until = cut.Value, now.Add(awaitTelescope)
	}
	f.cut, f.latest, f.acting = cut, latest, acting
	if latest.Key == "" {
		f.until = 0
	}
	waiting := f.await(board, showing, now)
	if !acting {
		if f.shown.outlasted(onAir) && choices.outranks(f.shown.name, onAir.Value) {
			// It is dated so that any cut which the operator has made since holds.
			return []decision.Decision{set.Next(0, onAirKey, f.shown.name)}
		}
		return nil
	}
	f.shown.note(now, showing)
	switch {
	case !showing.Sending || len(telescopes) == 1:
	case waiting && slices.ContainsFunc(telescopes, f.isAwaited): // it goes on air at its next keyframe
	case waiting || !informed:
		// No other run is to follow this stand-in, but the archive wants its seconds.
		if since := max(f.shown.from, cut.At+1); choices.StandingOf(showing.Name, max(now, since)) != Chosen {
			return []decision.Decision{choiceOf(decision.Decision{Key: onAirKey, Value: showing.Name, Basis: decision.Decided, At: since})}
		}
	case latest.Basis != decision.Decided || latest != onAir || onAir.Value != showing.Name:
		f.latest = set.Next(max(now, cut.At+1), onAirKey, showing.Name)
		return []decision.Decision{f.latest}
	}
	return nil
}

// isAwaited reports whether a telescope is the awaited one, and sends.
func (f *cutFollower) isAwaited(t ingest.Telescope) bool {
	return t.Sending && strings.EqualFold(t.Name, f.awaited)
}

// await asks the board for the awaited telescope. It reports whether that has yet to go on air, and still may.
func (f *cutFollower) await(board switchboard, showing ingest.Telescope, now unit.Instant) bool {
	if f.until == 0 {
		return false
	}
	if !showing.Sending {
		f.until = now.Add(awaitTelescope) // the wait begins with the first picture
	}
	if now < f.until && !f.isAwaited(showing) {
		board.Prefer(f.awaited)
		return true
	}
	f.until = 0
	board.Prefer(showing.Name)
	return false
}
