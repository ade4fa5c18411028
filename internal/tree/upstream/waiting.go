package upstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/playout"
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
	u          *Upstream
	fedSince   unit.Instant // the stream has been arriving in time since then; zero if it is not
	outpacedAt unit.Instant // when it last gave up slices that its parent had, to skip to newer ones
}

func (w *waiting) round(now unit.Instant) {
	u := w.u
	skipping := u.player.Want(now) == 0
	if l := u.parent.link; skipping && l != nil && l.feed.head > u.node.Store.Head() && now.Sub(u.monitor.since) > tuning.SlowFor {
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
	state, _ := u.player.StateAt(now)
	switch w := &u.waiting; {
	case u.rest.forgone:
		return ""
	case u.indoors.StayIn && u.parent.link == nil && (state == playout.Queued || state == playout.Behind && u.indoors.Barred):
		return u.indoors.waitCause()
	case (u.rest.resting() || u.blamesLine(now) && u.monitor.trouble != silent) && (state == playout.Queued || state == playout.Behind):
		return ForDownload
	case state == playout.Behind && (u.parent.link == nil || u.finder.urgent) && u.node.Bulletins.Newest.Room == 0 && (u.asker.firstOpen == 0 || now.Sub(u.asker.firstOpen) < tuning.OrphanRetry):
		return ForRoom // its questions are answered, and there is no place
	case state == playout.Behind && u.shortfall.outpaced(now) && (u.node.Bulletins.Newest.Room > 0 || u.node.Position.Depth() == 1):
		return ForDownload // there may be too few senders to prove it, but it has the best parent or could have had another
	case state != playout.Queued:
		return ""
	case u.parent.link == nil && u.asker.queued || u.parent.link != nil && (u.node.Position.OnTrial || u.lateness.holds()):
		return ForRoom
	case u.parent.link != nil && u.shortfall.suspect():
		return ForDownload
	case u.parent.link != nil && w.fedSince != 0 && now.Sub(w.fedSince) > tuning.BlameSourceAfter:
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
	return u.Notes.Advance(now, u.parent.link == nil && !u.standing.listed(now) && !u.node.Bulletins.Newest.Ended && (u.asker.queued || u.rest.resting() || u.indoors.StayIn && u.player.State() == playout.Queued || u.player.State() == playout.Behind))
}

// Backdate says how long the user had waited before the node started.
func (u *Upstream) Backdate(waited time.Duration) { u.asker.born = u.asker.born.Add(-waited) }
