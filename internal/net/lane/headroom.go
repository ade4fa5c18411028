package lane

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// headroomTime is the length of a HeadroomTest's burst.
const headroomTime = 80 * time.Millisecond

// HeadroomTest measures an uplink that is faster than any neighbour's downlink.
//
// It sends one burst, shared among all neighbours but the first, and then one last probe to each. Every
// neighbour says how long its last probe queued. The uplink's queue is part of each of those delays, so
// the least of them bounds it. The first neighbour gets no other probes, so its downlink adds the least.
type HeadroomTest struct {
	burst    Prober
	answered []bool
	received int
	// overdue counts the probes that a pause has put off until the last ones. The socket may send those in any order, as they go to different neighbours.
	overdue int
	best    unit.Rate // that any answer has shown, if no probe was lost
}

// NewHeadroomTest starts a test at the given rate, with two or more neighbours.
func NewHeadroomTest(now unit.Instant, round uint8, rate unit.Rate, neighbours int) *HeadroomTest {
	t := &HeadroomTest{burst: Prober{roundTime: headroomTime, top: rate, round: round}, answered: make([]bool, neighbours)}
	t.burst.nextRound(now, rate, false)
	return t
}

// Rate returns the pace of the burst.
func (t *HeadroomTest) Rate() unit.Rate { return t.burst.rate }

// Due returns when Next has a probe, or Never while the test awaits its answers.
func (t *HeadroomTest) Due() unit.Instant { return t.burst.Due() }

// GiveUpAt returns when the answers are overdue.
func (t *HeadroomTest) GiveUpAt() unit.Instant { return t.burst.GiveUpAt() }

// Next returns the next probe, and the index of the neighbour to send it to.
func (t *HeadroomTest) Next(now unit.Instant) (int, *wire.Probe) {
	if now != t.burst.endedAt && t.burst.left >= len(t.answered) { // no last probe has gone yet
		t.overdue = 0
	}
	if now.Sub(t.Due()) >= probeStep {
		t.overdue++
	}
	m, neighbours := t.burst.Next(now), len(t.answered)
	if left := int(m.Left); left >= neighbours {
		return 1 + left%(neighbours-1), m
	}
	return int(m.Left), &wire.Probe{Round: m.Round}
}

// Queue returns the delay that the burst left in the uplink, or zero if no neighbour could tell.
func (t *HeadroomTest) Queue() time.Duration {
	if t.best == 0 {
		return 0
	}
	bytes := t.burst.count * probeSize
	return min(max(0, t.best.Time(bytes)-t.burst.rate.Time(bytes)), 2*headroomTime)
}

// Answered takes a neighbour's answer. Once all have answered, it returns a rate that the uplink surely carries.
func (t *HeadroomTest) Answered(neighbour int, m *wire.Probed) (upload unit.Rate, done bool) {
	if !t.burst.Awaits(m) || t.answered[neighbour] {
		return 0, false
	}
	t.answered[neighbour], t.received = true, t.received+int(m.Count)+1
	if m.Whole {
		// Its last probe was followed by those of the neighbours before it, which its delay says nothing of.
		bytes := (t.burst.count - neighbour) * probeSize
		stalled := max(0, t.burst.endedAt.Sub(t.burst.began)-t.burst.rate.Time(t.burst.count*probeSize))
		t.best = max(t.best, unit.RateOf(max(0, bytes-t.overdue*probeSize), t.burst.rate.Time(bytes)+stalled+m.Queue))
	}
	if slices.Contains(t.answered, false) {
		return 0, false
	}
	return t.best.Times(min(1, float64(t.received)/float64(t.burst.count))), true
}
