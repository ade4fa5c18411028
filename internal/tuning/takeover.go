package tuning

import "time"

// A backup origin. journal/takeover.md has the measurements.
const (
	// Two origins send each other a beacon every BeaconEvery. One that has been silent for PartnerLostAfter counts as gone.
	BeaconEvery      = 100 * time.Millisecond
	PartnerLostAfter = 3 * time.Second
	// Bulletins tell of a silence of ApartAfter, so that viewers know which seconds may be from off air.
	ApartAfter = 1200 * time.Millisecond
	// A restarted first origin that has not met a backup calls the link's addresses every SeekEvery.
	SeekEvery = time.Second

	// A viewer next to the origin reports to both origins when it has had nothing new for StalledAfter, which is over two
	// of the origin's ticks. One further down does so only if its parent is silent, and after DeepStalledAfter, by when
	// nearly all orphans have a new parent. Each repeats it after an eighth of the stall, within the bounds that follow.
	StalledAfter, DeepStalledAfter = 250 * time.Millisecond, 700 * time.Millisecond
	StalledEvery, DeepStalledEvery = 100 * time.Millisecond, 400 * time.Millisecond
	LastStalledEvery               = 30 * time.Second
	// A report counts for WitnessFor.
	WitnessFor = time.Second
	// The first report shows that the backup's line works. A live origin's beacon would come within BeaconOverdue of that, even if one were lost.
	BeaconOverdue = 2*BeaconEvery + BeaconEvery/4

	// If all children of the acting origin are over LateAtTakeover behind, a takeover goes on from what they have, not from what was signed.
	LateAtTakeover = 500 * time.Millisecond

	// After LoneWitnessAfter of silence, one peer's word is enough for a takeover: the others may have gone with the origin.
	LoneWitnessAfter = 2 * time.Second
	// The backup then waits SecondThought from that peer's first word, which is time for two round trips of beacons.
	SecondThought = 700 * time.Millisecond
	// The backup takes over when the acting origin's source has been silent for SourceLostAfter, while its own goes on.
	// That is a little over a second, because a slow camera shows that it is there once a second.
	SourceLostAfter = 1200 * time.Millisecond
	// The acting origin gives the backup HoldShortChunk to do so, before it releases a chunk that its source broke off in.
	HoldShortChunk = 2 * time.Second
	// If the other origin fell silent together with the source, it waits HoldAcrossOutage. Any longer, and the chunk could be too old to show.
	HoldAcrossOutage = 4700 * time.Millisecond
	// The stronger origin takes the show back once it has had the source, and stood by, for HandBackAfter.
	HandBackAfter = 10 * time.Second
	// It waits for up to AwaitStepFor until both cut the source alike. That takes 11 s on average with some keyframes, and for ever with a still picture.
	AwaitStepFor = 2 * time.Minute
	// If the other cannot feed its viewers, it does so at once, and goes back by ReliefChunks, since some have been waiting for those.
	// An origin that moves above a rival with a smaller audience also goes back by no more than that.
	ReliefChunks = 3
	// It goes back by up to MostReliefChunks if that reaches the last chunk that it signed itself.
	MostReliefChunks = 5
	// Viewers call it about once a second meanwhile, and each call counts for CallLasts.
	CallLasts = 4 * time.Second
	// An origin that stands by offers its slots for LendFor after a viewer in need has asked it for one.
	LendFor = 3 * time.Second
	// A hand-back begins HandBackDrain after the end of a chunk.
	HandBackDrain = 300 * time.Millisecond
)
