// Package processor works out how many children a page has the time to feed. It does no I/O and reads no clock.
//
// A program's limit, in package lane, can wait until children have made it busy. A page's fixed costs are too large for that,
// but they are in proportion to a child's, so what watching costs already shows how fast the device is. journal/phones-page.md has the measurements.
package processor

import (
	"math"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

const (
	// watching is what it costs a page to watch, in full copies sent.
	watching = 2
	// A page takes children until its node would be busy for fullAt of the time. Children starve from about 0.65, since the browser needs the rest of the thread.
	fullAt = 0.6
	// If it or its children fall behind while the node is busy for more than blamedAt, the processor is to blame.
	blamedAt = 0.55
	// Children are shed only once they have starved for patience. A page that was busy for a moment makes that up by itself.
	patience = 2 * time.Second
	// Children that are behind starve unless they get catchUp times their due. At that pace, they make up 3 s in 20.
	catchUp = 1.15
	// memory is about the time over which the load is averaged.
	memory = 1500 * time.Millisecond
	// After an overload the limit rises by one copy in each recovery, since a device that is throttled in bursts looks fast until it is overloaded again.
	recovery = 10 * time.Second
)

// Work is what a page's node has done in a span of time.
type Work struct {
	Busy, Span time.Duration
	// Relayed is the bytes that it sent to its children.
	Relayed int
	// Stream is the full picture's rate.
	Stream unit.Rate
	// Booked is the full copies that its children count for.
	Booked float64
	// Behind says that they are falling behind the page, and Late that it trails the origin.
	Behind, Late bool
}

// Meter follows one page. The zero value is ready to use.
type Meter struct {
	busy, copies float64 // averages: the share of the time, and the full copies sent
	weight       float64 // of the readings in those so far, which nears 1
	// shortfall is how far the last overload still keeps the limit below the most that any page takes.
	shortfall float64
	starved   time.Duration // for how long the children have been, without a break
	got       float64       // the copies that were sent in that time, times its seconds
}

// Busy returns the share of the time that the node has lately been busy.
func (m *Meter) Busy() float64 { return m.busy }

// Worked returns the most full copies that the page may send.
func (m *Meter) Worked(w Work) int {
	if w.Stream == 0 || w.Span <= 0 {
		return tuning.BrowserSlots
	}
	// A page that was frozen in the middle of its work has one long span, which says little about its processor.
	span, sent := min(w.Span, memory/3), float64(unit.RateOf(w.Relayed, w.Span))/float64(tuning.Feed(w.Stream, tuning.Default.FullCost))
	fresh := 1 - math.Exp(-span.Seconds()/memory.Seconds())
	m.weight += fresh * (1 - m.weight)
	fresh /= m.weight // so that a page does not begin by taking itself for idle
	m.busy += fresh * (min(1, w.Busy.Seconds()/w.Span.Seconds()) - m.busy)
	m.copies += fresh * (sent - m.copies)

	m.shortfall = max(0, m.shortfall-w.Span.Seconds()/recovery.Seconds())
	m.starved, m.got = m.starved+span, m.got+sent*span.Seconds()
	due := 1.0 // a page that is late itself may have no more to send
	if w.Behind {
		due = catchUp
	}
	if !w.Behind && !w.Late || max(sent, m.copies) >= w.Booked*due {
		m.starved, m.got = 0, 0
	}
	if m.starved >= patience && m.busy > blamedAt { // it keeps as many as can catch up on what it has been getting out
		m.shortfall = max(m.shortfall, tuning.BrowserSlots-math.Floor(m.got/m.starved.Seconds()/due))
	}
	// Children that keep up are kept, however busy the page is.
	fitting := math.Floor((watching+m.copies)*fullAt/max(m.busy, 1e-3) - watching)
	return int(min(max(fitting, math.Ceil(w.Booked)), tuning.BrowserSlots-math.Ceil(m.shortfall)))
}
