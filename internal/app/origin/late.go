package origin

import (
	"umbra/internal/app/belated"
)

// lateArchive returns what takes the seconds that senders bring too late for viewers.
func (o *origin) lateArchive() belated.Archive {
	return belated.Archive{Peer: o.Peer, Keep: o.keep, KnownSince: o.director.KnownSince}
}
