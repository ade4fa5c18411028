package tree

import (
	"time"

	"umbra/internal/chunk"
	"umbra/internal/lane"
	"umbra/internal/unit"
	"umbra/internal/wire"
)

const (
	// A parent that has the next slice must deliver it within stuckAfter and two
	// round trips, or within chokedAfter if much of what it sends is being lost.
	stuckAfter  = 250 * time.Millisecond
	chokedAfter = 170 * time.Millisecond
	// A parent that has nothing is waited for: longer at each level down, so the
	// peer just below a break mends it before its descendants stir.
	holdFor      = 1200 * time.Millisecond
	holdPerLevel = 200 * time.Millisecond
	// A viewer that is late, and has gained nothing in slowFor, looks for a parent that is slowLead ahead.
	lateAfter    = 1300 * time.Millisecond
	latePerLevel = 150 * time.Millisecond
	slowFor      = 1500 * time.Millisecond
	slowLead     = 800 * time.Millisecond
	// A viewer that is this late takes no new children, because they could not play its chunks in time.
	unfitAfter = 6 * time.Second
	// A viewer that is this late will soon lose chunks, so it may borrow a relay's headroom.
	farBehindAfter = 4 * time.Second
	// Each false alarm adds patienceStep to the silence that is put up with. It wears off by patienceFade a beat.
	patienceStep = 40 * time.Millisecond
	patienceFade = 2 * time.Millisecond
	maxPatience  = 600 * time.Millisecond
	// An orphan that has found nothing in pleadAfter may take a newer leaf's place.
	pleadAfter = 1500 * time.Millisecond
	// After a repair, the branch below it plans no moves for calmFor.
	calmFor = 6 * time.Second
)

// trouble is what is wrong with the parent, mildest first.
type trouble uint8

const (
	healthy trouble = iota
	starved         // alive, and has nothing new either
	slow            // delivering, but late and not catching up
	stuck           // alive, has the next slice, and does not deliver it
	silent          // or gone
)

// watch is the judgement of the present parent.
type watch struct {
	trouble  trouble
	since    unit.Instant  // when it became the parent
	patience time.Duration // kept across parents
	lead     time.Duration // that a rescuer must have

	owedSince unit.Instant // it has had the next slice since then; zero if it has not
	got, lost uint32       // the lane's counts at the last progress

	checkAt  unit.Instant // when lateness is next compared with this:
	lateness time.Duration
	isSlow   bool
}

func (n *Node) progressed(now unit.Instant, oldHead chunk.Pos) {
	n.up.progressAt, n.up.owedSince = now, 0
	if c := n.up.parent; c != nil {
		n.up.got, n.up.lost = c.Counts()
	}
	if n.player.Store.Head().Epoch() != oldHead.Epoch() {
		n.newEpoch(now)
	}
}

// flowing reports whether the node is getting the stream, so that it can be a parent.
func (n *Node) flowing(now unit.Instant) bool {
	return n.root != nil || n.up.parent != nil && n.up.trouble < stuck && now.Sub(n.up.progressAt) < 2*n.tuning.Silence
}

// fit reports whether the node can take on joiners. One that is waiting for its own
// first chunk can: they start on the same one. One that is clearing a backlog would pass that on.
func (n *Node) fit(now unit.Instant) bool {
	return n.root != nil || n.aboutToStart(now) || n.up.caughtUp && n.flowing(now) && n.player.Lateness(now) < unfitAfter
}

func (n *Node) aboutToStart(now unit.Instant) bool {
	c := n.up.parent
	return c != nil && n.player.Store.Head() == 0 && c.feed.head == 0 && n.up.trouble == healthy && now.Sub(n.up.since) < time.Second
}

func (n *Node) late(now unit.Instant) bool {
	return n.root == nil && n.player.Lateness(now) > lateAfter+time.Duration(n.depth())*latePerLevel
}

// diagnose returns what is wrong with the parent, and when that could next get worse.
func (n *Node) diagnose(now unit.Instant) (trouble, unit.Instant) {
	u, c := &n.up, n.up.parent
	silentAt, stuckAt := c.HeardAt.Add(n.tuning.Silence+u.patience), unit.Never
	if c.feed.head <= n.player.Store.Head() {
		u.owedSince = 0
		if !u.caughtUp && c.feed.head != 0 {
			u.caughtUp, n.roundAt = true, now
		}
	} else {
		if u.owedSince == 0 {
			u.owedSince = now
		}
		stuckAt = u.owedSince.Add(stuckAfter + 2*c.RTT + u.patience)
		if got, lost := c.Counts(); lane.Lossy(got-u.got, (lost-u.lost)/2) {
			stuckAt = u.owedSince.Add(chokedAfter + u.patience)
		}
	}
	starvedAt := max(u.progressAt, u.since).Add(holdFor + time.Duration(n.depth())*holdPerLevel)
	if now >= u.checkAt {
		lateness := n.player.Lateness(now)
		u.isSlow = u.checkAt != 0 && n.late(now) && lateness > u.lateness-slowFor/20 && n.clockAgrees()
		u.checkAt, u.lateness = now.Add(slowFor), lateness
	}
	switch {
	case now >= silentAt:
		return silent, unit.Never
	case now >= stuckAt:
		return stuck, silentAt
	case now >= starvedAt:
		return starved, min(silentAt, stuckAt)
	case u.isSlow:
		return slow, min(silentAt, stuckAt, starvedAt)
	}
	return healthy, min(silentAt, stuckAt, starvedAt)
}

