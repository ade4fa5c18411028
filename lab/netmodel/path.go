package netmodel

import (
	"math"
	"time"
)

// Delay is the one-way delay between two hosts that drew these round trips.
// The pair's round trip is the mean of the two.
func Delay(rttA, rttB time.Duration) time.Duration { return (rttA + rttB) / 4 }

// Loss drops each datagram independently. The zero value drops none.
type Loss struct {
	below uint64 // a draw under this is a loss
	dice  dice
}

// NewLoss returns a source of losses that the seed alone decides.
func NewLoss(share float64, seed uint64) Loss {
	if share >= 1 {
		return Loss{below: math.MaxUint64, dice: dice(seed)}
	}
	return Loss{below: uint64(share * (1 << 64)), dice: dice(seed)}
}

// Drops draws the fate of one datagram.
func (l *Loss) Drops() bool { return l.dice.next() < l.below }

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
