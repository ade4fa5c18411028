package lane

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

const (
	// A round is answered after its last datagram, or after this much quiet.
	roundQuiet    = 90 * time.Millisecond
	maxOpenRounds = 32
	// A burst beside the stream gets well over half of a downlink that limits it.
	outpacedBy = 2
	// Allowing for jitter raises a rate at most mostCorrection times, because a liar can reorder its probes.
	mostCorrection = 2
	// Probes that arrive within sameMoment were handed over together.
	sameMoment = 200 * time.Microsecond
)

// Timer measures other peers' uploads by timing their probes. It times anyone's first round, which is
// tiny, but lets only a few peers at a time go on to paced ones. The zero value is ready.
type Timer struct {
	open    []round
	turns   turns
	fastest unit.Rate
}

// Carries says that the downlink carries at least this rate. A server can then time many peers at once.
func (t *Timer) Carries(rate unit.Rate) { t.turns.spare = rate / 2 }

// Fastest returns the highest rate that the Timer has timed, which this peer's downlink therefore carries.
func (t *Timer) Fastest() unit.Rate { return t.fastest }

type round struct {
	from        wire.ConnID
	number      uint8
	count       int
	withFirst   int // of those, how many came at the same moment as the first, which is one of them
	first, last unit.Instant
	due         unit.Instant
	whole       bool          // its last probe has come
	queue       time.Duration // that this one met
	spacing     spacing
	// gapAt is when the first probe after a lost one came, and afterGap how many have come since.
	gapAt    unit.Instant
	afterGap int
}

// mayGrow reports whether probes may still come that the last one has overtaken.
func (r *round) mayGrow() bool {
	return r.count < FirstCount || r.spacing.reordered && r.count <= int(r.spacing.highest)
}

// brokeOff reports whether most of a paced round has yet to come, though the line has been quiet for roundQuiet.
// A shaper passes a bucketful at any speed and then holds the rest back, so the wait for that rest is part of the round's time.
func (r *round) brokeOff() bool {
	return r.spacing.highest >= FirstCount && int(r.spacing.lowest) > r.count
}

// span returns how long the round took, without the path's jitter. A first round is too short to average
// that out, so it is given the rate floor if that is within its error, and the paced rounds then decide.
func (r *round) span(floor unit.Rate) time.Duration {
	whole := r.last.Sub(r.first)
	if r.brokeOff() {
		return whole + roundQuiet
	}
	if !r.spacing.reordered && r.afterGap >= max(FirstCount, r.count/4) {
		// A policer passes a bucketful before it drops anything, so only what came after that shows its rate, to within one probe.
		return max(whole, r.last.Sub(r.gapAt)*time.Duration(r.count-1)/time.Duration(r.afterGap-1))
	}
	if !r.spacing.reordered && r.count > r.withFirst {
		// Network cards and Wi-Fi hand over several datagrams at once. Those that came with the first took no time that was seen.
		return whole * time.Duration(r.count-1) / time.Duration(r.count-r.withFirst)
	}
	if !r.spacing.reordered {
		return whole
	}
	fitted, stdErr := r.spacing.span()
	if r.count <= FirstCount {
		return min(whole, max(fitted-2*stdErr, floor.Time((r.count-1)*probeSize)-time.Millisecond))
	}
	return min(whole, max(fitted, whole/mostCorrection))
}

// Read takes a probe that has just been read from a lane. It goes by when the probe came, because a pause of this peer bunches probes up.
func (t *Timer) Read(now unit.Instant, from wire.ConnID, m *wire.Probe, l *Lane) {
	t.arrived(now, now.Add(-l.postdated), from, m, l.NewestQueue()-l.postdated)
}

// arrived takes a probe that came at the given time, and had queued on its way for so long.
func (t *Timer) arrived(now, at unit.Instant, from wire.ConnID, m *wire.Probe, queue time.Duration) {
	i := slices.IndexFunc(t.open, func(r round) bool { return r.from == from && r.number == m.Round })
	if i < 0 {
		if i = len(t.open); i == maxOpenRounds {
			return
		}
		t.open = append(t.open, round{from: from, number: m.Round, first: at})
	}
	r := &t.open[i]
	r.count, r.last, r.due = r.count+1, at, now.Add(roundQuiet)
	if at.Sub(r.first) <= sameMoment {
		r.withFirst++
	}
	if r.gapAt != 0 {
		r.afterGap++
	} else if r.count > 1 && m.Left+1 < r.spacing.lowest {
		r.gapAt = at
	}
	r.spacing.add(m.Left, at.Sub(r.first))
	if m.Left == 0 {
		r.whole, r.queue = true, queue
	}
	if r.whole && !r.mayGrow() {
		r.due = now
	}
	t.turns.extend(now, from)
}

// Due returns when Answer has something.
func (t *Timer) Due() unit.Instant {
	due := unit.Never
	for i := range t.open {
		due = min(due, t.open[i].due)
	}
	return due
}

// Answer closes a round that is due. A peer that is slower than floor needs no further round.
func (t *Timer) Answer(now unit.Instant, floor unit.Rate) (wire.ConnID, *wire.Probed) {
	i := slices.IndexFunc(t.open, func(r round) bool { return now >= r.due })
	r := t.open[i]
	t.open = slices.Delete(t.open, i, i+1)
	m := &wire.Probed{Round: r.number, Count: uint16(r.count - 1), Span: r.span(floor), Whole: r.whole, Queue: r.queue}
	t.fastest = max(t.fastest, Shown(m, floor))
	m.Outpaced = t.fastest > probedRate(m).Times(outpacedBy)
	if rate := probedRate(m); r.count > FirstCount && t.turns.spoiled(now, r.from, rate) {
		m.Busy = true
	} else if rate >= floor {
		m.Busy = !t.turns.take(now, r.from, rate)
	}
	return r.from, m
}

// Shown returns the upload that an answered round proves. A first round is too rough to prove more than floor.
func Shown(m *wire.Probed, floor unit.Rate) unit.Rate {
	if m.Count < FirstCount {
		return min(probedRate(m), floor)
	}
	return probedRate(m)
}
