package origin

import (
	"umbra/internal/app/belated"
	"umbra/internal/stream/sent"
)

// lateArchive returns what takes the seconds that senders bring too late for viewers.
func (o *origin) lateArchive() sent.Archive {
	return belated.Archive{Peer: o.Peer, Keep: o.keep, KnownSince: o.director.KnownSince}
}
