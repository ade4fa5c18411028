package upstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tuning"
)

const (
	// A joiner gives up once its stream has been choked for chokedFor. A parent whose own uplink is full usually cuts its rate sooner.
	chokedFor = 2 * time.Second
	// It must be chokedLate late too, because a stream may need less than its declared rate.
	chokedLate = 2500 * time.Millisecond
	// Earlier rests are forgotten once the line has carried the stream for recoveredAfter.
	recoveredAfter = 30 * time.Second
	// A line that was sound for that long is likely to recover, so its rests last at most one part in sagPart of the time since it gave up.
	sagPart = 4
	// A viewer that can play the small picture rests for at least awaitWidthFor, unless that shows sooner that its line may be wide.
	awaitWidthFor = 6 * time.Second
	// While the small picture shows the line to be too narrow, the viewer tries only every narrowRest, in case that is mistaken.
	narrowRest = 5 * time.Minute
)

// restLengths are those of the first rests, and the last is that of all later ones. The first is short, because the parent may have been at fault.
var restLengths = [...]time.Duration{time.Second, 10 * time.Second, 2 * time.Minute}

// rest takes a viewer whose line cannot carry the stream out of the tree, so that somebody else can have its slot. It tries again ever more seldom.
type rest struct {
	u     *Upstream
	until unit.Instant // zero unless the viewer rests
	taken int          // rests so far
	// saggedAt is when the viewer last gave up a line that had been sound, or zero.
	saggedAt unit.Instant
	// returnsTo is Join unless the viewer has played. The line is only thought to be slow, so that viewer keeps its claim to a place.
	returnsTo wire.Intent
	began     unit.Instant // the last rest did
	hasSmall  bool         // the viewer can play the small picture meanwhile
	width     Width        // as that shows it
	forgone   bool         // the user wants no place in this tree
}

func (r *rest) resting() bool { return r.until != 0 }

func (r *rest) round(now unit.Instant) {
	u := r.u
	switch {
	case r.forgone:
		r.until, r.returnsTo = now, wire.Join
		r.withdraw(now)
	case r.resting() && (now >= r.ends() && !r.awaitsSmall(now) || u.finder.active || u.parent.link != nil):
		r.until = 0
		if !u.finder.active && u.parent.link == nil {
			u.finder.restart(now, r.returnsTo)
		}
	case r.resting():
	case u.node.Small(): // there is no smaller picture to turn to, and the slot costs little
	case u.parent.link != nil && r.due(now) || r.hasSmall && r.dueForSmall(now):
		r.began, r.returnsTo = now, wire.Join
		if u.player.Admitted() {
			r.returnsTo = wire.Rescue
		}
		if u.shortfall.carried >= recoveredAfter || r.hasSmall && u.player.Admitted() && r.taken == 0 {
			r.saggedAt = now
		}
		r.until = now.Add(unit.Jitter(u.node.Rand, r.length(now)))
		r.taken++
		u.shortfall.gaveUp()
		if u.small() != nil {
			u.small().shortfall.forgive()
		}
		r.withdraw(now)
	case u.shortfall.carried >= recoveredAfter:
		r.taken = 0
	}
}

// withdraw gives up the viewer's place, or its search for one.
func (r *rest) withdraw(now unit.Instant) {
	u := r.u
	if u.parent.link != nil {
		u.leave(now)
	}
	u.finder.end(now)
	u.standby.end(now)
	if u.standby.link != nil {
		u.node.Conns.Close(now, u.standby.link.Conn)
	}
}

// Forgo has the viewer rest, for as long as its user wants.
func (u *Upstream) Forgo(now unit.Instant, forgo bool) {
	u.rest.forgone = forgo
	if forgo {
		u.rest.round(now)
	}
}

// LineIsSlow reports whether the viewer's line is thought too slow for the stream.
func (u *Upstream) LineIsSlow(now unit.Instant) bool {
	return u.blamesLine(now) || u.shortfall.suspect() && !u.Idle(now) || u.WaitCause(now) == ForDownload
}

