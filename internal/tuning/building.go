package tuning

import "time"

// The places that a screen has for its neighbours.
const (
	// TabFeeds keeps a tab to about 0.7 of a core, and 300 screens within three hops.
	TabFeeds = 8
	// ProgramFeeds is what one Wi-Fi link carries with ease.
	ProgramFeeds = 16
	// FeedsInNeed multiplies both for as long as nobody else in the building has a place.
	FeedsInNeed = 2
)

// Visits to the directory.
const (
	// VisitAnswerIn is how long a directory has to answer before the next one is asked too.
	VisitAnswerIn = 250 * time.Millisecond
	// RevisitEvery is the time between the visits of a screen that is looking for a place.
	RevisitEvery = 300 * time.Millisecond
	// ListEvery is the time between the visits of one that keeps itself listed. It keeps a browser's connection open.
	ListEvery = 2 * time.Second
	// PresentFor is how long after a visit a screen can surely be reached from the directory. It allows for one lost visit.
	PresentFor = 4500 * time.Millisecond
	// LastCompanyVisit is the longest time between a head's visits, while its address has other screens that could feed it.
	LastCompanyVisit = time.Minute
	// LoneVisitEvery is the same for a screen that is alone at its address.
	LoneVisitEvery = 5 * time.Minute
	// DirectoryShare is the part of its upload that a directory may use.
	DirectoryShare = 0.03
	// MostDoors bounds the screens of one tree that keep themselves listed, besides the head and its heir.
	MostDoors = 8
	// ScreensPerDoor is the size of tree that earns one of them. A smaller tree is called back through its head's introducer.
	ScreensPerDoor = 3
)

// Meeting a neighbour.
const (
	// MeetPoll is how often the carrier is asked whether a card or a path is ready.
	MeetPoll = 20 * time.Millisecond
	// RingEvery is how often an unanswered card is sent again.
	RingEvery = 300 * time.Millisecond
	// RingAnswerIn is how long a screen has to answer a card before its directory stops naming it first.
	RingAnswerIn = time.Second
	// MeetTime ends an attempt. Browsers themselves take 5 to 40 s to give up on a network that keeps its clients apart.
	MeetTime = 2500 * time.Millisecond
	// UsualMeeting is how long nearly every meeting takes, besides the two round trips to the directory.
	UsualMeeting = 350 * time.Millisecond
	// PathOpensIn is how long after the answer a screen goes on waiting for a local path. Real ones took 0.05 to 0.5 s.
	PathOpensIn = 600 * time.Millisecond
	// SlowestPath is the same towards a known building. Firefox can take a second longer to find Chromium.
	SlowestPath = 1500 * time.Millisecond
	// FirstShun is how long a screen leaves alone a neighbour that it could not reach. Each further failure adds to that.
	FirstShun = 5 * time.Second
	// LastShun bounds that time, which soon applies among strangers behind a carrier's address.
	LastShun = 20 * time.Minute
	// ProbeEvery is how long after its last call a screen makes one more, whatever has failed. It is less than the time between two visits.
	ProbeEvery = LastCompanyVisit / 2
)

// The indoor tree.
const (
	// HelloEvery is the time between two hellos that have no news.
	HelloEvery = 500 * time.Millisecond
	// KnownFor is how long two screens keep in touch if neither has become the other's parent.
	KnownFor = 4 * time.Second
	// GrantTime is how long a neighbour has to answer a request for a place.
	GrantTime = 300 * time.Millisecond
	// SeekFor is the longest that a screen looks for a place in a known building before it goes outside.
	SeekFor = 3 * time.Second
	// SeekPerScreen is the most that is added to that for each screen at the address, so that a crowd does not give up all at once.
	SeekPerScreen = 150 * time.Millisecond
	// CheatedAfter is how long a parent that says it has the stream may fail to deliver it.
	CheatedAfter = time.Second
	// MeritLasts is how long a head keeps its claim after its feed has stopped. An ordinary repair is over by then.
	MeritLasts = 3 * time.Second
	// HeirPatience is how long an heir lacks a picture before it tries outside itself.
	HeirPatience = 2500 * time.Millisecond
	// DarkPatience is about how long the others do.
	DarkPatience = time.Minute
	// SmallPatience is about how often a building that shares the small picture has a second screen ask for the full one.
	SmallPatience = 5 * time.Minute
	// OutingLasts is how long such a try goes on.
	OutingLasts = 8 * time.Second
	// SlowLineInherited is how long a new head believes the last one that the line is too slow. By then it has measured that itself.
	SlowLineInherited = 20 * time.Second
	// ShallowIndoors is the depth of tree up to which nobody moves just to be higher.
	ShallowIndoors = 3
	// ImproveEvery is about how often a screen that has a place looks for a better one, if there is one.
	ImproveEvery = 6 * time.Second
)

// Screens that share a line and cannot reach each other.
const (
	// SqueezedAfter is how long a line must be full for a screen to act, or to tell its directory. It is longer than a keyframe's burst.
	SqueezedAfter = 600 * time.Millisecond
	// LeastSqueezed is how many screens at one address must say so together before their line counts as crowded.
	LeastSqueezed = 3
	// SqueezedOneIn is the least part of the screens at the address that they must be. A carrier's address always has a few in trouble.
	SqueezedOneIn = 8
	// SqueezedTogether is the time within which they must say so.
	SqueezedTogether = 10 * time.Second
	// CrowdedFor is how long the line then counts as crowded.
	CrowdedFor = 5 * time.Minute
	// SettledAfter is how long a screen must have had its picture to keep it against those that come later.
	SettledAfter = 10 * time.Second
	// SettledBears is how long such a screen must be late on a full line before it goes without a picture.
	SettledBears = 4 * time.Second
	// CalmAfter is the least time without a queue after which a screen tries for the full picture, though its line is said to be crowded.
	CalmAfter = 4 * time.Second
	// QueuesApart is the time without a queue after which another counts as new. It is longer than from one keyframe to the next.
	QueuesApart = 1500 * time.Millisecond
	// TrySmallEvery is about the time between two tries for the small picture on a crowded line, at first. It grows fourfold.
	TrySmallEvery = time.Second
	// FullTriesRarer is how much rarer the tries for the full picture are.
	FullTriesRarer = 4
)
