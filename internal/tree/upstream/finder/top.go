package finder

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// ClimbToTop moves a hidden origin's server to that origin. Its slots are offered to nobody, so no advice would name them.
func (f *Finder) ClimbToTop(now unit.Instant) {
	n := f.Node
	if n.Position.Depth() > 1 && n.BelongsAtTop() && f.MayClimb(now) {
		f.Stay(now)
		f.State.BecomeMoving(now, wire.Climb)
		f.Reset()
		f.Consider(wire.Offer{Contact: wire.Contact{ID: n.Conns.OriginID}})
	}
}
