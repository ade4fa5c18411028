// Package tuning holds the numbers that decide how a node behaves in the tree.
// Peers need not agree on any of them. The numbers that they must agree on are in package wire.
package tuning

import (
	"time"

	"umbra/internal/base/unit"
)

// Values are the numbers that the simulator can vary from its command line.
type Values struct {
	// SmallSpare is the free small slots that the origin wants for each viewer of the small picture, for those who lose their parents.
	SmallSpare float64
	// StrictSpare is the same for viewers that only open hosts can feed. They depend on a few servers, of which several may fail at once.
	StrictSpare float64
	// SmallAhead is the time for which the free small slots should last the joiners, if no more came free.
	SmallAhead time.Duration
	// StrictAhead is the same for viewers that only open hosts can feed. Few joiners bring room for them.
	StrictAhead time.Duration
	// Refuge is the share of its upload that a server in the link keeps for orphans which nobody else has taken.
	Refuge float64
	// LeastRemainder is the small slots for which a viewer of the full picture joins the small tree too. It takes one there itself.
	LeastRemainder float64

	// A child takes this many times the stream's rate out of a relay's upload: usually, and when
	// the broadcast is short of room or the child has lost its parent. The stream itself takes
	// WireCost times its rate on the wire, and the rest lets children catch up.
	SlotCost, SafeCost float64
	// FullCost is the least that keeps a child at the stream's pace. With less, a relay is living on credit.
	FullCost float64
	// The origin's reserve is the widest relay's children and ReserveRoots times the square root of the crowd, up to MostReserve of the crowd.
	ReserveRoots, MostReserve float64
	// MostHeldForNeed bounds the permits that the origin holds for one viewer in need, and so what a liar costs the queue.
	MostHeldForNeed int
	// Pulse is how long a parent may send nothing before it sends a sign of life.
	Pulse time.Duration
	// Silence is how long a child hears nothing from its parent before it turns to its standby.
	Silence time.Duration
	// Probation is how long a peer must have stayed before it may take the place of one with a large subtree.
	Probation time.Duration
	// SliceFragments is the size of a full slice, in wide datagrams.
	SliceFragments int
	// A backup origin takes over when it has heard nothing of the other for TakeOverAfter, and this many Witnesses
	// confirm it. If the other had few children, half of them are enough.
	TakeOverAfter time.Duration
	Witnesses     int
	// A full tree that has had nothing from the origin for BridgeAfter gets the small picture in place of the full one. Zero means never.
	// That goes on for as long again as the outage, but for at most BridgeLingers, while the small picture's own tree catches up.
	BridgeAfter, BridgeLingers time.Duration
	// A run that takes over a full tree begins a bridge if it has over BridgeBacklog to send before it has reached that tree.
	BridgeBacklog time.Duration
	// A crowd's joiners wait once the origin has lately had NeedyWords from viewers of one class that have found no place. Zero means never.
	NeedyWords float64
	// A bulletin says that a crowd is at most MostDelay late, so a viewer that is about to lose seconds always searches. With zero it says nothing.
	MostDelay time.Duration
}

// Default is what the product runs with.
var Default = Values{
	Refuge: 0.08, SmallSpare: 0.10, StrictSpare: 0.25, SmallAhead: 5 * time.Second, StrictAhead: 15 * time.Second, LeastRemainder: 2,

	SlotCost:        1.45,
	SafeCost:        1.13,
	FullCost:        1.09,
	ReserveRoots:    0.3,
	MostReserve:     0.2,
	MostHeldForNeed: 4,
	Pulse:           65 * time.Millisecond,
	Silence:         200 * time.Millisecond,
	Probation:       10 * time.Second,
	SliceFragments:  8,
	TakeOverAfter:   500 * time.Millisecond,
	Witnesses:       3,
	NeedyWords:      16,
	MostDelay:       4500 * time.Millisecond,
	BridgeAfter:     1200 * time.Millisecond,
	BridgeLingers:   2 * time.Second,
	BridgeBacklog:   2500 * time.Millisecond,
}

