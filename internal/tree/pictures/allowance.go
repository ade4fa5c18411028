package pictures

import (
	"umbra/internal/base/unit"
	"umbra/internal/tree"
	"umbra/internal/tree/consent"
)

// This file is how a page, or the simulator in its place, tells the viewer what the device allows, and learns what to ask and show its user.

// SetRelaying says whether the viewer may feed others now. A phone does not until it is told so. Saying the same again costs nothing.
func (v *Viewer) SetRelaying(now unit.Instant, relaying tree.Relaying) {
	if relaying == v.relaying {
		return
	}
	v.relaying = relaying
	v.Full.SetRelaying(now, relaying)
	if v.small != nil {
		v.viewer.SetRelaying(now, relaying)
	}
}

// LimitCopies says that the processor can send at most so many full copies, or four small ones for each. Children beyond that are
// asked to move in the next round. A negative number lifts the limit.
func (v *Viewer) LimitCopies(copies int) { v.Full.LimitCopies(copies) }

// RoomIsShort reports whether the broadcast needs more upload, so that it is worth asking the user for some.
func (v *Viewer) RoomIsShort() bool { return v.Full.RoomIsShort() }

// RelayedBytes returns the bytes of both pictures that the viewer has sent to its children over the internet.
func (v *Viewer) RelayedBytes() int64 { return v.Full.RelayedBytes() }

// FollowConsent tells a page's rules what the viewer knows, which is the address, the room and the bytes relayed, and obeys their verdict.
// It is cheap enough for every turn.
func (v *Viewer) FollowConsent(now unit.Instant, page *consent.Page, facts consent.Facts) consent.Verdict {
	relayed := v.RelayedBytes()
	page.Count(relayed - v.counted)
	v.counted = relayed
	facts.Address, facts.RoomShort = v.Full.PublicAddress(), v.RoomIsShort()
	verdict := page.Judge(now, facts)
	v.Full.ForbidProbes(!verdict.Relays() && verdict.Why != consent.Hidden) // a hidden page is on Wi-Fi, and may be back in a moment
	switch {
	case verdict.Relays():
		v.SetRelaying(now, tree.Relays)
	case page.MayBeMetered(facts):
		v.SetRelaying(now, tree.Stopped)
	default:
		v.SetRelaying(now, tree.HandsOver)
	}
	return verdict
}