// watchParent starts a rescue when the parent fails, and calls it off if the parent recovers first.
func (n *Node) watchParent(now unit.Instant) unit.Instant {
	if n.up.parent == nil {
		return unit.Never
	}
	if now < n.drainUntil {
		return n.drainUntil
	}
	found, next := n.diagnose(now)
	s, was := &n.feedSearch, n.up.trouble
	rescuing := s.active && s.intent >= wire.Rescue
	switch {
	case found == was:
	case found > slow && was <= slow || found != healthy && !rescuing:
		n.alarm(now, found)
	case found < was && rescuing && n.awaitsRescuer():
		// A failing parent can still get a slice through. Whoever has been asked may finish.
		s.queue = s.queue[:0]
	default:
		if was == silent {
			n.counters.FalseAlarms++
			n.up.patience = min(n.up.patience+patienceStep, maxPatience)
		}
		n.up.trouble = found
		if found != slow {
			n.up.lead = 0
		}
	}
	return next
}

func (n *Node) awaitsRescuer() bool {
	for _, a := range n.feedSearch.attempts {
		if a.asks > 0 {
			return true
		}
	}
	return false
}

func (n *Node) alarm(now unit.Instant, t trouble) {
	n.up.trouble, n.up.lead = t, 0
	if t == slow {
		n.up.lead = slowLead
	}
	if t > slow {
		n.counters.Alarms++
	}
	n.feedSearch.begin(now, wire.Rescue)
	n.feedSearch.rest, n.feedSearch.restAt = 0, now
}

// loseParent runs when the lane to the parent has closed.
func (n *Node) loseParent(now unit.Instant) {
	n.up.parent = nil
	if n.up.trouble <= slow {
		n.alarm(now, silent)
	}
	n.up.trouble = silent
}

// onLeave starts a move that the parent asks for.
func (n *Node) onLeave(now unit.Instant, c *conn, m *wire.Leave) {
	s := &n.feedSearch
	if c != n.up.parent {
		return
	}
	if !s.active || m.Urgent && !n.up.urgent && s.intent < wire.Rescue {
		s.begin(now, wire.Displaced)
		s.rest, s.restAt = 0, now
	}
	if m.Urgent {
		n.up.urgent, n.up.lead = true, 0
	}
	n.consider(s, m.Offers...)
}

// steerFeedSearch gives the search for a parent more candidates when it needs them,
// or ends it. It returns when it wants to be called again.
func (n *Node) steerFeedSearch(now unit.Instant) unit.Instant {
	s, u := &n.feedSearch, &n.up
	needed := n.quitBy == 0 && (u.parent == nil || u.urgent || u.trouble != healthy)
	if !needed {
		if len(s.attempts)+len(s.queue) == 0 || s.intent >= wire.Rescue && !n.awaitsRescuer() {
			n.endSearch(now, s)
		}
		return unit.Never
	}
	if s.intent == wire.Join {
		if len(s.queue) == 0 && s.hopeless(now) {
			n.askSoon(now)
		}
		return now.Add(time.Second)
	}
	desperate := u.trouble > slow || u.urgent
	if s.intent == wire.Rescue && desperate && now.Sub(s.began) >= pleadAfter {
		s.intent = wire.Plead
	}
	if now >= s.restAt {
		n.sweep(now, desperate)
	}
	if len(s.queue) == 0 && !n.awaitsRescuer() || s.intent == wire.Plead {
		n.askForRescue(now, desperate)
	}
	return min(s.restAt, now.Add(quickRound))
}

// sweep tries everyone that the node knows of, the standby first. A node whose
// parent is only starved or slow tries just one, as a rule to learn that nobody has more.
func (n *Node) sweep(now unit.Instant, desperate bool) {
	s := &n.feedSearch
	s.tried = s.tried[:0]
	for _, o := range s.queue {
		s.markTried(o.ID)
	}
	s.reuse(now, n.standby)
	refuges := n.up.refuges.best()
	if desperate {
		n.consider(s, refuges...)
		if s.rest != 0 && n.up.trouble == silent {
			n.consider(s, wire.Offer{Contact: n.up.last})
		}
		n.backOff(now, s, time.Second, 2*time.Second)
		return
	}
	if len(refuges) > 0 && (n.standby == nil || s.rest != 0) {
		n.consider(s, refuges[n.rand.IntN(len(refuges))])
	}
	n.backOff(now, s, time.Second, 4*time.Second)
}