// Rounds. A node does its periodic work, such as reporting to its parent, in rounds.
const (
	// Most nodes have a round every SlowRound, which keeps their control traffic low.
	SlowRound = 500 * time.Millisecond
	// A node with QuickRoundSize peers in its subtree, or that is asked for UrgentDemand free slots a
	// second, has one every QuickRound, so that news from many viewers reaches the origin sooner.
	QuickRound     = 250 * time.Millisecond
	QuickRoundSize = 12
	UrgentDemand   = 4
	// A round may come as soon as EarliestRound after the last, to report slots that joiners are waiting for.
	EarliestRound = 60 * time.Millisecond
	// A node that is called StallAfter late was itself stalled. It reads its input for
	// DrainFor before it takes any peer for silent.
	StallAfter = 40 * time.Millisecond
	DrainFor   = 25 * time.Millisecond
	// HeartbeatEvery is a little under a second, so that a heartbeat fits every second or fourth round.
	HeartbeatEvery = 950 * time.Millisecond
	// A child reports delay or loss at once, but at most every ReportGap.
	ReportGap = 100 * time.Millisecond
)

// Connections.
const (
	// A child that has been silent for SuspectAfter has missed three reports. Its slot may then go to an orphan.
	SuspectAfter = 1600 * time.Millisecond
	// A connection closes after this much silence: from a dialler that has not yet proved its address, and from anyone else.
	UnprovenTimeout = 2 * time.Second
	ConnTimeout     = 7 * time.Second
	// A dial is repeated every RedialAfter, until DialTimeout and three round trips to the origin have passed.
	RedialAfter = 350 * time.Millisecond
	DialTimeout = 1200 * time.Millisecond
	// Answers to strangers' dials, and introductions, may each use StrangerShare of the upload, and at least StrangerFloor, in
	// bursts of StrangerBurst. A flood of dials thus costs the children nothing.
	StrangerShare = 0.01
	StrangerFloor = 60 * unit.Kbps
	StrangerBurst = 500 * time.Millisecond
	// A server of both pictures passes on ServerIntroductions times as many introductions, since it introduces most of a crowd's relays.
	ServerIntroductions = 3
	// A peer that no stranger has reached tests again after FirstReachTest, and then
	// less and less often, up to LastReachTest. Most such peers are behind a NAT for good.
	FirstReachTest = 500 * time.Millisecond
	LastReachTest  = 5 * time.Minute
	// One where nobody watches is meant to be open, and may wait for hours for its first stranger. It tests at least every LastServerTest.
	LastServerTest = 10 * time.Second
	// A NAT may let datagrams in from an address for NATMemory after the last one was sent to it.
	NATMemory = 5 * time.Minute
	// A peer that is seen at another port than the origin saw within PortLasts is behind a symmetric NAT. After that, it asks the origin again.
	PortLasts = 5 * time.Second
	// A relay that no stranger has reached after IntroducerAfter finds an open peer to introduce it.
	IntroducerAfter = 500 * time.Millisecond
)

// Slots.
const (
	// MaxSlots is about what 10 Gbps feeds of the small picture.
	MaxSlots = 20_000
	// OriginReserve is the share of the origin's upload that is kept for answers and is not counted for slots.
	OriginReserve = 0.06
	// WireCost is the stream's rate on the wire, as a multiple of its own.
	WireCost = 1.065
	// A slot is held for HoldSlotFor for a displaced peer that is on its way to it.
	HoldSlotFor = 2 * time.Second
	// MaxClients bounds the peers that use one relay as their standby, and also those that use it as
	// their rendezvous peer, to time their upload or to introduce others to them.
	MaxClients = 32
	// One connection's requests are answered at AttachRate a second, in bursts of AttachBurst.
	AttachRate  = 10
	AttachBurst = 500 * time.Millisecond
)

// Feed returns the upload that one child takes, at a cost such as SafeCost. Signatures, pulses and heartbeats take about 30 kbps
// at any rate. From 500 kbps up that is within the margin of the costs, and below it they are added.
func Feed(stream unit.Rate, cost float64) unit.Rate {
	return stream.Times(cost) + max(0, 30*unit.Kbps-stream.Times(0.06))
}