// blamesLine reports whether the line was found too slow, and that verdict still stands. A slow parent looks the same as a slow line,
// so the verdict lapses if the viewer finds no place in which to test it again, unless the small picture confirms it.
func (u *Upstream) blamesLine(now unit.Instant) bool {
	untested := u.finder.active && u.Idle(now) && now.Sub(u.finder.began) > tuning.QueuedAfter
	return u.shortfall.proven() && (!untested || u.rest.width == TooNarrow)
}

// ends returns when the present rest does.
func (r *rest) ends() unit.Instant {
	switch {
	case !r.hasSmall || r.width == MayBeWide:
		return r.until
	case r.width == TooNarrow:
		return r.began.Add(narrowRest)
	}
	return max(r.until, r.began.Add(awaitWidthFor))
}

// awaitsSmall reports whether the small picture has yet to make up the time that the last try cost it. Another try would leave the viewer dark.
func (r *rest) awaitsSmall(now unit.Instant) bool {
	small := r.u.small()
	if small == nil || r.width == MayBeWide && !small.shortfall.strained() { // that is late for some reason further up
		return false
	}
	return small.parent.link != nil && small.player.Lateness(now) > cutOffLate && now.Sub(r.began) < recoveredAfter
}

// dueForSmall is due for a viewer that can play the small picture. A mistake costs it little, and each second in which the full one fills its line may be dark.
func (r *rest) dueForSmall(now unit.Instant) bool {
	u, line := r.u, &r.u.shortfall
	switch {
	case u.detached() && r.width == TooNarrow && (r.began == 0 || now.Sub(r.began) < narrowRest):
		return true
	case r.starvesSmall(now):
		return true
	case u.player.Admitted() && !line.tooSlow:
		return line.suspect() && (r.width == TooNarrow || line.chokedAgain > 0 && u.player.Lateness(now) > fedLate)
	}
	return line.swamped && u.down.Children.OnlyHeld()
}

// starvesSmall reports whether the full picture comes too slowly to be played, and the small one does not get through beside it.
// That needs no second sender and no sample of the small picture, and a viewer on a full line may get neither.
func (r *rest) starvesSmall(now unit.Instant) bool {
	u, small := r.u, r.u.small()
	if small == nil || u.parent.link == nil || u.shortfall.choked < chokedFor || u.player.Lateness(now) <= chokedLate {
		return false
	}
	if small.parent.link == nil { // the line may be too full for its requests
		return u.player.State() == playout.Behind
	}
	return small.monitor.trouble >= slow || small.shortfall.choked > 0 || u.player.State() == playout.Behind
}

// HasSmall says whether the viewer can play the small picture, and what that has shown of its line.
func (u *Upstream) HasSmall(has bool, width Width) { u.rest.hasSmall, u.rest.width = has, width }

// length returns how long the next rest lasts.
func (r *rest) length(now unit.Instant) time.Duration {
	length := restLengths[min(r.taken, len(restLengths)-1)]
	if r.saggedAt == 0 {
		return length
	}
	if r.hasSmall { // each try delays the small picture
		return min(length, max(restLengths[1], now.Sub(r.saggedAt)/sagPart))
	}
	return min(length, max(restLengths[0], now.Sub(r.saggedAt)/sagPart))
}

// due reports whether the viewer is to give its place up. One that has played has more to lose than a joiner,
// so it waits until it is behind, and until a second sender has done no better than the first. One that is only trying again needs little evidence.
func (r *rest) due(now unit.Instant) bool {
	line, player := &r.u.shortfall, r.u.player
	switch {
	case player.Admitted() && !line.tooSlow:
		return line.chokedAgain >= chokedFor && player.State() == playout.Behind
	case !r.u.down.Children.OnlyHeld():
		return false
	case line.tooSlow:
		return line.suspect()
	}
	return line.choked >= chokedFor && player.Lateness(now) > chokedLate
}

// leave gives up the node's place, and sends its children away.
func (u *Upstream) leave(now unit.Instant) {
	u.down.HandOver(now)
	u.monitor.trouble = silent // so the parent is not reported as having failed
	u.node.Conns.Close(now, u.parent.link.Conn)
	u.parent.last = wire.Contact{}
	u.finder.end(now)
	u.finder.urgent = false
}
