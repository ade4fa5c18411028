//go:build js

package main

import (
	"cmp"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/pictures"
)

const (
	// judgedAfter is how long the small picture must have played to show how wide the line is. The viewer then decides by itself.
	judgedAfter = 3 * time.Second
	// mostWary is how long a page waits for a small picture that does not come.
	mostWary = 6 * time.Second
)

// line starts a page with the small picture if its own download came more slowly than the full one would have to. Trying that first would cost 3 s.
// The web host may have been to blame, so this holds only at the start.
type line struct {
	download  unit.Rate    // zero if unknown
	waryUntil unit.Instant // zero until the download has been found too slow
	played    bool         // the small picture has
	savesData bool         // the user's choice
}

// wantsSmall reports whether the viewer is to do without the full picture.
func (l *line) wantsSmall(now unit.Instant, v *pictures.Viewer) bool {
	if l.download > 0 && l.download < v.Full.Rate() {
		l.waryUntil = cmp.Or(l.waryUntil, now.Add(mostWary))
	}
	if now < l.waryUntil && !l.played && v.Showing(now).Picture == chunk.Small {
		l.waryUntil, l.played = now.Add(judgedAfter), true
	}
	return l.savesData || now < l.waryUntil
}

// explain corrects a viewer that takes the line's wish for the user's.
func (l *line) explain(s pictures.Showing) pictures.Showing {
	if s.Why == pictures.SavingData && !l.savesData {
		s.Why = pictures.SlowLine
	}
	s.SavesData = l.savesData
	return s
}
