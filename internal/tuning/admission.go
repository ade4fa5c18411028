package tuning

import "time"

// Permits.
const (
	// A relay issues permits for its free slots every OfferEvery. Others hand them out for OfferLife, which is enough to
	// reach the origin from any depth. The relay honours them for PermitLife, which leaves a browser the time to connect.
	OfferEvery = 1400 * time.Millisecond
	OfferLife  = 3500 * time.Millisecond
	PermitLife = 2 * OfferLife
	// JoinTime is how long a joiner takes to use a permit, and so to show in the relay's next batch.
	JoinTime = 600 * time.Millisecond
	// PermitTrip is about the least that one takes in a crowd, from its relay to a waiter and back.
	PermitTrip = 2500 * time.Millisecond
	// MaxPooled bounds the relays whose permits a peer holds.
	MaxPooled = 1536
	// An admitter asks for DemandPerJoin permits for each joiner, and keeps up to IdleDemand a second coming for a sudden rush.
	DemandPerJoin = 2.5
	IdleDemand    = 100
	// Each level asks for DemandMargin times the permits that it passes on, so that it can choose the best.
	DemandMargin = 1.25
	// A relay's permits stop counting for DoubtFor once FailuresToDoubt of them have been reported not to work.
	FailuresToDoubt = 2
	DoubtFor        = 20 * time.Second
)

// Answering joiners.
const (
	// The origin spends JoinerShare of its upload on all its messages, and joiners get what the others leave. Viewers in need may have NeedShare of it,
	// and joiners never get less than that. An admitter answers in full for a burst of AnswerBurst or of AnswersAtOnce, and then only refers joiners to others.
	JoinerShare   = 0.07
	NeedShare     = 0.25
	AnswerBurst   = 50 * time.Millisecond
	AnswersAtOnce = 16
	// An origin that has servers and two pictures spends ServedJoinerShare on each picture instead. Each of those servers spends at least that.
	ServedJoinerShare = 0.025
	// An entry peer that relays both pictures may have no upload to spare, and still spends LeastJoinerShare on each one's answers.
	LeastJoinerShare = 0.01
	// A host that has had a whole burst more than one of FairHosts would get may use only one part in GreedyBurstPart of the burst.
	// Its referrals take as much again, which leaves a third for whole answers to the others.
	FairHosts       = 16
	GreedyBurstPart = 3
	// A viewer whose stream flows asks the origin for the bulletin once it has gone for BulletinPatience with none newer than that.
	// It waits BulletinStagger longer for each level of the tree, so that it is usually only the highest that asks.
	BulletinPatience = 10 * time.Second
	BulletinStagger  = 2 * time.Second
	// A tree of over LargeCrowd peers has so many relays that no viewer depends on one of them, or on the origin.
	LargeCrowd = 2000
	// An entry peer counts as having room for at most MostEntryRoom joiners, so that a liar draws few.
	MostEntryRoom = 48
	// A node passes on requests for the origin's time at most every StampEvery.
	StampEvery = 100 * time.Millisecond
	// AskAgain is the least time between one viewer's answered questions to one peer.
	AskAgain = 300 * time.Millisecond
	// A joiner follows FreeReferrals at once, and pauses before each further one.
	FreeReferrals = 3
	// A joiner that knows entry peers gives them EntriesFirst before it asks the origin.
	EntriesFirst = 1500 * time.Millisecond
)

// The origin's gate.
const (
	// The reserve stops growing at a crowd of ReserveCrowd. Slots then come free faster than chance takes them.
	ReserveCrowd = 1 << 16
	// The origin believes in at most ViewersPerHeard viewers for each joiner or line that it has heard from.
	ViewersPerHeard = 4
	// The part of the reserve that is for more viewers than it has heard from holds a joiner back for at most HearsayHolds.
	HearsayHolds = 10 * time.Second
	// A class is short when the origin has twice the permits that it holds back, and ShortMargin more, or fewer.
	ShortMargin = 4
	// RoomPerPermit free slots in the summaries count as much as one permit that has reached the origin.
	RoomPerPermit = 4
	// The origin holds permits for a viewer in need for NeedLasts after its last question.
	NeedLasts = OrphanRetry + 500*time.Millisecond
	// Relays fill more of their upload when viewers and joiners would take TightFill of the usual slots. They stop
	// when under EasyFill has been taken for EaseAfter, or at once under AmpleFill.
	TightFill = 0.9
	EasyFill  = 0.8
	AmpleFill = 0.6
	EaseAfter = 10 * time.Second
	// A class's slots are scarce when fewer are free than one for every ViewersPerFreeSlot of its viewers.
	ViewersPerFreeSlot = 4
	// A viewer whose slot a scarce class could use looks for another about every MakeRoomEvery, and less often the more it carries.
	MakeRoomEvery = 2 * time.Second
)

