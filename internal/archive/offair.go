package archive

import "umbra/internal/base/unit"

// OffAir is that of registrar.Feed. It never blocks.
func (o *Origin) OffAir(from, to unit.Instant) { o.feed.OffAir(from, to) }
