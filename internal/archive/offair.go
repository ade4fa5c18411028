package archive

import "umbra/internal/base/unit"

// EndedAt is that of registrar.Feed. It never blocks.
func (o *Origin) EndedAt(at unit.Instant) { o.feed.EndedAt(at) }
