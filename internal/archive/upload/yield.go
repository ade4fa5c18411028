package upload

import (
	"time"

	"umbra/internal/base/unit"
)

// A station's line often carries its telescope's live feed too. QUIC alone would fill the modem's queue,
// and the feed would lose frames. So an upload has a rate that follows what the line has to spare, and a
// brake that acts while a queue is there. A keyframe thus gets the line at once, and costs the upload
// nothing once it has passed. journal/station-yield.md has the measurements.
const (
	// Packets may wait leastAllowed before that counts as a queue. On a narrow line they take
	// milliseconds just to leave, so at a low rate they may wait up to mostAllowed.
	leastAllowed, mostAllowed = 10 * time.Millisecond, 25 * time.Millisecond
	// The brake leaves only brakeFloor of the rate when the queue is brakeSpan over that.
	brakeSpan, brakeFloor = 30 * time.Millisecond, 0.1
	// The rate changes once in steadyPeriod, or in two round trips if that is longer.
	// A queue that stood for all that time is this upload's own.
	steadyPeriod = 250 * time.Millisecond
	// The rate begins at startRate, and grows by startGrowth in each round trip until there is a queue.
	// A queue shows two round trips late, so doubling would overshoot the line fourfold.
	startRate, startGrowth = 400 * unit.Kbps, 1.4
	// After that it grows by growth in each period with no standing queue, or by waryGrowth for waryFor after a loss.
	growth, waryGrowth, waryFor = 1.15, 1.03, 5 * time.Second
	// After clearPeriods of that, the queue which ended the start was somebody else's, and the start goes on.
	clearPeriods = 4
	// A packet that is lost beside a peak, or behind a standing queue of lossQueue, overflowed it. Others are lost on
	// the way, and count only if they are over heavyLoss of all, as at a policer.
	lossQueue, heavyLoss, lossCut = 4 * time.Millisecond, 0.05, 0.7
	leastRate                     = 100 * unit.Kbps
	// A feed hears of an overflow when the upload does, and then sends its lost packets again. It gets the line for repairTrips round trips.
	repairTrips = 2
)

// lineReport is what the connections showed during one period.
type lineReport struct {
	length  time.Duration
	queue   time.Duration // the least that any packet waited
	peak    time.Duration // the longest that the line's queue was
	loss    float64       // the share of recent packets
	lost    bool          // in this period
	used    unit.Rate
	waiting bool // there was more to send than the rate allowed
}

// yielder finds the rate that a line has to spare. It does no I/O.
type yielder struct {
	rate     unit.Rate
	starting bool
	grown    int           // periods in a row in which the rate grew
	wary     time.Duration // how much longer
	// repairsEnd is the end of the last pause for a feed's repairs.
	repairsEnd time.Time
}

func newYielder() yielder { return yielder{rate: startRate, starting: true} }

func (y *yielder) allowed() time.Duration {
	return min(leastAllowed+y.rate.Time(leastBurstBytes)/3, mostAllowed)
}

// braked is the rate to send at while the line's queue is that long.
// The brake acts a round trip late, so on a long path it must be gentler, or the rate would swing.
func (y *yielder) braked(now time.Time, queue, roundTrip time.Duration) unit.Rate {
	if now.Before(y.repairsEnd) {
		return y.rate.Times(brakeFloor)
	}
	return y.rate.Times(min(max(1-float64(queue-y.allowed())/float64(max(brakeSpan, roundTrip/2)), brakeFloor), 1))
}

// noteLoss takes word that a packet was lost while the queue was so long. Losses from before the last pause begin no other.
func (y *yielder) noteLoss(now time.Time, queue, roundTrip time.Duration) {
	if queue > y.allowed() && now.After(y.repairsEnd.Add(roundTrip)) {
		y.repairsEnd = now.Add(repairTrips * roundTrip)
	}
}

// period is how long to measure before the next call of observe.
func (y *yielder) period(roundTrip time.Duration) time.Duration {
	if y.starting {
		return max(roundTrip, 2*leastAllowed)
	}
	return max(steadyPeriod, 2*roundTrip)
}

func (y *yielder) observe(r lineReport) {
	used := min(max(r.used, y.rate/2), y.rate)
	grown := y.grown
	if y.wary, y.grown = y.wary-r.length, 0; r.peak > y.allowed()+brakeSpan {
		grown = 0
	}
	switch {
	case r.lost && (r.queue > lossQueue || r.peak > y.allowed()+brakeSpan || r.loss > heavyLoss):
		y.rate, y.starting, y.wary = used.Times(lossCut), false, waryFor
	case r.queue > y.allowed():
		y.rate, y.starting = max(used.Times(0.95), y.rate.Times(0.8)), false
	case !r.waiting || y.rate > 3*r.used: // a rate that is not used says nothing of the line
	case y.starting:
		y.rate = y.rate.Times(startGrowth)
	case y.rate > r.used.Times(growth): // the brake holds it back already
	case y.wary > 0:
		y.rate = y.rate.Times(waryGrowth)
	default:
		y.rate, y.grown = y.rate.Times(growth), grown+1
		y.starting = y.grown > clearPeriods
	}
	y.rate = max(y.rate, leastRate)
}
