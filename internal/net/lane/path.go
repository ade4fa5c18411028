package lane

import (
	"math"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

const (
	// A path is strained (overloaded) when every datagram of an interval queued for over
	// StrainQueue, or when it lost the share strainLoss of at least strainSample datagrams.
	StrainQueue  = 60 * time.Millisecond
	strainLoss   = 0.2
	strainSample = 20
	// minInterval is the least time over which a delivery rate is taken.
	minInterval = 90 * time.Millisecond
	// A path counts as strained for this long after the feedback that showed it.
	judgementLasts = 700 * time.Millisecond

	// One child is sent at most topSpeed times the stream's rate, and at least leastSpeed.
	topSpeed   = 6.0
	leastSpeed = 0.25
	pathBurst  = 20 * time.Millisecond
	// wholeSpeed is the least multiple that carries the stream, with its headers and its variation.
	wholeSpeed = 1.15
	// The stream's own variation does not reach catchUpSpeed for long.
	catchUpSpeed = 1.27
	// The rate is cut to drainShare of what arrives, so that the queue empties. Feedback
	// within cutShowsIn of a cut still describes the old rate, so it causes no further cut.
	drainShare = 0.92
	cutShowsIn = 600 * time.Millisecond
	// What arrives is averaged over about rateMemory, because one interval may hold only a few slices.
	rateMemory = 400 * time.Millisecond
	// A queue under deepQueue keeps a narrow line busy and costs little, so on a line that carries most of the stream
	// it does not cut the rate below the stream's.
	// A deeper one is given drainTime to empty.
	deepQueue = 300 * time.Millisecond
	drainTime = 2 * time.Second
	// The first feedback without strain raises the limit by firstGrowth. Each further
	// one raises it growthSpeedUp times as much, up to a doubling.
	firstGrowth   = 0.1
	growthSpeedUp = 1.5
)

// Path is what a parent knows of the network path to one child, from the child's
// feedback. It limits the rate to a child whose own downlink is the bottleneck.
type Path struct {
	// Delivered is the rate at which the child last said it was receiving.
	Delivered unit.Rate

	last     wire.Feedback
	lastAt   unit.Instant
	strained bool
	lossy    bool
	queue    time.Duration
	// bytes and span are what arrived lately and over how long, with older intervals counting less.
	bytes, span float64
	carried     unit.Rate // what arrived while the path was last strained
	limit       unit.Rate // zero while nothing has shown one
	growth      float64   // the share by which the limit last rose
	holdUntil   unit.Instant
	bucket      unit.Bucket
}

// Lossy reports whether so many datagrams were lost that it cannot be chance.
func Lossy(got, lost uint32) bool {
	return int32(lost) > 0 && got+lost >= strainSample && float64(lost) > strainLoss*float64(got+lost)
}

// Feedback takes the child's feedback, and reports whether it was used: feedback within minInterval of the last is not.
func (p *Path) Feedback(now unit.Instant, f *wire.Feedback, stream unit.Rate) bool {
	if p.lastAt != 0 && now.Sub(p.lastAt) < minInterval {
		return false
	}
	if p.lastAt != 0 {
		p.Delivered = unit.RateOf(int(f.Bytes-p.last.Bytes), now.Sub(p.lastAt))
		p.queue, p.lossy = f.Queue, Lossy(f.Got-p.last.Got, f.Lost-p.last.Lost)
		p.strained = f.Queue > StrainQueue || p.lossy
		interval := now.Sub(p.lastAt).Seconds()
		kept := math.Exp(-interval / rateMemory.Seconds())
		p.bytes, p.span = p.bytes*kept+float64(f.Bytes-p.last.Bytes), p.span*kept+interval
	}
	p.last, p.lastAt = *f, now
	if !p.strained && p.limit != 0 {
		p.limit = max(p.limit, p.carried) // the queue has emptied
	}
	if !p.strained && p.limit != 0 && now >= p.holdUntil {
		p.growth = min(max(firstGrowth, p.growth*growthSpeedUp), 1)
		if p.limit = p.limit.Times(1 + p.growth); p.limit > stream.Times(topSpeed) {
			p.limit = 0
		}
	}
	return true
}

// Strained reports whether the path has just been found overloaded.
func (p *Path) Strained(now unit.Instant) bool {
	return p.strained && now.Sub(p.lastAt) < judgementLasts
}

// CatchingUp reports whether the child has lately been receiving much faster than the stream comes.
func (p *Path) CatchingUp(stream unit.Rate) bool {
	return p.span > 0 && unit.Rate(8*p.bytes/p.span) >= stream.Times(catchUpSpeed)
}

// Slow lowers the rate to this child to just under what it has been getting. The
// first cut leaves it the whole stream, as one bad interval may be chance.
func (p *Path) Slow(stream unit.Rate) {
	if p.lastAt < p.holdUntil {
		return
	}
	p.holdUntil, p.growth = p.lastAt.Add(cutShowsIn), 0
	first := p.limit == 0
	p.carried = unit.Rate(8 * p.bytes / p.span)
	if whole := stream.Times(wholeSpeed); first || !p.lossy && p.queue < deepQueue && p.carried > stream/2 {
		p.carried = max(p.carried, whole)
		p.limit = max(p.carried.Times(drainShare), whole)
		return
	}
	p.limit = max(p.carried.Times(min(drainShare, 1-p.queue.Seconds()/drainTime.Seconds())), p.limit/2, stream.Times(leastSpeed))
}

// StartAt limits a new path to the rate that the child says its line carries, unless that is zero.
func (p *Path) StartAt(now unit.Instant, rate, stream unit.Rate) {
	if rate != 0 {
		p.carried = max(rate, stream.Times(wholeSpeed))
		p.limit, p.holdUntil = p.carried, now.Add(cutShowsIn)
	}
}

// Limited reports whether Slow is in force.
func (p *Path) Limited() bool { return p.limit != 0 }

// Charge counts bytes sent to the child.
func (p *Path) Charge(now unit.Instant, bytes int, stream unit.Rate) {
	rate := p.limit
	if rate == 0 {
		rate = stream.Times(topSpeed)
	}
	p.bucket.Charge(now, rate, bytes)
}

// ReadyAt returns when the child may next be sent data.
func (p *Path) ReadyAt(now unit.Instant) unit.Instant {
	return now.Add(p.bucket.Backlog(now) - pathBurst)
}