// Judging the parent.
const (
	// A parent that has the next slice must deliver it within StuckAfter and two round
	// trips, or within LossyStuckAfter if much of what it sends is being lost.
	StuckAfter      = 250 * time.Millisecond
	LossyStuckAfter = 170 * time.Millisecond
	// The first of those also allows for a queue on the way, of up to MostQueueAllowed.
	MostQueueAllowed = 500 * time.Millisecond
	// A parent that has nothing new is given StarvedAfter, and StarvedPerLevel more for each level
	// of depth. The peer just below a break thus repairs it before its descendants act.
	StarvedAfter    = 1200 * time.Millisecond
	StarvedPerLevel = 200 * time.Millisecond
	// A viewer is late when it trails the origin by LateAfter, and LatePerLevel for each level of depth.
	LateAfter    = 1300 * time.Millisecond
	LatePerLevel = 150 * time.Millisecond
	// A late viewer that has gained nothing in SlowFor looks for a parent that is SlowLead ahead of it.
	SlowFor  = 1500 * time.Millisecond
	SlowLead = 800 * time.Millisecond
	// A viewer whose time in hand is Low keeps KeptForLate of its free slots from joiners.
	KeptForLate = 2
	// A viewer judges its own downlink over DownlinkInterval, which is longer than a keyframe's burst. After finding it full, it
	// does not blame its parent for DownlinkFullFor. For DownlinkMemory it does not climb, and has new parents start at that rate.
	DownlinkInterval = 400 * time.Millisecond
	DownlinkFullFor  = 3 * time.Second
	DownlinkMemory   = 30 * time.Second
	// A viewer blames its own line when SlowLineSenders peers have each had BacklogSlices waiting for it, and the stream has come
	// too slowly for SlowLineAfter. It does so sooner if, in SlowLineIntervals, several peers at once got no more through. Rates
	// within a factor of SameRate count as equal. It then tries another parent only every SlowLinePause, in case it was mistaken.
	SlowLineAfter     = 10 * time.Second
	SlowLineSenders   = 3
	BacklogSlices     = 5
	SlowLineIntervals = 4
	SameRate          = 1.12
	SlowLinePause     = 10 * time.Second
	// SlowLineAfter begins again, once, if the rate falls to one part in FarSlower of what has just got through.
	FarSlower = 3
	// One that has kept up with its senders for LevelFor has a line that is fast enough.
	LevelFor = time.Second
	// A peer that failed as a parent is avoided for AvoidFor.
	AvoidFor = 20 * time.Second
	// A viewer that must leave its parent, and has nobody else left to ask, avoids it only for AvoidInNeedFor.
	AvoidInNeedFor = 3 * time.Second
)

// Finding a parent or a standby.
const (
	// A request is repeated after a round trip and a quarter and RequestSlack, MaxRequests times in all.
	RequestSlack = 60 * time.Millisecond
	MaxRequests  = 3
	// A peer that grants the stream has TrialTime and two round trips to deliver.
	TrialTime = 600 * time.Millisecond
	// If it has sent an orphan nothing by HedgeAfter, the next candidate is asked as well.
	HedgeAfter = 150 * time.Millisecond
	// After a trial that only brought slices which the parent sent too, the next one waits for TrialPause.
	// Each such trial doubles the viewer's download, and takes upload from a relay that has none to spare.
	TrialPause = 2200 * time.Millisecond
	// A planned move completes once the new parent delivers a slice within CloseEnough of the old one's.
	CloseEnough = 300 * time.Millisecond
	// An orphan that has found no free slot in NeedAfter is in need.
	NeedAfter = 1000 * time.Millisecond
	// After a repair, the branch below it plans no moves for CalmFor, so that it can catch up.
	CalmFor = 6 * time.Second
	// A standby or a rendezvous peer is asked again every RenewEvery, and given up if it has not confirmed for RenewLimit.
	RenewEvery = 2 * time.Second
	RenewLimit = 3500 * time.Millisecond
	// A peer that a heartbeat named is forgotten after ListedFor, if newer ones have come.
	ListedFor = 5 * time.Second
)

