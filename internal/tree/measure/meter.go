// Package measure finds a viewer's upload, by sending short bursts that a neighbour times.
package measure

import (
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/lane"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// Viewer is what a Meter needs from the node that it measures.
type Viewer interface {
	// Partners returns the neighbours that can time a burst, best first. Any may be nil.
	Partners() [3]*conn.Conn
	// Origin returns a connection to the origin that can time a burst, or nil.
	Origin() *conn.Conn
	HasChildren() bool
	// FullLoad returns the connections to the node's children, and whether they take all its slots and keep up.
	FullLoad(now unit.Instant) (children []*conn.Conn, full bool)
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
	failedAt unit.Instant                 // when the upload last fell short of its figure
	provedAt [chunk.Pictures]unit.Instant // to the parent in each tree
	best     unit.Rate                    // the highest figure so far
	cappedAt unit.Rate                    // the most that was measured for, if the figure is near that, and otherwise zero
	doubted  bool                         // there is a reason to think that the present figure is too low
	second   bool                         // the next figure is a browser's second, which can only raise its first

	headroom headroom

	wantsOriginUntil unit.Instant // zero until the node has needed the origin to time it
}

// New returns a Meter that measures as soon as it has a partner, unless the upload was declared.
func New(node *local.Node, viewer Viewer) *Meter { return &Meter{node: node, viewer: viewer} }

// Figure returns what the line was last found to carry, or zero.
func (m *Meter) Figure() unit.Rate {
	if m.best == 0 {
		return 0
	}
	return m.node.Uplink.Line()
}

// Resume takes the Figure from before the page was reloaded, so that the node has slots at once.
func (m *Meter) Resume(now unit.Instant, upload unit.Rate) {
	m.node.Uplink.Measured(upload, false)
	m.best = upload
	m.repeatLater(now)
}

// TimedBy reports whether a neighbour is timing this node.
func (m *Meter) TimedBy(c *conn.Conn) bool {
	return m.partner == c || slices.Contains(m.headroom.neighbours, c)
}

// Running reports whether a measurement is under way.
func (m *Meter) Running() bool { return m.prober != nil || m.headroom.test != nil }

// Due reports whether a measurement should start.
func (m *Meter) Due(now unit.Instant) bool {
	return now >= m.due && !m.node.Uplink.Declared() && !m.node.Uplink.Yielding() && m.node.MayRelay() && m.allowed() && m.node.Rate != 0 && !m.node.Quitting
}

// allowed is false for most relays, because children wait while their parent measures.
// The children's reports reveal a figure that is too high, so a relay measures only if it may be too low.
func (m *Meter) allowed() bool { return !m.viewer.HasChildren() || m.doubted }

// Doubt says that the figure may be too low, so that even a relay measures again.
func (m *Meter) Doubt(now unit.Instant) { m.due, m.doubted = now, true }

// WantsOrigin reports whether the node wants the origin to time it, because its figure may be only that of a partner's narrow downlink.
func (m *Meter) WantsOrigin(now unit.Instant) bool { return now < m.wantsOriginUntil }

// noteLowFigure takes the partner of a new figure, and whether its downlink may have kept the figure low.
func (m *Meter) noteLowFigure(now unit.Instant, partner *conn.Conn, low bool) {
	switch n := m.node; {
	case m.wantsOriginUntil != 0:
		m.wantsOriginUntil = now
	case low && partner.Peer.ID != n.Conns.OriginID && n.Position.Audience < tuning.OriginTimesUpTo && !n.Conns.NAT.Traits().Browser:
		m.wantsOriginUntil = now.Add(tuning.WantOriginFor)
		m.Doubt(now)
	}
}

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
	} else if m.TimedBy(c) {
		m.headroom.test, m.headroom.neighbours = nil, nil
	}
}

// Prove shows the parent the upload that this node claims, with one short burst. asked is the node whose parent that is.
func (m *Meter) Prove(now unit.Instant, parent *conn.Conn, asked *local.Node) {
	upload, stream, provedAt := m.node.Uplink.Line(), asked.Rate, &m.provedAt[asked.Conns.Picture]
	if !m.Running() && upload > 0 && now.Sub(*provedAt) >= tuning.ProveEvery {
		m.prober = lane.NewProof(now, m.nextRound(), stream, min(upload, m.topFor(stream)), parent.Reorder())
		m.partner, m.proving, *provedAt = parent, true, now
	}
}

