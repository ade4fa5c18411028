package finder

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tuning"
)

// Return starts the search of a viewer that has been away for a moment. It asks its last parent, which keeps a slot for it, and then looks as an orphan does.
func (f *Finder) Return(now unit.Instant, last wire.Contact) {
	f.Parent.Last, f.Parent.Trouble = last, parent.Silent
	f.State.BecomeOrphaned(now)
	f.restart(now)
	f.Consider(wire.Offer{Contact: last})
	f.Proceed(now)
	f.Asker.AskSoon(now) // for its address and the time, and in case the parent is being reloaded too
}

// StepOut is Rest for a viewer whose user may soon want the place back. It returns the parent that keeps the slot meanwhile, or zero.
func (f *Finder) StepOut(now unit.Instant) (keeper wire.Contact) {
	if l := f.Parent.Link; l != nil && f.Player.Admitted() {
		keeper = f.Parent.Last
		f.leaveWith(now, &wire.Bye{Away: tuning.MostAway})
	}
	f.Rest(now)
	return keeper
}
