package origin

import (
	"time"

	"umbra/internal/app/sender/receiver"
	"umbra/internal/stream/playout"
)

// These stand among the report's warnings as the cause of a blackout.
const senderCutOff, encoderCutOff = "sender-cut-off", "encoder-cut-off"

// blackoutOutlasts is the longest break between two runs across which a blackout goes on. After a longer one, a new show may be about to begin.
const blackoutOutlasts = time.Minute

// blackoutWatch tells a source that was cut off on air from one that has stopped. The zero value is ready for use.
type blackoutWatch struct {
	liveAt    time.Time       // when the origin was last on air
	suspected map[string]bool // the telescopes whose senders fell silent just before that
	// ownView says that the watch has seen more than the last run's records can tell.
	ownView   bool
	inherited string // the cause of a blackout that was under way as those records end
}

// sources is what an origin knows of them at one time.
type sources struct {
	senders       []receiver.Sender
	encoderSilent bool
	// lastWarnings are those with which the last run's records end, if that was within blackoutOutlasts.
	lastWarnings []string
}

// look must be called about once a second. It returns why a silence of the source now would be a blackout, if it would.
// One lasts until the picture is back, the source says that it has stopped, or the operator ends the show.
func (w *blackoutWatch) look(now time.Time, state playout.State, seen sources) (cause string) {
	switch state {
	case playout.Live:
		*w = blackoutWatch{liveAt: now, ownView: true}
	case playout.Ended:
		*w = blackoutWatch{ownView: true}
	}
	suspected := map[string]bool{}
	for _, s := range seen.senders {
		if s.State == "stopped" {
			w.ownView, w.inherited = true, ""
		}
		heardAt := now.Add(-time.Duration(s.SilentS) * time.Second)
		fellSilentOnAir := s.State == "silent" && !heardAt.After(w.liveAt) && w.liveAt.Sub(heardAt) < playout.MaxLag
		if fellSilentOnAir || w.suspected[s.Telescope] && s.State != "stopped" {
			suspected[s.Telescope] = true
		}
	}
	w.suspected = suspected
	for _, code := range seen.lastWarnings {
		if !w.ownView && (code == senderCutOff || code == encoderCutOff) {
			w.inherited = code
		}
	}
	switch {
	case len(suspected) > 0:
		return senderCutOff
	case seen.encoderSilent && !w.liveAt.IsZero():
		return encoderCutOff
	}
	return w.inherited
}
