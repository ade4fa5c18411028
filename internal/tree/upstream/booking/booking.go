// Package booking keeps a viewer's connections that carry no stream: to its standby and to its rendezvous peer.
package booking

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tree/building"
	"umbra/internal/tree/downstream"
	"umbra/internal/tree/local"
	"umbra/internal/tree/upstream/ask"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tree/upstream/search"
	"umbra/internal/tree/upstream/standing"
	"umbra/internal/tree/upstream/state"
	"umbra/internal/tuning"
)

// Viewer is what a booking needs from the parts of a viewer that are above it.
type Viewer interface{ HearsOfSmall() bool }

// Config is what a booking works with.
type Config struct {
	Node     *local.Node
	Down     *downstream.Downstream
	State    *state.Machine
	Line     *line.Line
	Parent   *parent.Parent
	Standing *standing.Standing
	Asker    *ask.Asker
	Guide    *building.Guide
	Viewer   Viewer
}

// booking is one such connection, and the search for it. The other peer must confirm it every few seconds.
type booking struct {
	Config
	Link        *parent.Link // nil while there is none
	confirmedAt unit.Instant

	intent    wire.Intent
	owner     search.Owner
	search    search.Search
	searching bool
	retryAt   unit.Instant // when the next search may begin
	backoff   unit.Backoff
}

func (b *booking) init(c Config, intent wire.Intent, owner search.Owner) {
	*b = booking{Config: c, intent: intent, owner: owner, search: search.New(c.Node, c.Line, c.Asker, owner)}
}

// Intent implements search.Owner.
func (b *booking) Intent() wire.Intent { return b.intent }

// Dials implements search.Owner.
func (*booking) Dials() (atOnce, most int) { return 1, search.MaxAttempts }

// Waits implements search.Owner.
func (*booking) Waits(unit.Instant, int) bool { return false }

// Ask implements search.Owner. It also renews a booking.
func (b *booking) Ask(now unit.Instant, l *parent.Link) {
	b.Node.Conns.Send(now, l.Conn, b.Standing.Attach(now, l, b.intent))
}

// GaveUp implements search.Owner.
func (b *booking) GaveUp(_ unit.Instant, a *search.Attempt) { b.Parent.Fallbacks.Remove(a.Link.ID()) }

func (b *booking) begin() {
	b.searching = true
	b.search.Reset()
}

// EndSearch stops the search, and closes the connections that it opened.
func (b *booking) EndSearch(now unit.Instant) {
	for b.searching, b.search.Queue = false, nil; len(b.search.Attempts) > 0; {
		b.Node.Conns.Close(now, b.search.Attempts[0].Link.Conn)
	}
}

func (b *booking) backOff(now unit.Instant, least, most time.Duration) {
	b.retryAt = now.Add(b.backoff.Next(b.Node.Rand, least, most))
}

// Advance does what is due, and returns when to call it next.
func (b *booking) Advance(now unit.Instant) unit.Instant {
	if !b.searching {
		return unit.Never
	}
	b.search.RetryDue(now)
	next := b.search.Proceed(now)
	b.searching = len(b.search.Attempts) > 0
	return next
}

// Awaits reports whether the search has asked the peer on l.
func (b *booking) Awaits(l *parent.Link) bool { return b.search.Awaits(l) }

// Answered takes that peer's reply.
func (b *booking) Answered(now unit.Instant, l *parent.Link, m *wire.Reply) {
	if m.Answer != wire.Granted {
		b.Parent.Fallbacks.Remove(l.Peer.ID)
		b.Node.Conns.Close(now, l.Conn)
		return
	}
	b.search.Forget(l)
	b.Cancel(now)
	b.EndSearch(now)
	b.Link, b.confirmedAt, b.backoff = l, now, 0
}

// Renew asks the peer to confirm the booking when that is due, and gives up on one that does not.
func (b *booking) Renew(now unit.Instant) {
	if since := now.Sub(b.confirmedAt); since > tuning.RenewLimit {
		b.Cancel(now)
	} else if since > tuning.RenewEvery {
		b.owner.Ask(now, b.Link)
	}
}

// Renewed takes a grant on l that no search awaits.
func (b *booking) Renewed(now unit.Instant, l *parent.Link) {
	if b.Link == l {
		b.confirmedAt = now
	}
}

// Cancel closes the booked connection, if there is one.
func (b *booking) Cancel(now unit.Instant) {
	if b.Link != nil {
		b.Node.Conns.Close(now, b.Link.Conn)
	}
}

// Release takes l out of the booking and its search.
func (b *booking) Release(l *parent.Link) {
	if b.search.Forget(l); b.Link == l {
		b.Link = nil
	}
}
