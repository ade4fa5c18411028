package tuning

import "time"

// Children on trial, for a viewer that is not the first on its line.
const (
	// A viewer without children takes a delay of UsedLineQueue as a sign that another is sending on its line.
	UsedLineQueue = time.Millisecond
	// It may take a first child when it has seen no such sign for UnusedLineFor, and for up to FirstTrialSpread more.
	UnusedLineFor    = 15 * time.Second
	FirstTrialSpread = 60 * time.Second
	// It may take one more when it has fed all that it may for NextTrialAfter.
	NextTrialAfter = 5 * time.Second
	// After congestion it takes no more for FirstTrialRest, and then for longer each time, up to LastTrialRest.
	FirstTrialRest = time.Minute
	LastTrialRest  = 10 * time.Minute
)

// LANRoundTrip is the longest round trip at which a peer with the same public address is taken to be on the same LAN. It allows for Wi-Fi.
const LANRoundTrip = 25 * time.Millisecond
