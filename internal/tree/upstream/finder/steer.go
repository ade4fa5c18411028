package finder

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/playout"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tree/upstream/state"
	"umbra/internal/tuning"
)

const (
	// A late viewer whose parent still delivers may ask vainAtOnce peers that have nothing newer.
	vainAtOnce = 4
	// After that it asks one such peer in each vainEvery.
	vainEvery = 2 * time.Second
	// A parent is farAhead if it has so many slices, or about 3 s, that the viewer lacks.
	farAhead = 80
)

// Advance does what is due in the search, and returns when to call it next.
func (f *Finder) Advance(now unit.Instant) unit.Instant {
	m := f.State
	if !m.Searches() {
		return unit.Never
	}
	if f.Parent.Trouble == parent.Healthy && now.Sub(m.PressedAt()) > tuning.SuspectAfter {
		m.Release() // the parent repeats the request in each round for as long as it stands
	}
	if f.betterOffDetached() {
		f.Node.Conns.Close(now, f.Parent.Link.Conn)
	}
	f.RetryDue(now)
	switch recovering := f.recovering && !m.Pressed(); {
	case recovering && f.HasAsked():
		return f.NextDue(now)
	case recovering:
		return now.Add(time.Millisecond) // Watch then calls the alarm off
	case now < f.pauseUntil && !f.CutOff() && !f.HasAsked() && !f.leftBehind(now):
		return f.pauseUntil
	}
	next := min(f.steer(now), f.Proceed(now))
	if m.Searches() && len(f.Attempts) == 0 && next == unit.Never {
		return now // every candidate was unusable, so steer again
	}
	return next
}

// steer gives the search more candidates when it needs them, or ends it. It returns when to call it next.
func (f *Finder) steer(now unit.Instant) unit.Instant {
	m := f.State
	if fed := f.Parent.Link != nil && !m.Pressed() && f.Parent.Trouble == parent.Healthy; fed || f.Node.Quitting {
		if f.Empty() || m.Is(state.Orphaned) && !f.HasAsked() {
			f.settle(now)
		}
		return unit.Never
	}
	if !m.Joins() && f.mustQueueAgain(now) {
		f.Queue = nil
		m.BecomeJoining(now)
	}
	exhausted := f.Exhausted(now)
	switch {
	case !m.Joins():
	case !exhausted:
		return now.Add(time.Second)
	case f.Standing.SpeaksForViewers() && f.Asker.Answered():
		f.need(now) // a permit is the quickest way to the small picture, but a viewer that has been watching does not queue for one
	default:
		f.Asker.AskSoon(now)
		return now.Add(time.Second)
	}
	if !m.InNeed() && f.runsOutOfTime(now) {
		f.need(now)
		f.lead = min(f.lead, tuning.CloseEnough)
	}
	if m.InNeed() {
		if exhausted && f.Parent.FarBehind(now) {
			f.Parent.Forgive(now)
		}
		f.seekRefuge(now)
	}
	urgent, hasStandby := f.CutOff() || m.InNeed(), f.Standby.Link != nil
	if now >= f.retryAt {
		f.tryFallbacks(now, urgent)
	}
	fallbacksAreFull := f.Node.Position.Short != 0 || len(f.Node.OwnServers()) > 0 || f.Standing.Returns(now)
	if len(f.Queue) == 0 && !f.HasAsked() || m.InNeed() || urgent && fallbacksAreFull && !hasStandby {
		f.Asker.AskForRescue(now, urgent, hasStandby)
	}
	return min(f.retryAt, now.Add(tuning.QuickRound))
}

// mustQueueAgain reports whether a newcomer that has lost its parent is a joiner again: at once if room is short, and else when it has lost its first chunk.
// One that is still fed first tries the places that its parent has named, because it frees a slot for the one that it takes.
func (f *Finder) mustQueueAgain(now unit.Instant) bool {
	moving := f.State.Intent() == wire.Displaced && f.Parent.Trouble == parent.Healthy && !f.Empty()
	lost := f.CutOff() && !moving && f.Node.Position.Short != 0 || f.Parent.Link == nil && f.Player.Want(now) == 0
	return f.Standing.Joiner() && !f.Standing.Returns(now) && lost && f.Down.Children.Len() == 0 && !f.HasAsked()
}

