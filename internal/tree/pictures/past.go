package pictures

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/timeshift"
)

// WantPast asks other peers for a second of the past, for a player that can go on for inHand without it.
// A viewer that saves data, or whose line is too slow for the full picture, asks for the small one.
func (v *Viewer) WantPast(now unit.Instant, at wire.PastPlace, inHand time.Duration) {
	saves := v.saving() || !v.cfg.OnlyReplays && v.Full.ComesTooSlowly(now)
	small := saves && (v.cfg.OnlyReplays || v.Full.HearsOfSmall()) // the keepers give a replay the full one, if the archive has no other
	v.Full.Past().Want(now, timeshift.Wish{PastPlace: at, InHand: inHand, Small: small, RatherSmall: v.saving(), Wide: v.screen.fullShows() && !v.Full.Narrow()})
}
