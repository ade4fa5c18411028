package tree

import (
	"time"

	"umbra/internal/lane"
	"umbra/internal/unit"
	"umbra/internal/wire"
)

const (
	// A figure that may be too low is taken again after firstRemeasure, and then less and less often.
	firstRemeasure = 15 * time.Second
	lastRemeasure  = 10 * time.Minute
	// An upload that has just failed may soon be back, and is checked more often.
	recentFailure  = time.Minute
	quickRemeasure = 4 * time.Second
	// A figure under doubtBelow of the best one so far may have been taken during a passing fault.
	doubtBelow = 0.7
	// busyPause is the wait after a partner was busy or silent.
	busyPause = 200 * time.Millisecond
)

// measurement is the node's part in measuring uploads: its own, and other peers'.
type measurement struct {
	prober   *lane.Prober // nil unless a measurement is under way
	partner  *conn
	due      unit.Instant // of the next measurement
	pause    time.Duration
	round    uint8
	proving  bool         // it is for a parent's audit, and changes nothing here
	failedAt unit.Instant // when the upload last fell short of its figure
	provedAt unit.Instant
	best     unit.Rate // the highest figure so far
	doubted  bool      // there is a reason to think that the present figure is too low
	misses   int
	promised int // slots that the measurement under way will surely give
	timer    lane.Timer
}

// wantsMeasuring reports whether a measurement is due.
func (n *Node) wantsMeasuring(now unit.Instant) bool {
	return now >= n.measure.due && n.cfg.Upload == 0 && n.mayMeasure() && n.rate != 0 && n.quitBy == 0
}

// mayMeasure is false for most relays, because children wait while their parent
// measures. Their feedback shows a figure that is too high, but not one that is too low.
func (n *Node) mayMeasure() bool { return len(n.children) == 0 || n.measure.doubted }

func (n *Node) remeasureLater(now unit.Instant) {
	m := &n.measure
	m.pause = longer(m.pause, firstRemeasure, lastRemeasure)
	if now.Sub(m.failedAt) < recentFailure && m.failedAt != 0 {
		m.pause = quickRemeasure
	}
	m.due = now.Add(n.jitter(m.pause))
}

func (n *Node) advanceMeasure(now unit.Instant) unit.Instant {
	m := &n.measure
	for now >= m.timer.Due() {
		if from, answer := m.timer.Answer(now, n.probeFloor()); n.conn(from) != nil {
			c := n.conn(from)
			c.shown = max(c.shown, lane.Shown(answer, n.probeFloor()))
			if answer.Busy && c.child != nil {
				c.child.audit.postpone(now)
			}
			n.send(now, c, answer)
		}
	}
	if m.prober != nil && (m.partner == nil || now >= m.prober.GiveUpAt() || !n.mayMeasure() && !m.proving) {
		n.missMeasure(now)
	}
	if m.prober == nil && n.wantsMeasuring(now) {
		n.startMeasure(now)
	}
	if m.prober == nil && m.due > now {
		return min(m.timer.Due(), m.due)
	}
	if m.prober == nil {
		return m.timer.Due()
	}
	n.uplink.ProbeRate = m.prober.Rate()
	for now >= m.prober.Due() {
		n.send(now, m.partner, m.prober.Next(now))
	}
	n.uplink.ProbeRate = 0
	return min(m.timer.Due(), m.prober.Due(), m.prober.GiveUpAt())
}

func (n *Node) startMeasure(now unit.Instant) {
	m := &n.measure
	partners := [...]*conn{n.up.parent, n.standby, n.anchor}
	for i := 0; i < len(partners) && m.partner == nil; i++ {
		m.partner = partners[(i+m.misses)%len(partners)]
	}
	// While the uplink is already queueing, someone else in the home needs it.
	if m.partner == nil || n.place.queue > lane.StrainQueue {
		m.partner = nil
		return
	}
	top := n.uplink.Capped(n.rate.Times(n.tuning.SafeCost * (maxSlots + 1)))
	m.round += 16
	m.prober = lane.NewProber(now, m.round, min(n.probeFloor(), top), top)
}

// probeFloor is a rough figure so low that no exact one would give a slot.
func (n *Node) probeFloor() unit.Rate { return n.rate }

func (m *measurement) stop() { m.prober, m.partner, m.proving = nil, nil, false }

func (n *Node) missMeasure(now unit.Instant) {
	m := &n.measure
	if m.proving {
		m.stop()
		return
	}
	m.misses++
	m.promised = 0
	if m.partner != nil && m.partner == n.anchor && n.up.parent == nil && m.misses%3 == 0 {
		n.hangUp(now, n.anchor)
		n.anchorSearch.restAt = now
	}
	m.prober, m.partner, m.due = nil, nil, now.Add(n.jitter(busyPause*time.Duration(min(m.misses, 20))))
}

func (n *Node) onProbed(now unit.Instant, c *conn, answer *wire.Probed) {
	m := &n.measure
	if m.prober == nil || c != m.partner {
		return
	}
	if answer.Busy {
		n.missMeasure(now)
		return
	}
	if !m.prober.Awaits(answer) {
		return
	}
	upload, ample := m.prober.Answered(now, answer)
	if m.proving {
		if upload != 0 {
			m.stop()
		}
		return
	}
	if upload == 0 {
		// A rough figure that is well above a slot is enough to leave the queue on, while the exact one is taken.
		if rough := n.slotsIn(m.prober.Rate()/2, n.tuning.SafeCost); n.asking.queued && m.promised == 0 && rough > 0 {
			m.promised, n.asking.due = rough, now
		}
		return
	}
	asked := m.promised > 0 && len(n.asking.open) > 0
	m.promised = 0
	m.prober, m.partner, m.misses = nil, nil, 0
	if len(n.children) > 0 {
		upload = max(upload, n.uplink.Capacity()) // one bad round must not cost children their place
	}
	n.uplink.Measured(upload, ample && n.uplink.Limit == 0)
	// A partner that was stalled makes a figure too low. Checking a low one costs a few datagrams.
	m.best = max(m.best, upload)
	m.doubted = !ample && upload < m.best.Times(doubtBelow)
	if m.due = unit.Never; n.slots() == 0 || m.doubted {
		n.remeasureLater(now)
	}
	n.roundAt = now
	if n.asking.queued && n.slotsAt(n.tuning.SafeCost) > 0 && !asked {
		n.asking.due = now // it brings room, and need not wait its turn
	}
}

func (n *Node) onProbe(now unit.Instant, c *conn, m *wire.Probe) {
	if c.child != nil || c.client != 0 {
		n.measure.timer.Arrived(now, c.local, m)
	}
}
