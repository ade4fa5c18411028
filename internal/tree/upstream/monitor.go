package upstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/lane"
	"umbra/internal/tuning"
)

// trouble is what is wrong with the parent, mildest first.
type trouble uint8

const (
	healthy trouble = iota
	starved         // it is alive, and has nothing new either
	slow            // it delivers, but late, and is not catching up
	stuck           // it is alive, has the next slice, and does not deliver it
	silent          // nothing comes from it, or it has gone
)

// monitor judges the parent, and starts a rescue when it fails.
type monitor struct {
	u          *Upstream
	progressAt unit.Instant // when the node last got the next slice that it lacked
	caughtUp   bool         // the node has once been level with a parent
	newSliceAt unit.Instant // when it last got any slice that it lacked
	judgement
}

// judgement is the part that starts again with each parent.
type judgement struct {
	trouble    trouble
	recovering bool          // the parent is doing better than trouble says
	since      unit.Instant  // when it became the parent
	lead       time.Duration // how far ahead a rescuer must be

	owedSince unit.Instant // it has had the next slice since then; zero if it has not
	got, lost uint32       // the connection's counts at the last progress

	compareAt unit.Instant // when the node's lateness is next compared with this one:
	lateness  time.Duration
	isSlow    bool
}

func (m *monitor) progressed(now unit.Instant) {
	m.progressAt, m.owedSince = now, 0
	if l := m.u.parent.link; l != nil {
		m.got, m.lost = l.Counts()
	}
}

// flowing reports whether the node is getting the stream. Later slices show that it is, while a lost one is being repaired.
func (m *monitor) flowing(now unit.Instant) bool {
	limit := m.u.node.Tuning.Silence + m.u.line.silence()
	return m.u.parent.link != nil && m.trouble < stuck && now.Sub(m.newSliceAt) < limit && now.Sub(m.progressAt) < limit+m.u.line.repairTime()
}

// late reports whether the node trails the origin by more than its depth and its line explain.
func (m *monitor) late(now unit.Instant) bool {
	depth, line := time.Duration(m.u.node.Position.Depth()), &m.u.line
	usual := tuning.LateAfter + depth*tuning.LatePerLevel
	far := min(usual+(depth+1)*line.distance(), tuning.FarBehind+time.Second+line.repairTime())
	return m.u.player.Lateness(now) > max(usual, far)
}

// diagnose returns what is wrong with the parent, and when that could next get worse.
func (m *monitor) diagnose(now unit.Instant, l *link) (trouble, unit.Instant) {
	n := m.u.node
	silentAt, stuckAt := l.HeardAt.Add(m.u.line.silence()), m.stuckAt(now, l)
	starvedAt := max(m.progressAt, m.since).Add(tuning.StarvedAfter + m.u.line.repairTime() + time.Duration(n.Position.Depth())*tuning.StarvedPerLevel)
	if now >= m.compareAt {
		lateness := m.u.player.Lateness(now)
		m.isSlow = m.compareAt != 0 && m.late(now) && lateness > m.lateness-tuning.SlowFor/20 && m.u.timekeeper.agrees()
		m.compareAt, m.lateness = now.Add(tuning.SlowFor), lateness
	}
	// A parent that has nothing to send is not slow. If it counted as that, a pause at the origin would put the whole audience in need.
	if now.Sub(m.progressAt) > tuning.StarvedAfter && l.feed.head <= n.Store.Head() {
		m.isSlow, m.compareAt = false, 0
	}
	switch {
	case now >= silentAt:
		return silent, unit.Never
	case l.Busy(now): // another parent would be no faster, and the search would take more of the processor
		m.owedSince = 0
		return healthy, silentAt
	case now >= stuckAt:
		return stuck, silentAt
	case now >= starvedAt:
		return starved, min(silentAt, stuckAt)
	case m.isSlow && !m.ownLine(now, l):
		return slow, min(silentAt, stuckAt, starvedAt)
	}
	return healthy, min(silentAt, stuckAt, starvedAt)
}

// ownLine reports whether the node is late because of its own line: that is full, or was lately and the parent has plenty to send.
func (m *monitor) ownLine(now unit.Instant, l *link) bool {
	d, n := &m.u.downlink, m.u.node
	return d.full(now) || d.limit(now) != 0 && n.Narrow && l.feed.head > n.Store.Head()+tuning.BacklogSlices && !m.u.shortfall.short(now)
}

// stuckAt returns by when the parent must deliver the next slice, or Never if it does not have that.
func (m *monitor) stuckAt(now unit.Instant, l *link) unit.Instant {
	if l.feed.head <= m.u.node.Store.Head() {
		m.owedSince = 0
		if !m.caughtUp && l.feed.head != 0 {
			m.caughtUp = true
			m.u.node.Rounds.Now(now) // it can offer its slots now
		}
		return unit.Never
	}
	if m.owedSince == 0 {
		m.owedSince = now
	}
	patience := m.u.line.patience() + l.Reorder()
	if got, lost := l.Counts(); lane.Lossy(got-m.got, (lost-m.lost)/2) {
		return m.owedSince.Add(tuning.LossyStuckAfter + patience)
	}
	queue := min(l.NewestQueue(), tuning.MostQueueAllowed) // a lost datagram and its repair both wait in it
	return m.owedSince.Add(tuning.StuckAfter + 2*l.RTT + patience + 2*queue)
}

// watch starts a rescue when the parent fails, and calls it off if the parent recovers first.
func (m *monitor) watch(now unit.Instant) unit.Instant {
	l, finder := m.u.parent.link, &m.u.finder
	if l == nil {
		return unit.Never
	}
	if drained := m.u.node.Rounds.DrainUntil(); now < drained {
		return drained
	}
	found, next := m.diagnose(now, l)
	m.recovering = false
	switch was := m.trouble; {
	case found == was:
	case found > slow && was <= slow || found != healthy && !finder.rescuing():
		m.alarm(now, found)
	case was == silent && found <= slow:
		// The pause was a stall, perhaps of this node's own line. A move would gain nothing.
		m.u.node.Counters.FalseAlarms++
		m.trouble = healthy
		finder.callOff(now)
	case found < was && finder.rescuing() && finder.hasAsked():
		// A failing parent can still get a slice through, so those who have been asked may finish. Nobody else is asked.
		m.recovering = true
		finder.clearQueue()
	default:
		if m.trouble = found; found != slow {
			m.lead = 0
		}
	}
	return next
}

func (m *monitor) alarm(now unit.Instant, t trouble) {
	m.trouble, m.lead = t, 0
	if t == slow {
		m.lead = tuning.SlowLead + m.u.line.distance()
	}
	if t > slow {
		m.u.node.Counters.Alarms++
		if m.u.claim.newcomer() && !m.u.shortfall.strained() {
			m.u.asker.permitFailed(m.u.parent.last.ID)
		}
	}
	m.u.finder.rescue(now)
}

// parentLost runs when the connection to the parent has closed.
func (m *monitor) parentLost(now unit.Instant) {
	if m.trouble <= slow {
		m.alarm(now, silent)
	}
	m.trouble, m.recovering = silent, false
}