// Asking the origin.
const (
	// An unanswered question is repeated after FirstRetry, and then less and less often, up to LastRetry.
	FirstRetry = 400 * time.Millisecond
	LastRetry  = 15 * time.Second
	// An orphan asks at least every OrphanRetry.
	OrphanRetry = 2 * time.Second
	// Where the whole audience may have the same question, it spreads them to CrowdRate a second.
	CrowdRate = 500
	// A joiner that is not playing after QueuedAfter says that it is queued, even if the origin is too busy to say so.
	QueuedAfter = 2500 * time.Millisecond
	// The clock is set again every ClockEvery, against drift.
	ClockEvery = 40 * time.Minute
)

// Credit: feeding more children for a while than the upload carries, from the time that leaves have in hand. journal/credit.md has the measurements.
const (
	// On a long path it keeps KeptTrips times the Distance more.
	KeptTrips = 4
	// A leaf waits at most LeafWait for its next slice, so it gives up at most MostLent of the stream's rate.
	LeafWait = 150 * time.Millisecond
	MostLent = 0.65
	// A relay takes a child on credit if that would last for LoanLasts.
	LoanLasts = 8 * time.Second
	// When the tree has been full for LoanLasts, a relay with LeavesToFill leaves gives each child only FullCost times the stream's rate.
	LeavesToFill = 3
)

// Sharing the uplink among children.
const (
	// A child gets up to PriorityBacklog of the stream ahead of its siblings' newer slices. A new
	// child gets no more than the uplink sends in PriorityTime, so that the siblings hardly notice.
	PriorityBacklog = time.Second
	PriorityTime    = 150 * time.Millisecond
	// Slices for a new child, or for a small one that must leave, are sent as if they were newer by Yield, so the other children go first.
	Yield = 100 * time.Millisecond
	// On an overbooked uplink, a child that must leave is served OverbookedYield after
	// the others. It yields PriorityBacklog to a sibling whose subtree is Outweighs times its own.
	OverbookedYield = 700 * time.Millisecond
	Outweighs       = 8
	// When room is short, a joiner that may relay waits for the next chunk, unless it can catch up in JoinerCatchUp.
	JoinerCatchUp = 300 * time.Millisecond
	// A joiner starts at the chunk before the newest if it can have that one whole sooner: when the
	// newest is younger than YoungChunk, and the relay has QuickStart times the stream's rate to spare.
	YoungChunk = 650 * time.Millisecond
	QuickStart = 2.5
	// While a child is catching up, and for BacklogLingers more, the relay lends its headroom to nobody else.
	BacklogLingers = time.Second
	// Such a child gains CatchUpRate seconds of priority in each second, at its siblings' cost.
	CatchUpRate = 0.4
	// The archive may fill the uplink to ArchiveFill while no slice waits, and to
	// ArchiveFloor while some do. It always has ArchiveTrickle, to keep its connections open.
	ArchiveFill    = 0.88
	ArchiveFloor   = 0.03
	ArchiveTrickle = 40 * unit.Kbps
	// A node that has had no stream for IdleAfter gives the archive all its upload.
	IdleAfter = 5 * time.Second
)

// Moving children.
const (
	// A child that is asked to move has MoveTime to do it. Then it is cut off if the request was urgent.
	MoveTime = 3 * time.Second
	// A new child that has not sent a summary within SettleTime has chosen another parent.
	SettleTime = 3 * time.Second
	// Emergency headroom is taken back after BorrowFor, when the branch may plan moves again.
	BorrowFor = CalmFor + time.Second
	// A child gives way to a heavier orphan at most once in EvictEvery, because an orphan's size is only its word.
	EvictEvery = 500 * time.Millisecond
	// A node that quits feeds its children for at most HandOverTime while they move.
	HandOverTime = 2500 * time.Millisecond
)