// The queue.
const (
	// Queued joiners may use QueueShare of the joiners' budget, which leaves the rest for new ones.
	QueueShare = 0.4
	// A queued joiner comes back after LeastQueueRetry, or up to MostQueueRetry if the queue is long.
	LeastQueueRetry = 400 * time.Millisecond
	MostQueueRetry  = time.Minute
	// While joiners come back within OrderedRetry, a slot waits for the one whose turn it is. It does not wait for the same one again within TurnLasts.
	OrderedRetry = time.Second
	TurnLasts    = 10 * time.Second
	// After the end, a viewer with no place asks only every EndedRetry, to learn whether the broadcast has been reopened.
	EndedRetry = 10 * time.Second
	// The wait that a joiner is told comes from the pace of admissions over about PaceMemory. So does the room that is kept for new addresses.
	PaceMemory = 10 * time.Second
	// After ManyJoins joins from an address, its further joiners rank below the others.
	ManyJoins = 4
	// A repeated first question is no join. That it is one is only the joiner's word, so only FreeRepeats in a row are believed.
	FreeRepeats = 7
	// The count of joins from each address halves every JoinCountHalfLife.
	JoinCountHalfLife = 5 * time.Minute
)

// The waitlist, in which viewers of the small picture wait for the full one.
const (
	// A joiner gives the small picture SmallJoinPatience to come, before it asks for the full one again.
	SmallJoinPatience = 10 * time.Second
	// HurryAfter is how long a joiner tries relays behind NATs before it asks for an open one. Most have a parent by then.
	HurryAfter = 2900 * time.Millisecond
	// One that has had no picture for EagerFor, while the small one is short of room, then asks ever less often. That stops at the pace
	// at which the whole audience would ask DarkAskRate times a second.
	EagerFor    = 6 * time.Second
	DarkAskRate = 250
	// OpeningsPerRound bounds the permits that one node sends down the small picture's tree.
	OpeningsPerRound = 256
	// A relay with LiftingSubtree peers below it in the full tree may have more permits than its summaries hold.
	LiftingSubtree = 200
	// LiftRate bounds the openings that a child sends up in a second.
	LiftRate = 500
	// Such openings turn back down at a node that has WaitersToChoose below it.
	WaitersToChoose = 64
	// OpeningTime is how long an opening takes to reach a waiter, and the waiter to reach the relay.
	OpeningTime = 2 * time.Second
	// A slot that has stayed empty after LapsesToLot openings is given by lot, so that no false claim to be first can keep it empty.
	LapsesToLot = 2
	// A waiter whose opening came to nothing is listed again after FirstOpeningPause.
	FirstOpeningPause = 2 * time.Second
	// That pause grows with each further failure, up to LastOpeningPause.
	LastOpeningPause = 30 * time.Second
	// Others than the origin hand out a short class's permits while it has SurplusMargin free slots beyond its reserve.
	// They hear of a change only with the next bulletin.
	SurplusMargin = 12
)

// Trials: a joiner that brings room is fed beside the child whose place it takes, until that child has moved.
const (
	// A joiner leaves a parent that has held it for LongestHold, which allows for its parent's trial and then its own on slow lines.
	LongestHold = 3 * (SettleTime + MoveTime)
	// After a failed one, a relay begins no other until its children are within CloseEnough of it again, or for MostTrialRest.
	MostTrialRest = 30 * time.Second
	// The joiner says that it brings no room for FirstTrialRetry, and for longer after each further failure, up to LastTrialRetry.
	FirstTrialRetry = 4 * time.Second
	LastTrialRetry  = 5 * time.Minute
)

// After a restart or an outage of the origin.
const (
	// It keeps its free slots for ReturnTime for the viewers that it had. One on TCP must first find that its connection is dead.
	ReturnTime = 8 * time.Second
	// After a restart it gives none to a joiner for FirstReturn, in which its children ask at least once and say how many there were.
	FirstReturn = 2 * FirstRetry
	// A viewer that comes later than that, but within LateReturn, takes the place of a leaf that has joined since.
	LateReturn = time.Minute
	// It must show a ticket which proves that the origin fed it at most TicketLife before it came back.
	TicketLife = 15 * time.Minute
)
