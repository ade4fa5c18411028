package netmodel

import "time"

// Delay is the one-way delay between two hosts that drew these round trips.
// The pair's round trip is the mean of the two.
func Delay(rttA, rttB time.Duration) time.Duration { return (rttA + rttB) / 4 }

// dice is a SplitMix64 generator: one word a host, which matters at a million
// hosts, and neighbouring seeds give unrelated draws.
type dice uint64

func (d *dice) next() uint64 {
	*d += 0x9e3779b97f4a7c15
	z := uint64(*d)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func (d *dice) between(ends [2]time.Duration) time.Duration {
	return ends[0] + time.Duration(d.next()%uint64(ends[1]-ends[0]+1))
}

// Reach is what faults have done to a host's connection. The zero value is a
// healthy host.
type Reach struct {
	// Sides has one bit for each partition in force that holds this host.
	Sides uint64
	// Mute loses what the host sends. It still hears.
	Mute bool
	// Down loses everything, both ways.
	Down bool
}

// Passes reports whether a datagram from a host in this state gets to one in
// the state to.
func (r Reach) Passes(to Reach) bool {
	return r.Sides == to.Sides && !r.Mute && !r.Down && !to.Down
}
