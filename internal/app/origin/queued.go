package origin

import (
	"time"

	"umbra/internal/app/belated"
	"umbra/internal/stream/sent"
)

// offerQueued returns the ingest's Config.Late. An origin that stands by offers nothing, since the holes in its own feed are none of the show's.
func (o *origin) offerQueued() func(sent.Second, []byte, func()) {
	archive := o.lateArchive()
	archive.HolesKnownFrom = time.Now()
	offers := &belated.Offers{Archive: archive, SetAside: func(chunk []byte) { o.setAside(chunk, true) }}
	o.Go(offers.Run)
	return func(s sent.Second, chunk []byte, archived func()) {
		if !o.standsBy() {
			offers.Add(s, chunk, archived)
		}
	}
}
