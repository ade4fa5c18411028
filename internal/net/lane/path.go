package lane

import (
	"math"
	"net/netip"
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
	// What arrives and how long it queues are averaged over about rateMemory, because one interval may hold only a few slices.
	rateMemory = 400 * time.Millisecond
	// A queue is growing when it is longer than that average by growingBy.
	growingBy = 10 * time.Millisecond

	// One child is sent at most topSpeed times the stream's rate, and at least leastSpeed.
	topSpeed   = 6.0
	leastSpeed = 0.25
	pathBurst  = 20 * time.Millisecond
	// wholeSpeed is the least multiple that carries the stream, with its headers and its variation.
	wholeSpeed = 1.15
	// The stream's own variation does not reach catchUpSpeed for long.
	catchUpSpeed = 1.27
	// pacedSpeed carries the stream and its repairs through a full queue that drops a fifth of them.
	pacedSpeed = 1.5
	// A path that has carried wideSpeed times the stream is not narrow.
	wideSpeed = 2
	// One that had to be slowed to less than the stream, and has not carried it for narrowAfter since, cannot.
	narrowAfter = 5 * time.Second
	// The rate is cut to drainShare of what arrives, or less if the queue would not empty in drainTime.
	// Feedback within cutShowsIn of a cut still describes the old rate, so it causes no further cut.
	drainShare = 0.92
	drainTime  = 2 * time.Second
	cutShowsIn = 600 * time.Millisecond
	// The first feedback without strain raises the limit by firstGrowth. Each further
	// one raises it growthSpeedUp times as much, up to a doubling.
	firstGrowth   = 0.1
	growthSpeedUp = 1.5
)

// Path is what a parent knows of the network path to one child, from the child's
// feedback. It limits the rate to a child whose own downlink is the bottleneck.
type Path struct {
	// Host is the child's public address, as wire.HostOf gives it.
	Host netip.Prefix
	// KeepsPace is for a child of the small picture, which has nothing smaller to turn to. While too little reaches it, it is not slowed below
	// pacedSpeed. So on a line that both pictures have filled, it is the full one that gives way.
	KeepsPace bool
	// narrow says that the child came knowing that its own downlink has been full.
	narrow bool

	stream              unit.Rate // of the child's picture
	last                wire.Feedback
	lastAt              unit.Instant
	delivered           unit.Rate // in the last interval
	newlyGot, newlyLost int32     // datagrams, likewise
	strained            bool
	lossy               bool
	got, lost           uint32 // the child's counts when lossy was last judged
	// overloaded says that more is being sent than gets through. A queue that merely stands may be somebody else's.
	overloaded bool
	// overflowed says that datagrams have been lost since the path was last free of strain.
	overflowed bool
	// othersQueue says that the stream is not the cause of any queue, because the path is wide enough for it and loses little.
	othersQueue bool
	crowding    crowding
	sizing      sizing
	// bytes and span are what arrived lately and over how long, with older intervals counting less.
	bytes, span float64
	usualQueue  time.Duration

	wideEnough  bool         // it has carried the whole stream, or sending less has been shown not to help
	narrowSince unit.Instant // it was slowed to less than the stream then, and has not carried it since; or zero
	carried     unit.Rate    // the most that has arrived since the path was last strained
	underQueue  unit.Rate    // the most that has arrived since it was last free of strain
	limit       unit.Rate    // zero while nothing has shown one
	growth      float64      // the share by which the limit last rose
	holdUntil   unit.Instant
	bucket      unit.Bucket
}

// Lossy reports whether so many datagrams were lost that it cannot be chance.
func Lossy(got, lost uint32) bool {
	return int32(lost) > 0 && got+lost >= strainSample && float64(lost) > strainLoss*float64(got+lost)
}

// Feedback takes the child's feedback, and reports whether it was used: feedback within minInterval of the last is not.
// Nor is feedback that a later one has overtaken, whose counts would pass for having wrapped.
func (p *Path) Feedback(now unit.Instant, f *wire.Feedback, stream unit.Rate) bool {
	if p.lastAt != 0 && (p.interval(now, f) < minInterval || int32(f.Got-p.last.Got) < 0) {
		return false
	}
	if p.lastAt != 0 {
		p.judge(now, f, stream)
	}
	p.stream, p.last, p.lastAt = stream, *f, now
	if !p.strained && p.limit != 0 {
		p.limit = max(p.limit, p.carried) // the queue has emptied
	}
	if !p.strained && p.limit != 0 && now >= p.holdUntil {
		p.growth = min(max(firstGrowth, p.growth*growthSpeedUp), 1)
		grown := p.limit.Times(1 + p.growth)
		// A limit that the stream has not used says nothing. It would let the next backlog flood a narrow line before any feedback came.
		if p.carried = max(p.carried, p.arriving(), p.delivered); p.carried < stream.Times(wideSpeed) {
			grown = min(grown, max(p.limit, max(p.carried, stream.Times(wholeSpeed)).Times(catchUpSpeed)))
		}
		if p.limit = grown; p.limit > stream.Times(topSpeed) {
			p.limit = 0
		}
	}
	return true
}

// interval returns the time between the last feedback and f, on the child's clock if it gives that.
func (p *Path) interval(now unit.Instant, f *wire.Feedback) time.Duration {
	if f.At == 0 || p.last.At == 0 {
		return now.Sub(p.lastAt)
	}
	return time.Duration(int32(f.At-p.last.At)) * time.Microsecond
}

