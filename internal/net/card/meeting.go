package card

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

const (
	// OpenWithin is how long a path may take to open after the last card. It is a little over the tree's own wait, where a browser would try for 40 s.
	OpenWithin = 3 * time.Second
	// heldFor is how long a path that has been heard on cannot be replaced. Anyone can send a card in the name of a screen's parent.
	heldFor = time.Second
	// maxOpening is how many paths a screen tries at once.
	maxOpening = 16
	// startsPerSecond bounds the names that strangers can make a screen look up.
	startsPerSecond = 10
	// startsAtOnce lets a class open the page together.
	startsAtOnce = 32
)

// Meeting is one end's exchange of cards for one path.
type Meeting struct {
	// Own is nil until it is ready.
	Own wire.Card
	// Theirs is nil until it has come.
	Theirs *Card
	// Heard is when a datagram last came over the path. It is zero until the path is open.
	Heard time.Time
	due   time.Time
}

// Renew gives a path that has no card from the other end yet its full time to open.
func (m *Meeting) Renew(now time.Time) {
	if m.Theirs == nil {
		m.due = now.Add(OpenWithin)
	}
}

// Take keeps the other end's card, and reports whether it is the first.
func (m *Meeting) Take(now time.Time, theirs Card) bool {
	if m.Theirs != nil {
		return false
	}
	m.Renew(now)
	m.Theirs = &theirs
	return true
}

// Failed reports whether the path has had its time, and has not opened.
func (m *Meeting) Failed(now time.Time) bool { return m.Heard.IsZero() && now.After(m.due) }

// Held reports whether the path is in use, so that no other offer may replace it.
func (m *Meeting) Held(now time.Time) bool { return now.Sub(m.Heard) < heldFor }

// Gate limits how many paths a screen starts. The zero value is ready.
type Gate struct{ starts *unit.Limiter }

// Admits counts one more path, if there is room for it beside those that are opening.
func (g *Gate) Admits(now time.Time, opening int) bool {
	if g.starts == nil {
		g.starts = unit.NewLimiter(startsPerSecond, startsAtOnce)
	}
	return opening < maxOpening && g.starts.Allow(now)
}
