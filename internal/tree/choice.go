package tree

import (
	"time"

	"umbra/internal/base/unit"
)

// This file has what package pictures needs to choose between the two pictures.

// Forgo has the viewer give its place up and ask for none, or ask again.
func (v *Viewer) Forgo(forgo bool) { v.up.Forgo(forgo) }

// LineIsSlow reports whether the viewer's line is thought too slow for the stream.
func (v *Viewer) LineIsSlow(now unit.Instant) bool { return v.up.LineIsSlow(now) }

// Lag returns Status.Lag, at less cost.
func (v *Viewer) Lag(now unit.Instant) time.Duration { return v.player.Lag(now) }
