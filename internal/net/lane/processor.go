package lane

import (
	"math"
	"time"

	"umbra/internal/base/unit"
)

const (
	// A peer takes more children until it would be busy for fullAt of its time. The rest is for joiners and for catching up.
	fullAt = 0.65
	// It lets children go only when it is busy for more than overloadedAt, and it or they are falling behind.
	overloadedAt = 0.8
	// While it is behind, it sends no more than takes pacedAt of its time. The children that it has sent away come last, so they go without.
	pacedAt = 0.9
	// Below tellingAt, the peer's fixed costs hide what a child costs.
	tellingAt = 0.2
	// loadMemory is about the time over which the load is averaged.
	loadMemory = 2 * time.Second
)

// Work is what a peer has done in a span of time.
type Work struct {
	// Busy is the part of Span that it spent on sending, or behind with its reading.
	Busy, Span time.Duration
	// Booked is the upload that its children are counted for, and Slot is that of one child.
	Booked, Slot unit.Rate
	// Least is an upload that any computer can send. A peer that is busy with less has other work, which losing children would not lighten.
	Least unit.Rate
	// Late says that the peer itself trails the origin.
	Late bool
}

// processor estimates how much upload a peer has the time to send.
type processor struct {
	busy, booked float64   // averages of Work's
	sent         float64   // average bits a second
	sentBytes    int       // since the last Work
	most         unit.Rate // zero while no limit shows
	pace         unit.Rate // the most to send; zero unless the peer is overloaded
}

// Worked lowers the capacity to what the processor can send, or lets it rise again.
func (u *Uplink) Worked(w Work) {
	u.pauses.worked(w, u.pauses.capped(u.Line()), u.Starved)
	p := &u.processor
	fresh := freshShare(w.Span, loadMemory)
	p.busy += fresh * (w.Busy.Seconds()/w.Span.Seconds() - p.busy)
	p.booked += fresh * (float64(w.Booked) - p.booked)
	p.sent += fresh * (float64(unit.RateOf(p.sentBytes, w.Span)) - p.sent)
	p.sentBytes, p.pace = 0, 0
	if p.busy < tellingAt {
		p.most = 0
		return
	}
	fed := p.booked
	if u.Starved && p.busy > overloadedAt { // the children get less than they are booked for
		fed = min(fed, p.sent)
	}
	// Between the two levels the peer keeps the children that it has, and takes no more.
	flatOut, kept := unit.Rate(fed/p.busy), p.capped(w.Booked)
	if u.Starved || w.Late {
		kept = min(kept, flatOut.Times(overloadedAt))
	}
	p.most = max(kept, flatOut.Times(fullAt), w.Least)
	if p.busy > overloadedAt && (u.Starved || w.Late) {
		p.pace = max(p.most, flatOut.Times(pacedAt))
	}
}

// freshShare returns the weight of a span's sample in an average over about memory.
func freshShare(span, memory time.Duration) float64 {
	return 1 - math.Exp(-span.Seconds()/memory.Seconds())
}

func (p *processor) capped(r unit.Rate) unit.Rate {
	if p.most == 0 {
		return r
	}
	return min(r, p.most)
}
