package tuning

import "time"

// Timeouts that follow the line. The other timeouts in this package suit an even line with round trips of up
// to UsualRoundTrip. One that covers some round trips grows by that many times the excess on a longer line.
const (
	UsualRoundTrip = 150 * time.Millisecond
	// A move takes MoveTrips: to hear of it, to dial and ask two peers in turn, and to get a slice.
	MoveTrips = 5
	// A slice may take RepairTrips more than usual to arrive, because its repair can be lost too.
	RepairTrips = 2
	// A viewer waits for PauseMargin times the longest recent pause in what its parents have sent, if that is
	// longer than Silence. This adds at most MaxPatience to a timeout.
	PauseMargin = 1.5
	MaxPatience = 600 * time.Millisecond
)

// Distance returns how much longer a round trip is than the timeouts allow for.
func Distance(rtt time.Duration) time.Duration { return max(0, rtt-UsualRoundTrip) }
