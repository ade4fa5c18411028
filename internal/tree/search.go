package tree

import (
	"slices"
	"time"

	"umbra/internal/identity"
	"umbra/internal/unit"
	"umbra/internal/wire"
)

const (
	maxCandidates = 12
	maxAttempts   = 6
	maxTried      = 32
	// A Dial is sent again every redialAfter, until dialTimeout and three round trips to the origin. One that has been
	// repeated no longer holds up the next candidate.
	redialAfter = 350 * time.Millisecond
	dialTimeout = 1200 * time.Millisecond
	// An Attach is sent again after a round trip and askSlack, maxAsks times in all.
	askSlack = 60 * time.Millisecond
	maxAsks  = 3
	// A peer that grants the stream has trialTime and two round trips to deliver.
	trialTime = 600 * time.Millisecond
	// One that has sent an orphan nothing at all by hedgeAfter no longer holds up the next candidate.
	hedgeAfter = 150 * time.Millisecond
)

// search works through candidates until one grants an intent. It dials a few
// at once, and asks one at a time unless that one is slow to answer.
type search struct {
	active   bool
	intent   wire.Intent
	began    unit.Instant
	queue    []wire.Offer
	attempts []attempt
	tried    []identity.ID
	// restAt is when the owner may feed the search again, and rest the pause before that.
	restAt unit.Instant
	rest   time.Duration
}

type attempt struct {
	conn    *conn
	began   unit.Instant
	asks    int
	granted unit.Instant // when a trial of the stream began
}

func (n *Node) searches() [3]*search {
	return [3]*search{&n.feedSearch, &n.standbySearch, &n.anchorSearch}
}

// begin starts a search, or changes the intent of one that is under way.
func (s *search) begin(now unit.Instant, intent wire.Intent) {
	s.active, s.intent, s.began = true, intent, now
	s.queue, s.tried = s.queue[:0], s.tried[:0]
}

func (s *search) forget(c *conn) {
	s.attempts = slices.DeleteFunc(s.attempts, func(a attempt) bool { return a.conn == c })
}

func (s *search) attemptOn(c *conn) *attempt {
	if i := slices.IndexFunc(s.attempts, func(a attempt) bool { return a.conn == c }); i >= 0 {
		return &s.attempts[i]
	}
	return nil
}

// hopeless reports whether every attempt, if there is any, is a Dial that has gone unanswered.
func (s *search) hopeless(now unit.Instant) bool {
	return !slices.ContainsFunc(s.attempts, func(a attempt) bool { return !a.unanswered(now) })
}

func (a *attempt) unanswered(now unit.Instant) bool {
	return a.conn.state == dialing && now.Sub(a.began) >= redialAfter
}

// hedgeAt returns when a trial will count as idle, or Never.
func (s *search) hedgeAt(a *attempt) unit.Instant {
	if a.granted == 0 || a.conn.feed.fed || s.intent < wire.Displaced {
		return unit.Never
	}
	return a.granted.Add(hedgeAfter)
}

// reuse puts an open lane at the front of the search.
func (s *search) reuse(now unit.Instant, c *conn) {
	if c != nil && s.attemptOn(c) == nil {
		c.askedAt = 0
		s.attempts = slices.Insert(s.attempts, 0, attempt{conn: c, began: now})
		s.markTried(c.peer.ID)
	}
}

func (s *search) markTried(id identity.ID) { s.tried = pushBounded(s.tried, id, maxTried) }

// backOff lengthens the search's pause within the given bounds, and starts it.
func (n *Node) backOff(now unit.Instant, s *search, least, most time.Duration) {
	s.rest = longer(s.rest, least, most)
	s.restAt = now.Add(n.jitter(s.rest))
}

// consider queues those of the offers that the search can use and has not tried.
// They go before those that it had, as word of a free slot goes stale within a second.
func (n *Node) consider(s *search, offers ...wire.Offer) {
	fresh := 0
	for _, o := range offers {
		if o.ID == n.asking.originID {
			o.Addr, o.Reach = n.originAddr(), wire.Open
		}
		known := o.ID != 0 && slices.Contains(s.tried, o.ID) || slices.ContainsFunc(s.attempts, func(a attempt) bool { return a.conn.peer.ID == o.ID })
		unwanted := o.ID == n.cfg.Self || s.intent != wire.Guest && (o.ID == 0 || n.up.shunned.has(o.ID) || o.ID == n.Parent() && n.up.trouble != silent)
		if !known && !unwanted && fresh < maxCandidates && n.canReach(&o.Contact) {
			s.queue = slices.Insert(s.queue[:min(len(s.queue), maxCandidates-1)], fresh, o)
			fresh++
			s.markTried(o.ID)
		}
	}
}

// endSearch stops a search, and closes the lanes that it opened.
func (n *Node) endSearch(now unit.Instant, s *search) {
	s.active, s.queue = false, s.queue[:0]
	for len(s.attempts) > 0 {
		n.abandon(now, s, s.attempts[0].conn)
	}
}

// abandon takes a lane out of a search. The standby's goes back to standing by.
func (n *Node) abandon(now unit.Instant, s *search, c *conn) {
	if c != n.standby {
		n.hangUp(now, c)
		return
	}
	asked := s.attemptOn(c).asks > 0
	s.forget(c)
	if c.feed = nil; asked {
		n.attach(now, c, wire.Standby)
	}
}

