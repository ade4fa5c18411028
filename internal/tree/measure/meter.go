// Package measure finds a viewer's upload, by sending short bursts that a neighbour times.
package measure

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// Viewer is what a Meter needs from the node that it measures.
type Viewer interface {
	// Partners returns the neighbours that can time a burst, best first. Any may be nil.
	Partners() [3]*conn.Conn
	HasChildren() bool
	// MeasureMissed says that a measurement failed, and how many have failed in a row. The partner is nil if it has gone.
	MeasureMissed(now unit.Instant, partner *conn.Conn, misses int)
	// MeasuredAtLeast gives a rate that the measurement under way will surely reach.
	MeasuredAtLeast(now unit.Instant, upload unit.Rate)
	// Measured says that the uplink has a new figure.
	Measured(now unit.Instant)
}

// Meter decides when to measure, and does it.
type Meter struct {
	node   *local.Node
	viewer Viewer

	prober  *lane.Prober // nil unless a measurement is under way
	partner *conn.Conn
	proving bool // the measurement is for a parent's audit, and changes nothing here
	round   uint8
	misses  int

	due      unit.Instant // of the next measurement
	backoff  unit.Backoff
	failedAt unit.Instant // when the upload last fell short of its figure
	provedAt unit.Instant
	best     unit.Rate // the highest figure so far
	doubted  bool      // there is a reason to think that the present figure is too low
}

// New returns a Meter that measures as soon as it has a partner, unless the upload was declared.
func New(node *local.Node, viewer Viewer) Meter { return Meter{node: node, viewer: viewer} }

// Partner returns the neighbour that is timing this node, or nil.
func (m *Meter) Partner() *conn.Conn { return m.partner }

// Running reports whether a measurement is under way.
func (m *Meter) Running() bool { return m.prober != nil }

// Due reports whether a measurement should start.
func (m *Meter) Due(now unit.Instant) bool {
	return now >= m.due && !m.node.Uplink.Declared() && m.allowed() && m.node.Rate != 0 && !m.node.Quitting
}

// allowed is false for most relays, because children wait while their parent measures.
// The children's reports reveal a figure that is too high, so a relay measures only if it may be too low.
func (m *Meter) allowed() bool { return !m.viewer.HasChildren() || m.doubted }

// Doubt says that the figure may be too low, so that even a relay measures again.
func (m *Meter) Doubt(now unit.Instant) { m.due, m.doubted = now, true }

// UploadFailed says that the upload has fallen short of its figure.
func (m *Meter) UploadFailed(now unit.Instant) {
	m.failedAt = now
	m.repeatLater(now)
}

func (m *Meter) repeatLater(now unit.Instant) {
	least, most := tuning.FirstRemeasure, tuning.LastRemeasure
	if m.failedAt != 0 && now.Sub(m.failedAt) < tuning.RecentFailure {
		least, most = tuning.QuickRemeasure, tuning.QuickRemeasure
	}
	m.due = now.Add(m.backoff.Next(m.node.Rand, least, most))
}

// Closed says that a connection has closed.
func (m *Meter) Closed(c *conn.Conn) {
	if m.partner == c {
		m.partner = nil
	}
}

// Prove shows the parent the upload that this node claims, with one short burst.
func (m *Meter) Prove(now unit.Instant, parent *conn.Conn) {
	if upload := m.node.Uplink.Capacity(); m.prober == nil && upload > 0 && now.Sub(m.provedAt) >= tuning.ProveEvery {
		m.prober = lane.NewProof(now, m.nextRound(), m.node.Rate, upload)
		m.partner, m.proving, m.provedAt = parent, true, now
	}
}

// nextRound returns a first round number that no late answer to the last measurement can have.
func (m *Meter) nextRound() uint8 {
	m.round += 16
	return m.round
}

// Advance sends the probes that are due, and returns when to call it next.
func (m *Meter) Advance(now unit.Instant) unit.Instant {
	if m.prober != nil && (m.partner == nil || now >= m.prober.GiveUpAt() || !m.allowed() && !m.proving) {
		m.miss(now)
	}
	if m.prober == nil && m.Due(now) {
		m.start(now)
	}
	if m.prober == nil && m.due > now {
		return m.due
	}
	if m.prober == nil {
		return unit.Never
	}
	m.node.Uplink.ProbeRate = m.prober.Rate()
	for now >= m.prober.Due() {
		m.node.Conns.Send(now, m.partner, m.prober.Next(now))
	}
	m.node.Uplink.ProbeRate = 0
	return min(m.prober.Due(), m.prober.GiveUpAt())
}

func (m *Meter) start(now unit.Instant) {
	n, partners := m.node, m.viewer.Partners()
	// While the uplink is already queueing, someone else in the home needs it.
	if n.Position.Queue > lane.StrainQueue {
		return
	}
	for i := 0; i < len(partners) && m.partner == nil; i++ {
		m.partner = partners[(i+m.misses)%len(partners)]
	}
	if m.partner != nil {
		// An upload under the stream's rate gives no slot, and one over top gives no more.
		top := n.Uplink.Capped(n.Rate.Times(n.Tuning.SafeCost * (tuning.MaxSlots + 1)))
		m.prober = lane.NewProber(now, m.nextRound(), min(n.Rate, top), top)
	}
}

func (m *Meter) stop() { m.prober, m.partner, m.proving = nil, nil, false }

func (m *Meter) miss(now unit.Instant) {
	if !m.proving {
		m.misses++
		m.viewer.MeasureMissed(now, m.partner, m.misses)
		m.due = now.Add(unit.Jitter(m.node.Rand, tuning.BusyPause*time.Duration(min(m.misses, tuning.MostBusyPauses))))
	}
	m.stop()
}

// OnProbed takes a partner's timing of one round.
func (m *Meter) OnProbed(now unit.Instant, c *conn.Conn, answer *wire.Probed) {
	switch {
	case m.prober == nil || c != m.partner:
	case answer.Busy:
		m.miss(now)
	case m.prober.Awaits(answer):
		switch upload, ample := m.prober.Answered(now, answer); {
		case upload != 0 && m.proving:
			m.stop()
		case upload != 0:
			m.finish(now, upload, ample)
		case !m.proving:
			m.viewer.MeasuredAtLeast(now, m.prober.Rate()/2)
		}
	}
}

func (m *Meter) finish(now unit.Instant, upload unit.Rate, ample bool) {
	n := m.node
	m.stop()
	if m.viewer.HasChildren() {
		upload = max(upload, n.Uplink.Capacity()) // one bad round must not cost children their place
	}
	n.Uplink.Measured(upload, ample && n.Uplink.Limit == 0)
	m.misses, m.best = 0, max(m.best, upload)
	m.doubted = !ample && upload < m.best.Times(tuning.DoubtBelow)
	// A partner that was stalled makes a figure too low. Checking a low one costs only a few datagrams.
	if m.due = unit.Never; n.Slots() == 0 || m.doubted {
		m.repeatLater(now)
	}
	n.Rounds.Now(now)
	m.viewer.Measured(now)
}
