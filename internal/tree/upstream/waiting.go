package upstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tuning"
)

// WaitCause says why a viewer is not playing. The values are those of /status.
type WaitCause string

// Causes.
const (
	ForRoom       WaitCause = "room"       // the origin has no place for it
	ForConnection WaitCause = "connection" // it is still looking for a parent that delivers
	ForSource     WaitCause = "source"     // all that the origin sends arrives in time, but holds no whole chunk
	ForDownload   WaitCause = "download"   // it was given a parent, but the stream arrives too slowly
)

// waiting follows what keeps a viewer from playing its first chunk.
type waiting struct {
	fedSince   unit.Instant // the stream has been arriving in time since then; zero if it is not
	outpacedAt unit.Instant // when it last gave up slices that its parent had, to skip to newer ones
}

func (u *Upstream) followWait(now unit.Instant) {
	w := &u.waiting
	skipping := u.player.Want(now) == 0
	if skipping && u.parent.Ahead(0) && now.Sub(u.parent.Since) > tuning.SlowFor {
		w.outpacedAt = now
	}
	if skipping {
		w.fedSince = 0
	} else if w.fedSince == 0 {
		w.fedSince = now
	}
}

// WaitCause returns why the viewer says that it is queued or behind, or nothing if it does not know.
func (u *Upstream) WaitCause(now unit.Instant) WaitCause {
	cause := u.suspectedCause(now)
	if cause == ForDownload && u.Blame() != line.OwnLine {
		return ""
	}
	return cause
}

// Blame returns what the viewer has seen of the cause, while ComesTooSlowly.
// A screen that goes by its head's verdict knows no more than the head.
func (u *Upstream) Blame() line.Cause {
	if u.indoors.Unproven {
		return line.Unknown
	}
	if cause := u.line.Blame.Cause; cause != line.Unknown || u.rest.Width != line.TooNarrow {
		return cause
	}
	return line.OwnLine
}

// suspectedCause is WaitCause, but takes any stream that comes too slowly for a slow line.
func (u *Upstream) suspectedCause(now unit.Instant) WaitCause {
	shown, _ := u.player.StateAt(now)
	switch w := &u.waiting; {
	case u.rest.Forgone:
		return ""
	case u.indoors.StayIn && u.parent.Link == nil && (shown == playout.Queued || shown == playout.Behind && u.indoors.Barred):
		return u.indoors.waitCause()
	case (u.state.Rests() || u.blamesLine(now) && u.parent.Trouble != parent.Silent) && (shown == playout.Queued || shown == playout.Behind):
		return ForDownload
	case shown == playout.Behind && (u.parent.Link == nil || u.state.Pressed()) && u.node.Bulletins.Newest.Room == 0 && u.asker.Unanswered(now) < tuning.OrphanRetry:
		return ForRoom // its questions are answered, and there is no place
	case shown == playout.Behind && u.line.Shortfall.Outpaced(now) && (u.node.Bulletins.Newest.Room > 0 || u.node.Position.Depth() == 1):
		return ForDownload // there may be too few senders to prove it, but it has the best parent or could have had another
	case shown != playout.Queued:
		return ""
	case u.parent.Link == nil && u.state.TurnedAway() || u.parent.Link != nil && (u.node.Position.OnTrial || u.heldForLate(now)):
		return ForRoom
	case u.parent.Link != nil && u.line.Shortfall.Suspect():
		return ForDownload
	case u.parent.Link != nil && w.fedSince != 0 && now.Sub(w.fedSince) > tuning.BlameSourceAfter:
		return ForSource
	case w.outpacedAt != 0 && now.Sub(w.outpacedAt) < tuning.BlameDownloadFor:
		return ForDownload
	}
	return ForConnection
}

// readNotes fetches the operator's notes while the viewer is in the queue, or has lost its place. It returns when to call it next.
func (u *Upstream) readNotes(now unit.Instant) unit.Instant {
	if u.Notes == nil {
		return unit.Never
	}
	return u.Notes.Advance(now, u.parent.Link == nil && !u.listed(now) && !u.node.Bulletins.Newest.Ended && (u.state.TurnedAway() || u.state.Rests() || u.indoors.StayIn && u.player.State() == playout.Queued || u.player.State() == playout.Behind))
}

// Backdate says how long the user had waited before the node started.
func (u *Upstream) Backdate(waited time.Duration) { u.standing.Born = u.standing.Born.Add(-waited) }

// ComesTooSlowly reports whether the stream does, or did when it was last tried.
func (u *Upstream) ComesTooSlowly(now unit.Instant) bool {
	return u.blamesLine(now) || u.line.Shortfall.Suspect() && !u.Idle(now) || u.suspectedCause(now) == ForDownload
}

// blamesLine reports whether the line was found too slow, and that verdict still stands. A slow parent looks the same as a slow line,
// so the verdict lapses if the viewer finds no place in which to test it again, unless the small picture confirms it.
func (u *Upstream) blamesLine(now unit.Instant) bool {
	untested := u.state.Searches() && u.Idle(now) && now.Sub(u.state.Began()) > tuning.QueuedAfter
	return u.line.Shortfall.Proven() && (!untested || u.rest.Width == line.TooNarrow)
}
