package tuning

import "time"

// Trying again.
const (
	// A viewer that has waited for some time pauses that time over WaitPerRetry between its questions to the origin.
	WaitPerRetry = 5
	// A viewer asks the origin for its own address at most every CheckAddressEvery, because any peer can claim that it has changed.
	CheckAddressEvery = 10 * time.Second
	// A joiner that has reached no peer states its own reach in one question of OwnReachOneIn, in case the cause is not its NAT.
	OwnReachOneIn = 4
	// A search for a standby or a host is repeated after FirstSearchPause, and then less and less often.
	// The pause is shorter for a host, because a viewer cannot relay until it has one.
	FirstSearchPause = time.Second
	LastStandbyPause = 16 * time.Second
	LastHostPause    = 8 * time.Second
	// A queued joiner looks for another host after MissesPerHost failed measurements.
	MissesPerHost = 3
	// The wait after a failed measurement stops growing at MostBusyPauses times BusyPause.
	MostBusyPauses = 20
	// A parent that is busy timing others postpones an audit for at most PostponeAuditFor, because a liar can keep it busy.
	PostponeAuditFor = 2 * AuditTime
)
