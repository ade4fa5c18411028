package tuning

import (
	"time"

	"umbra/internal/base/unit"
)

const (
	// WatchingUpload is enough to receive a stream, and too little to pass it on.
	WatchingUpload = 100 * unit.Kbps
	// KeepSmallFor is how long a viewer stays in the small tree with no reason to, in case its new place in the full one does not last.
	KeepSmallFor = 5 * time.Second
	// LargestToVacate is the largest subtree that leaves an open host to those who can reach no other. Larger ones stay near the top, which keeps the tree shallow.
	LargestToVacate = 64
	// SymmetricSlots is how many slots a relay behind a symmetric NAT needs to go first in the waitlist. It takes one at an open host,
	// where the small picture needs them too, and the few relays that have so many can feed all of a crowd's open viewers.
	SymmetricSlots = 5
)

// ForSmall returns the values for a node in the small picture's tree. Its slices come at least four times a second, and so
// stand in for the pulses, which would add 3% to its rate. A failed parent is noticed 0.4 s later.
func (v Values) ForSmall() *Values {
	v.Pulse, v.Silence = 9*v.Pulse/2, 3*v.Silence
	return &v
}