// runsOutOfTime reports whether a viewer that has been playing will soon lose chunks, though its own line would carry them and others have them.
func (f *Finder) runsOutOfTime(now unit.Instant) bool {
	switch {
	case f.Standing.Joiner():
		return false
	case !f.CutOff() && f.Node.LateLikeAll(f.Player.Lateness(now)):
		return false
	case f.CutOff() && now.Sub(f.State.Began()) >= tuning.NeedAfter+tuning.MoveTrips*f.Line.Distance():
		return true
	}
	return f.Parent.FarBehind(now) && !f.Line.Shortfall.Proven() && (f.Parent.Trouble >= parent.Slow || f.outpaced)
}

// CutOff reports whether the parent has stopped delivering, or is about to.
func (f *Finder) CutOff() bool {
	trouble := f.Parent.Trouble
	return f.State.Pressed() || trouble == parent.Silent || trouble == parent.Stuck && !f.Line.Shortfall.Proven()
}

// betterOffDetached reports whether the viewer has lost the stream under a parent that has sent it away, and could bring room.
// Only a peer that has no place is given one for that.
func (f *Finder) betterOffDetached() bool {
	unfed := f.State.Pressed() && f.Parent.Link != nil && f.Parent.Trouble == parent.Stuck && f.Player.State() == playout.Behind
	return unfed && f.Down.Children.Len() == 0 && f.Node.SafeSlots() > 0
}

// tryFallbacks tries everyone that the node knows of, the standby first. A node whose
// parent is only starved or slow tries just one, and usually learns that nobody has more.
func (f *Finder) tryFallbacks(now unit.Instant, cutOff bool) {
	again := f.backoff != 0
	f.ForgetDialled()
	f.Reuse(now, f.Standby.Link)
	fallbacks := f.Parent.Fallbacks.Best()
	if cutOff {
		f.Consider(fallbacks...)
		if again && f.Parent.Trouble == parent.Silent {
			f.Consider(wire.Offer{Contact: f.Parent.Last})
		}
		f.retryAt = now.Add(f.backoff.Next(f.Node.Rand, time.Second, 2*time.Second))
		return
	}
	if len(fallbacks) > 0 && (f.Standby.Link == nil || again) {
		f.Consider(fallbacks[f.Node.Rand.IntN(len(fallbacks))])
	}
	f.retryAt = now.Add(f.backoff.Next(f.Node.Rand, time.Second, 4*time.Second))
}

// TakeOffers gives an active search the offers of an answer. Peers that it has tried are worth trying again.
func (f *Finder) TakeOffers(offers []wire.Offer) {
	if f.State.Searches() {
		f.ForgetTried()
		f.Consider(offers...)
	}
}

// pauseOnSlowLine puts off the next trial if the node's own line is too slow, because no other parent could do better.
func (f *Finder) pauseOnSlowLine(now unit.Instant) {
	if f.Line.Shortfall.Proven() {
		f.pauseUntil = now.Add(tuning.SlowLinePause)
	}
}

// askedInVain slows the search of a late viewer that finds others no less late. Otherwise, when all
// are late, they would spend on each other's requests the time and upload that they need to catch up.
func (f *Finder) askedInVain(now unit.Instant) {
	f.vainUntil = max(f.vainUntil, now).Add(vainEvery)
	f.pauseUntil = max(f.pauseUntil, f.vainUntil.Add(-vainAtOnce*vainEvery))
}

// leftBehind reports whether the viewer is about to give seconds up, though its line has room and the parent is far ahead of it.
// Others are then no longer as late as it is, however many of its requests were in vain while they were.
func (f *Finder) leftBehind(now unit.Instant) bool {
	longInVain := f.vainUntil.Sub(now) > (vainAtOnce+1)*vainEvery
	return longInVain && f.Parent.Ahead(farAhead) && f.MaySkip(now) && !f.Line.Shortfall.Strained()
}

// Outpaced reports whether the search that is under way has met a peer with slices that the viewer lacks.
func (f *Finder) Outpaced() bool { return f.State.Searches() && f.outpaced }

// MaySkip reports whether the viewer gives up the slices that a peer lacks, to have its newer ones.
// One that has come indoors far behind does, because its neighbours may have begun later than it stopped, and nobody else is asked.
func (f *Finder) MaySkip(now unit.Instant) bool {
	if f.Guide.StayIn && !f.Parent.Neighbour && f.State.Searches() && f.Parent.FarBehind(now) {
		return true
	}
	return f.State.InNeed() && f.Player.InHand(now)+f.Line.RepairTime() < tuning.SkipAhead
}
