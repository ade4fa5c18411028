package upstream

import (
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// Bounds on a search's lists.
const (
	maxCandidates = 12
	maxAttempts   = 6
	maxTried      = 32
)

// search works through candidates until one grants an intent. It dials a few
// at once, and asks one at a time unless that one is slow to answer.
type search struct {
	u        *Upstream
	active   bool
	intent   wire.Intent
	began    unit.Instant
	queue    []wire.Offer
	attempts []attempt
	tried    []identity.ID
	// retryAt is when the owner may give the search candidates again.
	retryAt unit.Instant
	backoff unit.Backoff
}

type attempt struct {
	link     *link
	began    unit.Instant
	requests int
	granted  unit.Instant // when a trial of the stream began
}

// unanswered reports whether the attempt is a dial that has had to be repeated.
func (a *attempt) unanswered(now unit.Instant) bool {
	return a.link.Dialling() && now.Sub(a.began) >= tuning.RedialAfter+a.link.SetupTime()
}

// expired reports whether the answer to a dial took so long, as in a stall of the line, that the other end may have closed the connection again.
func (a *attempt) expired() bool {
	l := a.link
	return !l.Dialling() && l.try == 0 && l.SetupTime() == 0 && !l.Indoors() && l.RTT >= tuning.UnprovenTimeout
}

// due returns when the attempt is next to be repeated or given up.
func (s *search) due(a *attempt) unit.Instant {
	switch l := a.link; {
	case l.Dialling():
		return l.SentAt.Add(tuning.RedialAfter)
	case a.granted != 0:
		return a.granted.Add(tuning.TrialTime + 2*l.RTT + s.u.line.patience())
	case a.requests > 0:
		return l.askedAt.Add(l.RTT + l.RTT/4 + tuning.RequestSlack + s.u.line.patience())
	}
	return unit.Never
}

// begin starts a search, or changes the intent of one that is under way.
func (s *search) begin(now unit.Instant, intent wire.Intent) {
	s.active, s.intent, s.began = true, intent, now
	s.queue, s.tried = s.queue[:0], s.tried[:0]
}

// end stops the search, and closes the connections that it opened.
func (s *search) end(now unit.Instant) {
	s.active = false
	for s.clearQueue(); len(s.attempts) > 0; {
		s.abandon(now, s.attempts[0].link)
	}
}

func (s *search) clearQueue() { s.queue = nil }

func (s *search) forget(l *link) {
	if l.Dialling() && s.attemptOn(l) != nil {
		s.u.abandonDial(&l.Peer.Contact)
	}
	s.attempts = slices.DeleteFunc(s.attempts, func(a attempt) bool { return a.link == l })
}

func (s *search) attemptOn(l *link) *attempt {
	if i := slices.IndexFunc(s.attempts, func(a attempt) bool { return a.link == l }); i >= 0 {
		return &s.attempts[i]
	}
	return nil
}

// awaits reports whether the search has asked the peer on l.
func (s *search) awaits(l *link) bool {
	a := s.attemptOn(l)
	return a != nil && a.requests > 0
}

// hasAsked reports whether the search has asked any of its present candidates.
func (s *search) hasAsked() bool {
	return slices.ContainsFunc(s.attempts, func(a attempt) bool { return a.requests > 0 })
}

// hedgeAt returns when a trial that has brought nothing stops holding up the next candidate, or Never.
func (s *search) hedgeAt(a *attempt) unit.Instant {
	if a.granted == 0 || a.link.feed.fed || s.intent < wire.Displaced {
		return unit.Never
	}
	return a.granted.Add(tuning.HedgeAfter)
}

// reuse puts an open connection, if l is one, at the front of the search.
func (s *search) reuse(now unit.Instant, l *link) {
	if l != nil && s.attemptOn(l) == nil {
		l.askedAt = 0
		s.attempts = slices.Insert(s.attempts, 0, attempt{link: l, began: now})
		s.markTried(l.Peer.ID)
	}
}

func (s *search) markTried(id identity.ID) { s.tried = bounded.Push(s.tried, id, maxTried) }

func (s *search) backOff(now unit.Instant, least, most time.Duration) {
	s.retryAt = now.Add(s.backoff.Next(s.u.node.Rand, least, most))
}

// consider queues those of the offers that the search can use and has not tried. They
// go before those that it had, because news of a free slot is stale within a second.
func (s *search) consider(offers ...wire.Offer) {
	u, fresh := s.u, 0
	for _, o := range offers {
		atOrigin := !o.Addr.IsValid() || o.ID == u.node.Conns.OriginID && !o.ID.IsZero()
		if atOrigin {
			o.Contact = u.node.Conns.OriginAt(o.Contact, u.asker.originAddr())
		}
		known := !o.ID.IsZero() && slices.Contains(s.tried, o.ID) || slices.ContainsFunc(s.attempts, func(a attempt) bool { return a.link.Peer.ID == o.ID })
		unwanted := o.ID == u.node.ID || u.indoors.bars(s) || s.intent != wire.Guest && !u.finder.acceptable(o.ID, atOrigin)
		unwanted = unwanted || (atOrigin || slices.Contains(u.node.Conns.Origins, o.Via)) && s.intent != wire.Climb && u.asker.sparesOrigin()
		if !known && !unwanted && fresh < maxCandidates && s.mayReach(&o, len(s.queue)) {
			s.queue = slices.DeleteFunc(s.queue, func(old wire.Offer) bool { return old.ID == o.ID && !o.ID.IsZero() })
			s.queue = slices.Insert(s.queue[:min(len(s.queue), maxCandidates-1)], fresh, o)
			fresh++
			s.markTried(o.ID)
		}
	}
}

// mayReach reports whether a dial is worth trying. With few others to try, a viewer in need also tries a relay that may be open without knowing it.
func (s *search) mayReach(o *wire.Offer, others int) bool {
	hoped := o.Contact
	if s.intent == wire.Need && o.Room > 0 && hoped.Reach == wire.Cone && !hoped.Features.Has(wire.Browser) && others < 2 {
		hoped.Reach = wire.Open
	}
	return s.u.node.Conns.CanReach(&hoped)
}

// abandon takes a connection out of the search. The standby's goes back to being that.
func (s *search) abandon(now unit.Instant, l *link) {
	if l != s.u.standby.link {
		s.u.node.Conns.Close(now, l.Conn)
		return
	}
	asked := s.awaits(l)
	s.forget(l)
	if l.feed = nil; asked {
		s.u.request(now, l, wire.Standby)
	}
}

// retryDue repeats or gives up the attempts whose time is over.
func (s *search) retryDue(now unit.Instant) {
	u := s.u
	for i := len(s.attempts) - 1; i >= 0; i-- {
		switch a, l := &s.attempts[i], s.attempts[i].link; {
		case l.Dialling() && !l.Indoors() && !s.mayReach(&l.Peer, 0): // the node has learnt more about its own NAT
			u.node.Conns.Close(now, l.Conn)
		case a.expired():
			u.node.Conns.Close(now, l.Conn)
			s.queue = append(s.queue[:min(len(s.queue), maxCandidates-1)], l.Peer)
		case now < s.due(a):
		case l.Dialling() && now.Sub(a.began) < tuning.DialTimeout+3*u.asker.rtt+2*l.SetupTime():
			u.node.Conns.Redial(now, l.Conn)
		case !l.Dialling() && a.granted == 0 && a.requests < tuning.MaxRequests:
			a.requests++
			u.request(now, l, s.intent)
		default:
			if a.granted != 0 {
				u.finder.trialFailed(now, l)
			}
			if s.intent == wire.Join && u.asker.compared && !u.shortfall.strained() {
				u.asker.permitFailed(l.Peer.ID)
			}
			u.parent.fallbacks.Remove(l.Peer.ID)
			u.node.Conns.Close(now, l.Conn)
		}
	}
}

// proceed dials and asks further candidates, and returns when an attempt is next due.
func (s *search) proceed(now unit.Instant) unit.Instant {
	s.dialMore(now)
	s.askNext(now)
	s.keepWaiting(now)
	return s.nextDue(now)
}

// keepWaiting keeps the connections open that wait for their turn to be asked. The other end forgets one on which nothing comes.
func (s *search) keepWaiting(now unit.Instant) {
	for _, a := range s.attempts {
		if l := a.link; !l.Dialling() && l.try == 0 && !l.Indoors() && now.Sub(l.SentAt) >= tuning.UnprovenTimeout/2 {
			s.u.node.Conns.Send(now, l.Conn, &wire.Pulse{})
		}
	}
}

func (s *search) nextDue(now unit.Instant) unit.Instant {
	next := unit.Never
	for i := range s.attempts {
		a := &s.attempts[i]
		if next = min(next, s.due(a)); s.hedgeAt(a) > now {
			next = min(next, s.hedgeAt(a))
		}
	}
	return next
}

// breadth is how many candidates the search asks at once. Most refuse to let an orphan take a child's place.
func (s *search) breadth() int {
	if s.intent == wire.Need {
		return 2
	}
	return 1
}

func (s *search) dialMore(now unit.Instant) {
	room := 1
	// In a crowd, others have usually taken a place by the time that a viewer which must move asks for it.
	pressedInCrowd := s.intent == wire.Displaced && s.u.finder.urgent && s.u.node.Position.Audience >= tuning.SmallAudience
	if s.intent == wire.Join || s.intent == wire.Rescue || s.intent == wire.Need || pressedInCrowd {
		room = 2 * s.breadth()
	}
	if s.intent == wire.Join && s.u.node.Small() && s.u.node.Conns.NAT.Traits().Browser { // it has no picture, and each dial takes over a second
		room++
	}
	if s.intent == wire.Join && s.u.asker.hurriedOnce {
		room += 2
	}
	for _, a := range s.attempts {
		if !s.stalled(now, &a) {
			room--
		}
	}
	most := maxAttempts
	if s.intent == wire.Need && s.u.finder.urgent { // dials that go unanswered would otherwise use up its time to move
		most *= 2
	}
	for ; room > 0 && len(s.queue) > 0 && len(s.attempts) < most; room-- {
		s.dial(now, 0)
	}
	if s.intent == wire.Need {
		s.dialPastBrowsers(now)
	}
}

// dialPastBrowsers keeps one attempt on a program going. A dial to a browser takes seconds, which a viewer in need cannot wait out.
func (s *search) dialPastBrowsers(now unit.Instant) {
	quick := func(o wire.Offer) bool { return !o.Features.Has(wire.Browser) }
	busy := slices.ContainsFunc(s.attempts, func(a attempt) bool { return quick(a.link.Peer) && !s.stalled(now, &a) })
	if i := slices.IndexFunc(s.queue, quick); i >= 0 && !busy && len(s.attempts) < 2*maxAttempts {
		s.dial(now, i)
	}
}

// stalled reports whether an attempt has taken so long that it holds up no other.
func (s *search) stalled(now unit.Instant, a *attempt) bool {
	return a.unanswered(now) || a.requests > 1 && a.granted == 0 || now >= s.hedgeAt(a)
}

// dial begins an attempt on the i-th candidate.
func (s *search) dial(now unit.Instant, i int) {
	c := s.u.node.Conns.Dial(now, s.queue[i])
	s.queue = slices.Delete(s.queue, i, i+1)
	if c != nil {
		l := &link{Conn: c}
		c.Role, s.attempts = l, append(s.attempts, attempt{link: l, began: now})
	}
}

// askNext asks the best candidates that are connected, unless answers or a first slice are about to come.
func (s *search) askNext(now unit.Instant) {
	room := s.breadth()
	if s.u.node.Narrow { // two that both granted would flood the line
		room = 1
	}
	for i := range s.attempts {
		if a := &s.attempts[i]; a.granted != 0 && now < s.hedgeAt(a) {
			return
		} else if a.requests == 1 && a.granted == 0 {
			room--
		}
	}
	for i := 0; i < len(s.attempts) && room > 0; i++ {
		if a := &s.attempts[i]; !a.link.Dialling() && a.requests == 0 && !s.joinerWaits(now, i) && !s.u.indoors.holds(s, a.link) {
			a.requests, room = 1, room-1
			s.u.request(now, a.link, s.intent)
		}
	}
}

// joinerWaits reports whether a joiner that brings room should not ask the i-th candidate yet. It can take a weaker peer's
// place only once its upload is measured, and it prefers such a place to a much lower one that happened to answer first.
func (s *search) joinerWaits(now unit.Instant, i int) bool {
	if s.intent != wire.Join {
		return false
	}
	if s.u.asker.expectedSlots > 0 && s.u.Meter.Running() {
		return true
	}
	return s.u.node.SafeSlots() > 0 && slices.ContainsFunc(s.attempts[:i], func(a attempt) bool {
		return a.link.Dialling() && !a.unanswered(now) && int(a.link.Peer.Depth)+tuning.LeastLevelsGained <= int(s.attempts[i].link.Peer.Depth)
	})
}
