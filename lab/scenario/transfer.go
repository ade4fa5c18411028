package scenario

import (
	"math"
	"time"
)

// LargestTransfer is how long the scenario's largest file takes over three connections, one to each
// holder, if only packet loss limits them. A connection that halves its window at each loss sends
// about 1.22 / sqrt(loss) packets in each round trip (Mathis and others, 1997).
func (s *Scenario) LargestTransfer() time.Duration {
	const connections, packetBytes = 3, 1200
	var bytes float64
	for _, in := range s.Ingests {
		bytes = max(bytes, in.FileMB[1]*1e6)
	}
	roundTrips := bytes / packetBytes / connections * math.Sqrt(s.Network.Loss) / 1.22
	return time.Duration(roundTrips * (s.Network.RTTMs[0] + s.Network.RTTMs[1]) / 2 * float64(time.Millisecond))
}
