package tuning

import "time"

// The time in hand is how much longer a viewer can wait for the next slice before it gives seconds up: 6.5 s, less how late it is.
// All that a viewer or its parent does about lateness begins at one of these levels. journal/viewer-states.md has the measurements.
const (
	// Under Dipping, a viewer that has lost time quickly tells the origin, which holds joiners back.
	Dipping = 5 * time.Second
	// Under Slipping, an orphan turns to the small picture and to the servers, a joiner whose stream is choked rests,
	// and a parent keeps its spare upload for the child. Most repairs are over by then.
	Slipping = 4300 * time.Millisecond
	// Under Low, a viewer is in need, unless its own line is the cause.
	Low = 3500 * time.Millisecond
	// EnoughToJoin is what it takes to join the other picture's tree.
	EnoughToJoin = 3 * time.Second
	// EnoughToMove is what it takes to find another parent. A relay that feeds more than it carries leaves each leaf that much.
	EnoughToMove = 1700 * time.Millisecond
	// Under Spent, a viewer takes no children, because they could not play its chunks in time.
	Spent = 500 * time.Millisecond

	// These rules have levels of their own.

	// Under ChokedRisk, a viewer whose stream is choked turns to the small picture. That seldom mends, and befalls few at a time.
	ChokedRisk = 5500 * time.Millisecond
	// Under SkipAhead, a viewer in need takes a parent that lacks some of what it lacks. Until then, others may have that.
	SkipAhead = time.Second
	// Under NarrowRisk, a viewer that is fed over a narrow line turns to the small picture.
	NarrowRisk = -500 * time.Millisecond
)
