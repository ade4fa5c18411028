package tuning

import "time"

// Scarce slots. Viewers fall into classes by the relays that they can reach: over IPv4, over IPv4 from behind
// a symmetric NAT, or over IPv6 (see wire.ReachClass). Slots are scarce when a class that can reach them is short of room.
const (
	// They are kept for the class only if the tree has at least ScarceMargin more slots to spare than the class has.
	ScarceMargin = 2
	// A joiner shows that its class needs slots once it has waited for NeedShowsAfter. Before
	// that it may only be guessing at a strict NAT, because its first dials were lost.
	NeedShowsAfter = 3 * time.Second
	// A relay asks a child that could be elsewhere to leave such a slot at most once in FreeScarceEvery.
	FreeScarceEvery = 2 * time.Second
)