// Promotion.
const (
	// A subtree of LargeSubtree peers is too large to trust to a peer that is still on probation.
	LargeSubtree = 16
	// HopFloor is added to each round trip, so that a small difference between short ones does not outweigh upload.
	HopFloor = 60 * time.Millisecond
	// A peer must have ScoreMargin times another's fan-out score to take its place, so that two never trade places for ever.
	ScoreMargin = 1.25
	// LeastGain is the smallest drop in the sum of all depths that is worth a move.
	LeastGain = 2
	// MatchesPerRound bounds the moves that one node starts.
	MatchesPerRound = 4
	// Once a peer has been told to move up to a place, neither is used for another move for MatchedFor, the time that a move takes.
	MatchedFor = 2 * time.Second
	// A peer does not climb again for StayAfterMove, until the summaries show where it is.
	StayAfterMove = 1500 * time.Millisecond
	// Each move needs one more feed for a moment, which a larger uplink makes up sooner. So a relay has one move
	// under way for every SlotsPerMove slots. When room is short, it starts one for every two slots in TightDisplaceEvery.
	SlotsPerMove       = 6
	TightDisplaceEvery = 5 * time.Second
	// A joiner that brings room takes a weaker peer's place if that is LeastLevelsGained above the best free slot.
	LeastLevelsGained = 2
	// It takes the place of a branch of over SmallBranch peers only under a relay that is at most ShallowDepth deep.
	SmallBranch  = 2
	ShallowDepth = 1
	// A child that could not adopt the peer whose place it took counts as a leaf for DistrustFor.
	DistrustFor = time.Minute
)

// Measuring uploads.
const (
	// A measurement stops at the upload that feeds ProbedSlots children, so that its bursts stay small.
	ProbedSlots = 16
	// A figure that may be too low is taken again after FirstRemeasure, and then less and less often, up to LastRemeasure.
	FirstRemeasure = 15 * time.Second
	LastRemeasure  = 10 * time.Minute
	// An upload that failed within RecentFailure may soon be back, so it is measured every QuickRemeasure.
	RecentFailure  = time.Minute
	QuickRemeasure = 4 * time.Second
	// Joiners get none of the slots that it failed to feed until it has been back for DoubtUploadFor.
	DoubtUploadFor = 10 * time.Second
	// A figure under DoubtBelow of the best one so far may have been taken during a passing fault.
	DoubtBelow = 0.7
	// A figure under DoubtFigureBelow times the stream's rate may be only what the partner's downlink had left. Unless the partner rules that out,
	// the peer tries for WantOriginFor to be timed by the origin, once. In an audience of OriginTimesUpTo or more, the origin has no time for that.
	DoubtFigureBelow = 2
	WantOriginFor    = 15 * time.Second
	OriginTimesUpTo  = 2000
	// A figure is the uplink's own if its last probe queued for TellingQueue, and for
	// TellingRatio times as long as what the partner got from others at that moment.
	TellingQueue = 30 * time.Millisecond
	TellingRatio = 4
	// A test for more upload sends at HeadroomStep times the figure, and must show HeadroomGain times it. One that
	// does not is repeated after one to two HeadroomPause, HeadroomTries times in all, because a keyframe can spoil it.
	HeadroomStep  = 2
	HeadroomGain  = 1.15
	HeadroomPause = time.Second
	HeadroomTries = 3
	// A smaller gain is taken at HeadroomTrusted of what the test showed, because the best of several noisy tests is too high.
	HeadroomTrusted = 0.97
	// BusyPause is the wait for each time in a row that a partner was busy or silent.
	BusyPause = 200 * time.Millisecond
	// A parent believes a child's claim up to AuditSlack times what it has timed itself.
	AuditSlack = 1.3
	// A child has AuditTime to show its upload. It fails if it shows under AuditFailsBelow of its
	// claim and of what the parent knows that its own downlink carries.
	AuditTime       = 5 * time.Second
	AuditFailsBelow = 0.55
	// A child that failed is tested again after AuditAgainAfter, because loss or a busy line can fail an honest one.
	AuditAgainAfter = 2 * time.Second
	// A child shows its upload at most every ProveEvery, because its own children wait meanwhile.
	ProveEvery = 2 * time.Second
)
