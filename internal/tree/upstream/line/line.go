// Package line is what a viewer measures of its own line: its stalls, its distance from others, and whether it carries the stream.
package line

import (
	"cmp"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/lane"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// maxRoundTrips is how many round trips the mean is over.
const maxRoundTrips = 16

// Line holds the figures that a viewer's timeouts follow. They outlast a change of parent,
// because the viewer's own stalls and distance show on every connection.
type Line struct {
	Downlink  Downlink
	Shortfall Shortfall
	// AnswerTrip is the round trip of the last question for a place.
	AnswerTrip time.Duration
	// Clogged says that the small picture waits behind what a try for the full one has left in the TCP connections of a slow line.
	// That passes, whereas a change of parent would put one more backlog on the line.
	Clogged bool
	// Blame is for the last interval in which the stream came too slowly.
	Blame Blame

	node       *local.Node
	pauses     lane.Peak     // between datagrams from the parent
	roundTrip  time.Duration // the mean, to peers that were not chosen for being near
	roundTrips int
}

// New returns the line of a node.
func New(node *local.Node) Line { return Line{node: node} }

// Heard takes the time since the parent's last datagram. A pause that no timeout would cover was an outage, and says nothing of the line.
func (l *Line) Heard(now unit.Instant, pause time.Duration) {
	if pause < l.node.Tuning.Silence+tuning.MaxPatience {
		l.pauses.Note(now, pause)
	}
	n := l.node
	if n.Stall = l.pauses.Value(); n.Stall <= 2*n.Tuning.Pulse { // one lost pulse makes that much
		n.Stall = 0
	}
	l.Downlink.stall = n.Stall
}

// Patience returns what to add to a timeout, so that the line's stalls and jitter do not end it.
func (l *Line) Patience() time.Duration {
	wait := time.Duration(tuning.PauseMargin * float64(l.pauses.Value()))
	return min(max(0, wait-l.node.Tuning.Silence), tuning.MaxPatience)
}

// Silence returns how long the parent may go unheard.
func (l *Line) Silence() time.Duration { return l.node.Tuning.Silence + l.Patience() }

// Distance returns what to add to a timeout for each round trip to other peers that it covers.
func (l *Line) Distance() time.Duration {
	return tuning.Distance(cmp.Or(l.roundTrip, l.AnswerTrip))
}

// RepairTime returns how much longer than on a usual line a lost slice may take to arrive.
func (l *Line) RepairTime() time.Duration { return tuning.RepairTrips * l.Distance() }

// NoteRoundTrip takes the first round trip on a new connection.
func (l *Line) NoteRoundTrip(rtt time.Duration) {
	l.roundTrips = min(l.roundTrips+1, maxRoundTrips)
	l.roundTrip += (min(rtt, time.Second) - l.roundTrip) / time.Duration(l.roundTrips)
}

// RoundTrip returns the mean of those.
func (l *Line) RoundTrip() time.Duration { return l.roundTrip }

// HasConnected reports whether any peer has answered on a connection.
func (l *Line) HasConnected() bool { return l.roundTrips > 0 }

// CarriedBeside takes bytes of the small picture that have come over the full picture's line.
func (l *Line) CarriedBeside(now unit.Instant, bytes int) {
	l.Downlink.alsoCarried(bytes)
	l.Shortfall.alsoCarried(now, bytes)
}

// StartRate returns the rate at which a new parent should start to send, or zero if it need not hold back.
func (l *Line) StartRate(now unit.Instant) unit.Rate {
	switch n := l.node; {
	case n.Conns.NAT.Traits().OverTCP:
		return n.Rate.Times(n.Tuning.SlotCost) // a backlog at a server's pace would overrun the connection
	case n.Narrow:
		return l.Downlink.Most()
	case l.Shortfall.TooSlow:
		return n.Rate // a backlog at full pace would cost the neighbours on its line their stream
	}
	return l.Downlink.Limit(now)
}