func (n *Node) advanceSearch(now unit.Instant, s *search) unit.Instant {
	if !s.active {
		return unit.Never
	}
	for i := len(s.attempts) - 1; i >= 0; i-- {
		if a := &s.attempts[i]; now >= a.due() {
			n.retry(now, s, a)
		}
	}
	next := unit.Never
	if s == &n.feedSearch {
		next = n.steerFeedSearch(now)
	}
	n.dialMore(now, s)
	n.askNext(now, s)
	for i := range s.attempts {
		a := &s.attempts[i]
		if next = min(next, a.due()); s.hedgeAt(a) > now {
			next = min(next, s.hedgeAt(a))
		}
	}
	if len(s.attempts) == 0 && s != &n.feedSearch {
		s.active = false
	}
	if len(s.attempts) == 0 && s.active && next == unit.Never {
		return now // every candidate was unusable: steer again
	}
	return next
}

// due returns when the attempt is next to be repeated or given up.
func (a *attempt) due() unit.Instant {
	switch c := a.conn; {
	case c.state == dialing:
		return c.SentAt.Add(redialAfter)
	case a.granted != 0:
		return a.granted.Add(trialTime + 2*c.RTT)
	case a.asks > 0:
		return c.askedAt.Add(c.RTT + c.RTT/4 + askSlack)
	}
	return unit.Never
}

func (n *Node) retry(now unit.Instant, s *search, a *attempt) {
	switch c := a.conn; {
	case c.state == dialing && now.Sub(a.began) < dialTimeout+3*n.asking.rtt:
		n.dial(now, c)
	case c.state == open && a.granted == 0 && a.asks < maxAsks:
		a.asks++
		n.attach(now, c, s.intent)
	default:
		if a.granted != 0 && c.peer.ID != n.asking.originID {
			n.up.shunned.add(c.peer.ID, now.Add(shunFor))
		}
		n.up.forgetRefuge(c.peer.ID)
		n.hangUp(now, c)
	}
}

func (n *Node) dialMore(now unit.Instant, s *search) {
	room := 1
	if s.intent == wire.Join || s.intent == wire.Rescue || s.intent == wire.Plead {
		room = 2 * s.breadth()
	}
	for _, a := range s.attempts {
		stalled := a.unanswered(now) || a.asks > 1 && a.granted == 0 || now >= s.hedgeAt(&a)
		if !stalled {
			room--
		}
	}
	for ; room > 0 && len(s.queue) > 0 && len(s.attempts) < maxAttempts; room-- {
		c := n.newConn(now, s.queue[0], dialing)
		if s.queue = slices.Delete(s.queue, 0, 1); c != nil {
			s.attempts = append(s.attempts, attempt{conn: c, began: now})
			n.dial(now, c)
		}
	}
}

// breadth is how many the search asks at once. Most of those that a pleading orphan asks refuse.
func (s *search) breadth() int {
	if s.intent == wire.Plead {
		return 2
	}
	return 1
}

// askNext asks the best candidates that are ready, unless answers or a first slice are about to come.
func (n *Node) askNext(now unit.Instant, s *search) {
	room := s.breadth()
	for i := range s.attempts {
		if a := &s.attempts[i]; a.granted != 0 && now < s.hedgeAt(a) {
			return
		} else if a.asks == 1 && a.granted == 0 {
			room--
		}
	}
	for i := 0; i < len(s.attempts) && room > 0; i++ {
		if a := &s.attempts[i]; a.conn.state == open && a.asks == 0 {
			a.asks, room = 1, room-1
			n.attach(now, a.conn, s.intent)
		}
	}
}

func (n *Node) attach(now unit.Instant, c *conn, intent wire.Intent) {
	c.try++
	if c.askedAt == 0 || intent != c.asked {
		c.firstTry = c.try
	}
	c.askedAt, c.asked = now, intent
	m := &wire.Attach{Intent: intent, Try: c.try, Rank: n.rank(now), Self: n.selfOffer(now), Parent: n.up.last}
	if intent.Feeds() {
		m.Head, m.Lead, m.Silent = n.player.Want(now), n.up.lead, n.up.trouble == silent
		if c.feed == nil {
			c.feed = new(feed)
		}
	}
	n.send(now, c, m)
}

func (n *Node) onReply(now unit.Instant, c *conn, m *wire.Reply) {
	if !c.outgoing || m.Try-c.firstTry > c.try-c.firstTry || c.askedAt == 0 {
		return
	}
	if m.Try == c.try {
		if c.try == 1 {
			c.RTT = 0 // the handshake's figure was only a bound
		}
		c.SampleRTT(now.Sub(c.askedAt))
	}
	n.noteHop(c)
	c.askedAt, c.peer.Depth = 0, m.Depth
	n.observed(now, m.Observed)
	for _, s := range n.searches() {
		if a := s.attemptOn(c); a != nil && a.asks > 0 {
			n.answered(now, s, a, m)
			return
		}
	}
	// What is left is the renewal of a standby or an anchor.
	if c.keptAt = now; m.Answer != wire.Granted {
		n.hangUp(now, c)
	}
}

func (n *Node) answered(now unit.Instant, s *search, a *attempt, m *wire.Reply) {
	c := a.conn
	switch {
	case s == &n.feedSearch:
		n.feedAnswered(now, a, m)
	case m.Answer != wire.Granted:
		n.up.forgetRefuge(c.peer.ID)
		n.hangUp(now, c)
	default:
		role := &n.anchor
		if s == &n.standbySearch {
			role = &n.standby
		}
		s.forget(c)
		if *role != nil {
			n.hangUp(now, *role)
		}
		n.endSearch(now, s)
		*role, c.keptAt, s.rest = c, now, 0
	}
}

// pushBounded appends v, and drops the oldest item if there are then more than limit.
func pushBounded[T any](items []T, v T, limit int) []T {
	if len(items) >= limit {
		items = slices.Delete(items, 0, 1)
	}
	return append(items, v)
}
