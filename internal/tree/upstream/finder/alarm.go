package finder

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tree/upstream/state"
	"umbra/internal/tuning"
)

// Watch starts a rescue when the parent fails, and calls it off if the parent recovers first. It returns when to call it next.
func (f *Finder) Watch(now unit.Instant) unit.Instant {
	if f.Parent.Link == nil {
		return unit.Never
	}
	drained := f.Node.Rounds.DrainUntil()
	if now >= drained {
		found, next := f.Parent.Diagnose(now)
		f.actOn(now, found)
		return next
	}
	if read := f.Node.Rounds.ReadUpTo(now); read != 0 {
		if found, _ := f.Parent.Diagnose(read); found != parent.Slow { // a node that hardly runs may be late by itself
			f.actOn(now, found)
		}
	}
	return drained
}

// actOn takes a diagnosis of the parent.
func (f *Finder) actOn(now unit.Instant, found parent.Trouble) {
	f.recovering = false
	switch was, orphaned := f.Parent.Trouble, f.State.Is(state.Orphaned); {
	case found == was:
	case found > parent.Slow && was <= parent.Slow || found != parent.Healthy && !orphaned:
		f.alarm(now, found)
	case was == parent.Silent && found <= parent.Slow:
		// The pause was a stall, perhaps of this node's own line. A move would gain nothing, unless the parent has asked for one.
		f.Node.Counters.FalseAlarms++
		if f.Parent.Trouble = parent.Healthy; !f.State.Pressed() {
			f.settle(now)
		}
	case found < was && orphaned && f.HasAsked():
		// A failing parent can still get a slice through, so those who have been asked may finish. Nobody else is asked.
		f.recovering, f.Queue = true, nil
	default:
		if f.Parent.Trouble = found; found != parent.Slow {
			f.lead = 0
		}
	}
}

func (f *Finder) alarm(now unit.Instant, t parent.Trouble) {
	f.Parent.Trouble, f.lead = t, 0
	if t == parent.Slow {
		f.lead = tuning.SlowLead + f.Line.Distance()
	}
	if t > parent.Slow {
		f.Node.Counters.Alarms++
		if f.Standing.Newcomer() && !f.Line.Shortfall.Strained() {
			f.Asker.PermitFailed(f.Parent.Last.ID)
		}
	}
	f.Rescue(now)
}

// ParentLost runs when the connection to the parent has closed.
func (f *Finder) ParentLost(now unit.Instant) {
	if f.Parent.Trouble <= parent.Slow {
		f.alarm(now, parent.Silent)
	}
	f.Parent.Trouble, f.recovering = parent.Silent, false
}

// Rejoin looks for a parent under an origin that has taken over: that origin itself, or a peer that has found it first.
func (f *Finder) Rejoin(now unit.Instant, origin identity.ID) {
	if f.Parent.Link == nil {
		f.ParentLost(now)
	} else if f.Parent.Trouble != parent.Silent && !f.State.Is(state.Orphaned) {
		f.alarm(now, parent.Starved)
	}
	// A joiner needs a permit, and these places come with none. While it tried them, it would be off the waitlist and ask nobody.
	if !f.State.Joins() {
		f.TakeOffers(append([]wire.Offer{{Contact: wire.Contact{ID: origin}}}, f.Parent.Fallbacks.Best()...))
	}
}
