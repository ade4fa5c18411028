package pictures

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
	"umbra/internal/stream/playout"
	"umbra/internal/tree"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tuning"
)

// Reason says why a viewer is without the full picture. The values are those of /status.
type Reason string

// Reasons.
const (
	ForRoom      Reason = "room"          // it has not yet been given a place
	SlowLine     Reason = "slow-line"     // its line cannot carry the full picture
	SlowComputer Reason = "slow-computer" // its processor cannot keep up with the full picture
	SlowStream   Reason = "slow-stream"   // the full picture comes too slowly, perhaps because its parent is short of upload
	LostPlace    Reason = "lost-place"    // it had the full picture, and is looking for another parent
	SavingData   Reason = "saving-data"   // its user has chosen the small picture
)

var slowReasons = [...]Reason{line.OwnLine: SlowLine, line.OwnComputer: SlowComputer, line.Unknown: SlowStream}

// Showing says what is on a viewer's screen.
type Showing struct {
	// Picture is that of the newest second that was played. While there is nothing to play, it is the one in whose tree the viewer waits.
	Picture chunk.Picture
	// State and Lag are those of that picture.
	State playout.State
	Lag   time.Duration
	// Why is empty while Picture is Full.
	Why Reason
	// Offered says that the broadcast has a small picture.
	Offered bool
	// SavesData is the user's choice, which changes the picture only if a small one is offered.
	SavesData bool
}

// saveAnywayAfter is how long a viewer that is to save data keeps the full picture while it waits for the small one.
const saveAnywayAfter = 6 * time.Second

// choice is what a Viewer keeps in order to choose its picture.
type choice struct {
	savingSince unit.Instant // zero unless the user wants to save data
	forgoes     bool         // the full picture has been given up for that
	forwent     bool         // and has not been shown since
}

// Showing returns what is on the screen, and why.
func (v *Viewer) Showing(now unit.Instant) Showing {
	s := Showing{State: v.screen.fullState, Lag: v.Full.Lag(now), Offered: v.Full.HearsOfSmall(), SavesData: v.saving()}
	began, _ := v.Full.Began()
	switch {
	case v.waitsInSmall():
		s.Picture, s.State, s.Lag, s.Why = chunk.Small, v.screen.smallState, v.viewer.Lag(now), v.reason(now)
	case v.screen.smallShows():
		s.Picture, s.State, s.Lag, s.Why = chunk.Small, v.screen.told, v.smallLag(now), v.reason(now)
		if began = v.screen.lastSmall.began; v.small != nil && v.Full.HasLentSlot(now) {
			began, _ = v.viewer.Began()
		}
	}
	s.State, s.Lag = playout.Aged(s.State, s.Lag, now.Sub(began))
	return s
}

func (v *Viewer) smallLag(now unit.Instant) time.Duration {
	switch s := &v.screen; {
	case s.lastSmall.Seq != s.bridged.Seq && v.viewer != nil:
		return v.viewer.Lag(now)
	case s.told == playout.Behind:
		return now.Sub(s.lastSmall.began)
	default:
		return s.bridgedLag
	}
}

// waitsInSmall reports whether only the small picture's node knows that the source is idle, because the full one has no place.
func (v *Viewer) waitsInSmall() bool {
	full := v.screen.fullState
	return v.small != nil && v.screen.smallState == playout.SourceIdle && v.Full.Parent().IsZero() && full != playout.Ended && full != playout.Refused
}

func (v *Viewer) reason(now unit.Instant) Reason {
	switch {
	case v.saving():
		return SavingData
	case v.screen.onBridge(now):
		return SlowStream
	case v.Full.ComesTooSlowly(now):
		return slowReasons[v.Full.Blame()]
	case v.screen.admitted && !v.choice.forwent:
		return LostPlace
	}
	return ForRoom
}

// SaveData has the viewer relay nothing, and give the full picture up for the small one if there is one. False undoes that.
func (v *Viewer) SaveData(now unit.Instant, save bool) {
	if save == v.saving() {
		return
	}
	v.choice.savingSince = 0
	if save {
		v.choice.savingSince = now
	}
	v.SetMaxUpload(now, v.cfg.MaxUpload)
}

func (v *Viewer) saving() bool { return v.choice.savingSince != 0 }

// wantsSmall reports whether the viewer needs the small picture for its own screen.
func (v *Viewer) wantsSmall(now unit.Instant) bool {
	standsIn := v.screen.standsIn && !v.screen.onBridge(now) && (v.screen.fullShows() || !v.smallIsInTheWay(now))
	return v.screen.whole != nil || !v.cfg.Keeper && (standsIn || v.lacksFull(now))
}

// smallIsInTheWay reports whether the full picture plays in time on a line that has no room for both.
// Beside the small one it would never catch up, and so never take the screen back.
func (v *Viewer) smallIsInTheWay(now unit.Instant) bool {
	return v.screen.fullState == playout.Live && v.Full.FillsNarrowLine(now)
}

// lacksFull reports whether the full picture is not to be waited for.
func (v *Viewer) lacksFull(now unit.Instant) bool {
	switch state := v.screen.fullState; {
	case v.saving() || state == playout.Queued:
		return true
	case state == playout.Ended: // one that is in the small tree waits there for a reopening
		return v.small != nil && v.Full.Parent().IsZero()
	case !v.screen.admitted:
		return v.Full.ComesTooSlowly(now)
	}
	return v.Full.AtRisk(now) && !v.Full.LendsSlot()
}

// choose lets the small picture onto the screen while the full one is lacking. It gives the full picture up for a user who saves data, once the small one can take over.
func (v *Viewer) choose(now unit.Instant) {
	var small *tree.Viewer
	if v.small != nil {
		small = v.viewer
		small.StandInFor(now, v.Full)
		lacking := v.lacksFull(now)
		small.StandsIn(lacking && v.screen.hasPlayed() && !v.cfg.Keeper && v.screen.fullState != playout.Ended)
		v.screen.need(lacking || v.screen.awaitsKeyframe())
	}
	v.screen.offer(v.Full.HearsOfSmall())
	v.Full.HasSmall(v.Full.HearsOfSmall() && !v.cfg.Keeper, small)
	c := &v.choice
	ready := c.forgoes || v.screen.fullState != playout.Live || now.Sub(c.savingSince) >= saveAnywayAfter ||
		v.small != nil && v.screen.smallState == playout.Live && now.Sub(c.savingSince) >= tuning.HandOverTime
	c.forgoes = v.saving() && v.Full.HearsOfSmall() && ready
	c.forwent = c.forgoes || c.forwent && !v.screen.fullShows()
	v.Full.Forgo(now, c.forgoes)
}

func (v *Viewer) began(picture chunk.Picture) (unit.Instant, time.Duration) {
	if picture == chunk.Small {
		return v.viewer.Began()
	}
	return v.Full.Began()
}
