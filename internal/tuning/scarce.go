package tuning

import "time"

// Slots that a class of viewer is short of.
const (
	// They are kept for the class only if the tree has at least ScarceMargin more slots to spare than the class has.
	ScarceMargin = 2
	// A joiner shows that its class needs slots once it has waited for NeedShowsAfter. Before
	// that it may only be guessing at a strict NAT, because its first dials were lost.
	NeedShowsAfter = 3 * time.Second
	// A relay asks a child that could be elsewhere to leave such a slot at most once in FreeScarceEvery.
	FreeScarceEvery = 2 * time.Second
)
