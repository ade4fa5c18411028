package client

import (
	"math"
	"time"

	"umbra/internal/base/unit"
)

// A station's line often carries its telescope's live feed too. QUIC alone would fill the modem's queue,
// and the feed would lose frames. So an upload backs off as soon as a queue forms, as in LEDBAT (RFC 6817).
// journal/station-yield.md has the measurements.
const (
	// queueTarget is far below the 120 ms that SRT allows by default, and above the jitter of a good line.
	queueTarget = 25 * time.Millisecond
	// A packet that is lost behind lossQueue overflowed a short queue. Others are lost on the way, and count only
	// if they are over heavyLoss of all, as at a policer.
	lossQueue, heavyLoss = 4 * time.Millisecond, 0.08
	// startRate is doubled in each round trip until a queue forms.
	startRate = 200 * unit.Kbps
	// leastRate keeps pieces within the keepers' timeouts.
	leastRate = 50 * unit.Kbps
	// After a cut the rate regains it in about 2 s, slowly at first. With no queue for doubleAfter, it doubles again.
	queueCut, lossCut = 0.8, 0.7
	doubleAfter       = 4 * time.Second
)

// lineReport is what the connections showed during one round trip.
type lineReport struct {
	length  time.Duration
	queue   time.Duration // the least that any packet waited, so a queue at one keeper does not count
	loss    float64       // the share of recent packets
	lost    bool          // in this round trip
	used    unit.Rate
	waiting bool // there was more to send than the rate allowed
}

// yielder finds the rate that a line has to spare. It does no I/O.
type yielder struct {
	rate      unit.Rate
	sinceCut  time.Duration
	lastQueue time.Duration
}

func newYielder() yielder { return yielder{rate: startRate, sinceCut: doubleAfter} }

func (y *yielder) doubling() bool { return y.sinceCut >= doubleAfter }

func (y *yielder) observe(r lineReport) {
	draining := !y.doubling() && r.queue < y.lastQueue*9/10 // the last cut is working
	y.lastQueue = r.queue
	switch {
	case r.queue > queueTarget && draining:
	case r.queue > 2*queueTarget, r.queue > queueTarget && y.doubling():
		y.cut(r, 0.5)
	case r.queue > queueTarget:
		y.cut(r, queueCut)
	case r.lost && (r.queue > lossQueue || r.loss > heavyLoss):
		y.cut(r, lossCut)
	case !r.waiting:
	case y.doubling():
		y.rate *= 2
	default:
		y.sinceCut += r.length
		y.rate = y.rate.Times(math.Exp((0.03 + 0.1*y.sinceCut.Seconds()) * r.length.Seconds()))
	}
}

func (y *yielder) cut(r lineReport, factor float64) {
	// A rate that was not used says nothing of the line. A pause in sending says nothing either.
	y.rate, y.sinceCut = max(min(y.rate, max(r.used, y.rate/4)).Times(factor), leastRate), 0
}
