package archive

import (
	"umbra/internal/base/unit"
	"umbra/internal/stream/offair"
)

// OffAir is that of registrar.Feed. It never blocks.
func (o *Origin) OffAir(off offair.Missed) {
	o.feed.OffAir(off)
}

// AwaitDecisions sets registrar.Feed.DecisionsKnownUntil. Call it before Run.
func (o *Origin) AwaitDecisions(knownUntil func() unit.Instant) {
	o.feed.DecisionsKnownUntil = knownUntil
}
