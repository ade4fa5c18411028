package tuning

import "time"

// Trying again.
const (
	// The pause between a viewer's questions to the origin is the time that it has waited so far, divided by WaitPerRetry.
	WaitPerRetry = 5
	// A viewer asks the origin for its own address at most every CheckAddressEvery, because any peer can claim that it has changed.
	CheckAddressEvery = 10 * time.Second
	// A joiner that has reached no peer tells the origin that it is behind a symmetric NAT. The cause may be
	// something else, so in one question out of OwnReachOneIn it reports the kind of NAT that it has observed.
	OwnReachOneIn = 4
	// A search for a standby or a rendezvous peer is repeated after FirstSearchPause, and then less and less often.
	// The pause is shorter for a rendezvous peer, because a viewer behind a NAT cannot relay until it has one.
	FirstSearchPause    = time.Second
	LastStandbyPause    = 16 * time.Second
	LastRendezvousPause = 8 * time.Second
	// In a tree of over StandbyCrowd peers that is short of room, small subtrees seldom look for a standby.
	StandbyCrowd = 100
	// A leaf then tries once with each parent, and again every LeafStandbyPause. For a relay, that is divided by the square of its subtree's size.
	LeafStandbyPause = 2 * time.Minute
	// A queued joiner looks for another rendezvous peer after MissesPerRendezvous failed measurements.
	MissesPerRendezvous = 3
	// The wait after a failed measurement stops growing at MostBusyPauses times BusyPause.
	MostBusyPauses = 20
	// A parent that is busy timing others postpones an audit for at most PostponeAuditFor, because a liar can keep it busy.
	PostponeAuditFor = 2 * AuditTime
)
