package lane

import (
	"iter"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// Another upload behind a short queue causes too little delay or loss to strain a path. But its losses come when the queue is
// at its longest, while a line's random losses come at any time. journal/good-neighbour.md has the odds of a mistake.
const (
	// A loss counts as queued if its train was queuedMargin slower than busyShare of all, beyond the path's jitter.
	// So at most a fifth of random losses do, however the path's delay varies.
	busyShare    = 0.8
	queuedMargin = time.Millisecond
	// That level moves by about busyStep in busyMemory datagrams, and faster on a new lane.
	busyStep   = 25 * time.Millisecond
	busyMemory = 1024
	// The uplink is shared once three paths in four show crowding, and that adds up to enoughCrowding and to two for
	// each path. One path gives at most mostCrowding, because it cannot show where the queue is.
	enoughCrowding = 7
	mostCrowding   = 4
)

// A look at all paths stands for judgePause times their number, so that the reports of many strained children cannot keep a large relay busy.
const judgePause = 10 * time.Microsecond

// busyLevel follows the delay that busyShare of a lane's datagrams stay under. All of a train count with the delay
// of its first, because the others also wait for each other.
type busyLevel struct {
	level, train time.Duration
	sent, count  uint32
}

// exceeded takes datagrams that have come, and reports whether they met an unusual queue. One that would strain the path is a stall.
func (b *busyLevel) exceeded(sent uint32, queue time.Duration, count uint32, jitter time.Duration) bool {
	if sent != b.sent || b.count == 0 {
		b.sent, b.train = sent, queue
	}
	b.count = min(b.count+count, busyMemory)
	over, step := b.train-b.level, float64(busyStep)*float64(count)/float64(b.count)
	if over > 0 {
		b.level += time.Duration(step * busyShare)
	} else {
		b.level -= time.Duration(step * (1 - busyShare))
	}
	return over > queuedMargin+jitter && over < StrainQueue
}

// crowding rises with each report whose losses were mostly queued, and falls with each other report of loss.
type crowding int

func (c *crowding) note(last, f *wire.Feedback) {
	if lost, queued := int32(f.Lost-last.Lost), int32(f.QueuedLosses-last.QueuedLosses); lost > 0 && 2*queued > lost {
		*c = min(*c+1, mostCrowding)
	} else if lost > 0 {
		*c = max(*c-1, 0)
	}
}

// Judge acts on feedback that the reporter has just taken. It decides from all the children's paths whether the trouble is
// in this peer's uplink or on the way to that one child. parentQueue is the delay that the peer's own parent sees.
// Judge reports whether it lowered the capacity, and if so, whether the line has carried less than that figure.
func (u *Uplink) Judge(now unit.Instant, reporter *Path, all iter.Seq[*Path], parentQueue time.Duration, stream unit.Rate) (lowered, congested bool) {
	if !reporter.Strained(now) {
		if now.Sub(u.probedAt) < cutShowsIn {
			reporter.crowding = 0 // probes overflow a short queue too
		}
		return reporter.crowding > 0 && !u.declared && !u.Yielding() && crowded(all) && u.yield(now), false
	}
	if now >= u.judgeAt {
		u.look(now, all, parentQueue, stream)
	}
	if !u.atFault {
		reporter.Slow(stream)
		return false, false
	}
	congested = u.Congested(now, u.delivered, stream)
	return congested, congested
}

// look decides whether the strain is in the uplink. Children that have found their own downlink full say nothing about that.
// Nor do those that are catching up, which can fill a downlink too, or those whose queue stands still, as behind a download in their own home.
func (u *Uplink) look(now unit.Instant, all iter.Seq[*Path], parentQueue time.Duration, stream unit.Rate) {
	var heard, strained, witnesses int
	u.delivered = 0
	for p := range all {
		heard, u.delivered = heard+1, u.delivered+p.delivered
		if !p.Strained(now) {
			continue
		}
		if strained++; p.overloaded && !p.narrow && p.arriving() < stream.Times(catchUpSpeed) {
			witnesses++
		}
	}
	u.atFault = witnesses >= 2 && witnesses > heard-strained || parentQueue > StrainQueue && 2*strained >= heard
	u.judgeAt = now.Add(time.Duration(heard) * judgePause)
}

// crowded reports whether the paths have a short, full queue in common.
func crowded(all iter.Seq[*Path]) bool {
	var paths, witnesses int
	var sum crowding
	for p := range all {
		if paths++; p.crowding > 0 && !p.narrow {
			witnesses, sum = witnesses+1, sum+p.crowding
		}
	}
	return 4*witnesses >= 3*paths && sum >= max(enoughCrowding, crowding(2*paths))
}