// judge takes the interval that ends with f.
func (p *Path) judge(now unit.Instant, f *wire.Feedback, stream unit.Rate) {
	interval, bytes := p.interval(now, f), f.Bytes-p.last.Bytes
	kept := math.Exp(-interval.Seconds() / rateMemory.Seconds())
	p.delivered = unit.RateOf(int(bytes), interval)
	p.newlyGot, p.newlyLost = int32(f.Got-p.last.Got), int32(f.Lost-p.last.Lost)
	p.bytes, p.span = p.bytes*kept+float64(bytes), p.span*kept+interval.Seconds()

	// On a slow path it takes several intervals to make a sample.
	if got, lost := f.Got-p.got, f.Lost-p.lost; got+lost >= strainSample {
		p.lossy, p.got, p.lost = Lossy(got, lost), f.Got, f.Lost
	}
	p.strained = f.Queue > StrainQueue || p.lossy
	// The first losses on a path without a queue may be due to the length of the trains alone.
	policed := p.lossy && f.Queue <= StrainQueue
	p.overloaded = p.lossy && (!policed || now < p.sizing.carefulUntil) || f.Queue > max(StrainQueue, p.usualQueue+growingBy)
	p.usualQueue = f.Queue + time.Duration(kept*float64(p.usualQueue-f.Queue))
	if p.strained {
		p.underQueue = max(p.underQueue, p.arriving())
	} else {
		p.underQueue = 0
	}
	p.overflowed = p.strained && (p.overflowed || int32(f.Lost-p.last.Lost) > 0)
	p.wideEnough = p.wideEnough || p.arriving() >= stream || p.outlastsCuts(now, f, stream)
	p.othersQueue = p.wideEnough && !p.lossy
	if p.arriving() >= stream || p.limit == 0 {
		p.narrowSince = 0
	} else if p.narrowSince == 0 && p.limit < stream {
		p.narrowSince = now
	}
	if policed {
		p.sizing.carefulUntil = now.Add(carefulFor)
	}
	if !p.strained {
		p.crowding.note(&p.last, f)
	}
}

// outlastsCuts reports whether the queue does not fall although the rate has been cut, and all that is sent arrives.
// The cuts must have given up as much as the path lacked for the whole stream, or have left only a trickle.
func (p *Path) outlastsCuts(now unit.Instant, f *wire.Feedback, stream unit.Rate) bool {
	lacked := stream.Times(wholeSpeed) - p.underQueue
	cut := p.limit != 0 && p.limit <= max(p.underQueue-lacked, stream.Times(1.2*leastSpeed)) && now >= p.holdUntil
	return cut && !p.lossy && p.arriving() >= p.limit.Times(0.9) && f.Queue > StrainQueue && f.Queue >= p.usualQueue
}

func (p *Path) arriving() unit.Rate {
	return unit.Rate(8 * p.bytes / max(p.span, minInterval.Seconds()))
}

// Strained reports whether the path has just been found overloaded.
func (p *Path) Strained(now unit.Instant) bool {
	return p.strained && now.Sub(p.lastAt) < judgementLasts
}

// Slow lowers the rate to this child to just under what it has been getting. The first cut leaves it the whole stream, as one bad
// interval may be chance. So does somebody else's queue, but at most twice what arrives, in case the path has become narrow since.
func (p *Path) Slow(stream unit.Rate) {
	if p.lastAt < p.holdUntil {
		return
	}
	p.holdUntil = p.lastAt.Add(cutShowsIn)
	least := stream.Times(wholeSpeed)
	switch {
	case p.KeepsPace && p.arriving() < stream:
		least = stream.Times(pacedSpeed)
	case p.limit == 0:
	case p.KeepsPace && p.overflowed && p.underQueue < least: // the line has less to spare than wholeSpeed, and repairs would use that up
		least = stream
	case p.othersQueue:
		least = max(min(least, 2*p.arriving()), stream.Times(leastSpeed))
	default:
		least = stream.Times(leastSpeed)
	}
	if p.limit != 0 && p.othersQueue && (p.last.Queue-p.usualQueue).Abs() < growingBy {
		// The queue stands still, so the child may catch up a little faster.
		p.limit = max(min(p.limit.Times(1+firstGrowth), p.arriving().Times(catchUpSpeed)), least)
		return
	}
	p.growth, p.carried = 0, max(p.arriving(), least)
	p.limit = max(p.carried.Times(min(drainShare, 1-p.last.Queue.Seconds()/drainTime.Seconds())), p.limit/2, least)
}

// StartAt limits a new path to the rate that the child says its line carries, unless that is zero.
func (p *Path) StartAt(now unit.Instant, rate, stream unit.Rate) {
	p.stream, p.narrow = stream, rate != 0
	if p.narrow {
		p.carried = max(rate, stream.Times(wholeSpeed))
		p.limit, p.holdUntil = p.carried, now.Add(cutShowsIn)
		if rate >= stream { // the first feedback covers a time in which little had arrived yet
			p.bytes, p.span, p.wideEnough = float64(rate.Bytes(rateMemory)), rateMemory.Seconds(), true
		}
	}
}

// Limited reports whether the path has lately been slowed. Its limit may last much longer, but then it is not what holds the child back.
func (p *Path) Limited(now unit.Instant) bool {
	return p.limit != 0 && now.Sub(p.holdUntil) < drainTime
}

// TooNarrow reports whether the path cannot carry the stream.
func (p *Path) TooNarrow(now unit.Instant) bool {
	return p.narrowSince != 0 && now.Sub(p.narrowSince) > narrowAfter
}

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