// nextRound returns a first round number that no late answer to the last measurement can have.
func (m *Meter) nextRound() uint8 {
	m.round += 16
	return m.round
}

// Advance sends the probes that are due, and returns when to call it next.
func (m *Meter) Advance(now unit.Instant) unit.Instant {
	if m.node.Full().Allowance.NoProbes {
		m.stop()
		m.headroom.test, m.headroom.neighbours = nil, nil
	}
	if m.headroom.test != nil {
		return m.advanceHeadroom(now)
	}
	if m.prober != nil && (m.partner == nil || now >= m.giveUpAt() || !m.allowed() && !m.proving) {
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
	for now >= m.prober.Due() {
		m.sendProbe(now, m.partner, m.prober.Next(now), m.prober.Rate())
	}
	return min(m.prober.Due(), m.giveUpAt())
}

// giveUpAt returns when the partner's answer is overdue.
func (m *Meter) giveUpAt() unit.Instant {
	return m.prober.GiveUpAt().Add(tuning.Distance(m.partner.RTT))
}

func (m *Meter) sendProbe(now unit.Instant, to *conn.Conn, probe *wire.Probe, rate unit.Rate) {
	m.node.Uplink.Probing(now, rate, func() { m.node.Conns.Send(now, to, probe) })
}

// top returns the most that is measured against one partner.
func (m *Meter) top() unit.Rate { return m.topFor(m.node.Rate) }

func (m *Meter) topFor(stream unit.Rate) unit.Rate {
	n := m.node
	return n.Uplink.Capped(stream.Times(n.Tuning.SafeCost * (tuning.ProbedSlots + 1)))
}

func (m *Meter) start(now unit.Instant) {
	n, partners := m.node, m.viewer.Partners()
	if m.WantsOrigin(now) {
		partners = [3]*conn.Conn{m.viewer.Origin()}
	}
	// While the uplink is already queueing, someone else in the home needs it.
	if n.Position.Queue > lane.StrainQueue {
		return
	}
	for i := 0; i < len(partners) && m.partner == nil; i++ {
		m.partner = partners[(i+m.misses)%len(partners)]
	}
	switch {
	case m.partner == nil:
	case m.top() < n.Rate:
		// The user's limit gives no slot. Probing at it would leave nothing for this viewer's own requests for seconds.
		m.finish(now, m.top(), false)
	default:
		m.prober = lane.NewProber(now, m.nextRound(), n.Rate, m.top(), m.partner.Reorder())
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
	case m.headroom.test != nil:
		m.onHeadroomAnswer(now, c, answer)
	case m.prober == nil || c != m.partner:
	case answer.Busy:
		m.miss(now)
	case m.prober.Awaits(answer):
		switch upload, ample := m.prober.Answered(now, answer); {
		case upload != 0 && m.proving:
			m.stop()
		case upload != 0:
			m.headroom.expect(!answer.Outpaced || ample)
			m.finish(now, upload, ample)
			m.noteLowFigure(now, c, !answer.Outpaced && !ample && upload < m.node.Rate.Times(tuning.DoubtFigureBelow))
		case !m.proving:
			m.viewer.MeasuredAtLeast(now, m.prober.Rate()/2)
		}
	}
}

func (m *Meter) finish(now unit.Instant, upload unit.Rate, ample bool) {
	n := m.node
	m.stop()
	if m.viewer.HasChildren() || m.second {
		upload = max(upload, n.Uplink.Line()) // one bad round must not cost children their place
	}
	n.Uplink.Measured(upload, ample && n.Uplink.Limit == 0)
	if m.cappedAt = 0; ample || upload >= m.top().Times(tuning.DoubtBelow) {
		m.cappedAt = m.top()
	}
	first := m.best == 0
	m.misses, m.best = 0, max(m.best, upload)
	m.doubted = !ample && upload < m.best.Times(tuning.DoubtBelow)
	// A partner that was stalled makes a figure too low. Checking a low one costs only a few datagrams.
	if m.due = unit.Never; n.Slots() == 0 && n.MostChildren == nil && n.Counterpart == nil || n.SlotsIn(upload, n.Tuning.SafeCost) == 0 || m.doubted {
		m.repeatLater(now)
	}
	if m.second = first && !ample && n.Conns.NAT.Traits().Browser; m.second {
		m.due = now.Add(tuning.BrowserRemeasure)
	}
	n.Rounds.Now(now)
	m.viewer.Measured(now)
}
