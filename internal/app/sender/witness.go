package sender

import (
	"slices"
	"time"

	"umbra/internal/app/sender/spool"
	"umbra/internal/app/sender/uplink"
	"umbra/internal/base/unit"
)

// witnessFor is how long what the sender has seen counts. A later answer may come after a split, in which the other origin wanted the second.
const witnessFor = 30 * time.Second

// witness remembers when the origin that acts kept saying that this telescope was not on air. It uses only the tape's clock.
type witness struct {
	spells  []spell // oldest first
	ongoing bool    // the last one
}

type spell struct{ from, to unit.Instant }

// hear takes each Pong as it comes. Anything may have happened in a silence.
func (w *witness) hear(now unit.Instant, pong uplink.Pong, afterSilence bool) {
	offAir := pong.Acting && (pong.Ended || !pong.Chosen)
	switch {
	case offAir && w.ongoing && !afterSilence:
		w.spells[len(w.spells)-1].to = now
	case offAir:
		w.spells = append(w.spells, spell{now, now})
	}
	w.ongoing = offAir
	w.spells = slices.DeleteFunc(w.spells, func(s spell) bool { return now.Sub(s.to) > witnessFor })
}

// saw reports whether all of a second of the own tape was made in such a spell, and not long ago.
func (w *witness) saw(now unit.Instant, second spool.Second) bool {
	return now.Sub(second.Made) <= witnessFor &&
		slices.ContainsFunc(w.spells, func(s spell) bool { return s.from <= second.Made && second.Made.Add(second.Span) <= s.to })
}

func (c *connection) sawOffAir(second spool.Second) bool {
	now := c.now()
	c.mu.Lock()
	defer c.mu.Unlock()
	return second.Tape == c.spool.Tape() && c.witness.saw(now, second)
}
