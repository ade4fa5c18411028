package tuning

import "time"

// A relay claims its line's uplink from the origin every LeastClaimEvery, or less often in a large crowd.
// Another viewer on the line gets it once ClaimsPerLease of those times have passed without a claim.
const (
	LeastClaimEvery = 4 * time.Second
	ClaimsPerLease  = 3
)

// LANRoundTrip is the longest round trip at which a peer with the same public address is taken to be on the same LAN. It allows for Wi-Fi.
const LANRoundTrip = 25 * time.Millisecond
