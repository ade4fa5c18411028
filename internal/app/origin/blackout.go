package origin

import (
	"time"

	"umbra/internal/app/sender/receiver"
	"umbra/internal/stream/playout"
)

// blackoutWatch tells a sender that was cut off on air from one that has stopped. The zero value is ready for use.
type blackoutWatch struct {
	liveAt    time.Time       // when the origin was last on air
	suspected map[string]bool // the telescopes whose senders fell silent just before that
}

// look must be called about once a second. It reports whether a silence of the source now would be a blackout.
// One lasts until the picture is back, the sender says that it has stopped, or the operator ends the show.
func (w *blackoutWatch) look(now time.Time, state playout.State, senders []receiver.Sender) bool {
	switch state {
	case playout.Live:
		*w = blackoutWatch{liveAt: now}
	case playout.Ended:
		*w = blackoutWatch{}
	}
	suspected := map[string]bool{}
	for _, s := range senders {
		heardAt := now.Add(-time.Duration(s.SilentS) * time.Second)
		fellSilentOnAir := s.State == "silent" && !heardAt.After(w.liveAt) && w.liveAt.Sub(heardAt) < playout.MaxLag
		if fellSilentOnAir || w.suspected[s.Telescope] && s.State != "stopped" {
			suspected[s.Telescope] = true
		}
	}
	w.suspected = suspected
	return len(suspected) > 0
}
