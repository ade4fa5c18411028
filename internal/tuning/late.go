package tuning

import "time"

// Holding joiners back while a viewer is falling behind. journal/late-viewers-first.md has the measurements.
const (
	// A viewer is falling behind when its time in hand is Dipping, and FallingBy less than it lately was at best. Once that is Spent it is, whatever it is used to.
	FallingBy = 700 * time.Millisecond
	// What it is used to falls by a second in every UsedToAfter.
	UsedToAfter = 3 * time.Second
	// It tells the origin every TellLateEvery, for at most TellLateFor in a row unless its time is Spent and it is searching. Joiners wait until LateLasts after the last word.
	TellLateEvery = 400 * time.Millisecond
	TellLateFor   = 20 * time.Second
	LateLasts     = 1500 * time.Millisecond
	// Room counts as short for ShortRemembered after it was, because a false claim of slots both hides a shortage and makes viewers late.
	ShortRemembered = 15 * time.Second
	// Anyone can send that word, so joiners wait for at most MostHeld at a stretch, and in the long run for one part in HeldOneIn of the time.
	MostHeld  = 30 * time.Second
	HeldOneIn = 2
	// In an audience of SmallAudience or more somebody is always late, and the reserve is large enough to serve them beside the joiners.
	SmallAudience = 200
)

// While room is short, a relay keeps its free slots from joiners without upload until LateChildLingers after one of its children was Slipping.
// It also lets no better peer displace a child. That holds in an audience of any size. A child's first LateChildAfter does not count, because it starts with a backlog.
const (
	LateChildLingers = 5 * time.Second
	LateChildAfter   = time.Second
	// A child can be late for ever. So the slots are kept for at most LateChildKeepsAll, and not at all if its own line cannot carry the stream.
	LateChildKeepsAll = 20 * time.Second
)

// A relay that restarts, and has missed at most ResumeWithin chunks, gets those of the last ResumeBack. More would leave the regrown tree too late.
const (
	ResumeWithin = 10
	ResumeBack   = 2 * time.Second
)

// A crowd that is late as a whole. journal/a-full-tree.md has the measurements.
const (
	// An orphan that has found no place in NeedyAfter tells the origin, which forgets that over NeedyMemory.
	NeedyAfter  = 400 * time.Millisecond
	NeedyMemory = 2 * time.Second
	// A takeover is taken to leave the crowd TakeoverDelay late. The summaries tell the true delay after DelayShowsIn.
	TakeoverDelay = 3 * time.Second
	DelayShowsIn  = 8 * time.Second
	// For TakeoverCalm, nobody plans a move, since each takes a second feed.
	TakeoverCalm = 3 * time.Second
)

// A full tree that has lost most of its branches. journal/a-full-tree.md has the measurements.
const (
	// It has collapsed if under one viewer in CollapsedToOneIn is left after CollapseWithin.
	CollapsedToOneIn = 3
	CollapseWithin   = 5 * time.Second
	// For RegrowFor, the origin then makes room only for orphans with a subtree of RegrowingBranch, and as often as they come.
	RegrowFor       = 10 * time.Second
	RegrowingBranch = 8
)
