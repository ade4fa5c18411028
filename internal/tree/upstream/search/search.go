// Package search dials candidates and asks them, until one grants what its owner wants.
package search

import (
	"net/netip"
	"slices"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tree/local"
	"umbra/internal/tree/upstream/line"
	"umbra/internal/tree/upstream/parent"
	"umbra/internal/tuning"
)

// Bounds on a search's lists. An owner that is in a hurry may have twice MaxAttempts.
const (
	MaxCandidates = 12
	MaxAttempts   = 6
	maxTried      = 32
)

// Owner decides what a Search is for, and how keen it is.
type Owner interface {
	Intent() wire.Intent
	// Wants reports whether a peer is worth dialling.
	Wants(id identity.ID, atOrigin bool) bool
	// Dials returns how many attempts should be making headway at once, and how many may be open.
	Dials() (atOnce, most int)
	// Waits reports whether the peer of the i-th attempt must not be asked yet.
	Waits(now unit.Instant, i int) bool
	// Ask sends the request.
	Ask(now unit.Instant, l *parent.Link)
	// GaveUp says that an attempt has had its time. Its link is about to be closed.
	GaveUp(now unit.Instant, a *Attempt)
}

// Door is the viewer's way to the origin and to servers.
type Door interface {
	OriginAddr() netip.AddrPort
	// SparesOrigin reports whether the viewer leaves the origin alone.
	SparesOrigin() bool
	// AbandonDial says that nothing waits any longer for a dial to this peer.
	AbandonDial(peer *wire.Contact)
}

// Search works through candidates. It dials a few at once, and asks one at a time unless that one is slow to answer.
type Search struct {
	Queue    []wire.Offer // yet to be dialled, the best first
	Attempts []Attempt

	node  *local.Node
	line  *line.Line
	door  Door
	owner Owner
	tried []identity.ID
}

// Attempt is a candidate that has been dialled.
type Attempt struct {
	Link     *parent.Link
	Requests int
	Granted  unit.Instant // when a trial of the stream began
	began    unit.Instant
}

// New returns a search that has no candidates.
func New(node *local.Node, line *line.Line, door Door, owner Owner) Search {
	return Search{node: node, line: line, door: door, owner: owner}
}

// Reset forgets the candidates, and who has been tried. Attempts that are under way go on.
func (s *Search) Reset() { s.Queue, s.tried = s.Queue[:0], s.tried[:0] }

// Empty reports whether the search has neither candidates nor attempts.
func (s *Search) Empty() bool { return len(s.Attempts)+len(s.Queue) == 0 }

// Exhausted reports whether all that is left are dials that have had no answer.
func (s *Search) Exhausted(now unit.Instant) bool {
	return len(s.Queue) == 0 && !slices.ContainsFunc(s.Attempts, func(a Attempt) bool { return !a.Unanswered(now) })
}

// ForgetTried lets the search try everyone again.
func (s *Search) ForgetTried() { s.tried = s.tried[:0] }

// ForgetDialled does so for all but the candidates that are still in the queue, which keep their places in it.
func (s *Search) ForgetDialled() {
	s.ForgetTried()
	for _, o := range s.Queue {
		s.markTried(o.ID)
	}
}

// Unanswered reports whether the attempt is a dial that has had to be repeated.
func (a *Attempt) Unanswered(now unit.Instant) bool {
	return a.Link.Dialling() && now.Sub(a.began) >= tuning.RedialAfter+a.Link.SetupTime()
}

// expired reports whether the answer to a dial took so long, as in a stall of the line, that the other end may have closed the connection again.
func (a *Attempt) expired() bool {
	l := a.Link
	return l.Unused() && l.SetupTime() == 0 && !l.Indoors() && l.RTT >= tuning.UnprovenTimeout
}

// due returns when the attempt is next to be repeated or given up.
func (s *Search) due(a *Attempt) unit.Instant {
	switch l := a.Link; {
	case l.Dialling():
		return l.SentAt.Add(tuning.RedialAfter)
	case a.Granted != 0:
		return a.Granted.Add(tuning.TrialTime + 2*l.RTT + s.line.Patience())
	case a.Requests > 0:
		return l.AskedAt.Add(l.RTT + l.RTT/4 + tuning.RequestSlack + s.line.Patience())
	}
	return unit.Never
}

// Forget takes a link out of the search, and leaves it as it is.
func (s *Search) Forget(l *parent.Link) {
	if l.Dialling() && s.AttemptOn(l) != nil {
		s.door.AbandonDial(&l.Peer.Contact)
	}
	s.Attempts = slices.DeleteFunc(s.Attempts, func(a Attempt) bool { return a.Link == l })
}

// AttemptOn returns the attempt on l, or nil.
func (s *Search) AttemptOn(l *parent.Link) *Attempt {
	if i := slices.IndexFunc(s.Attempts, func(a Attempt) bool { return a.Link == l }); i >= 0 {
		return &s.Attempts[i]
	}
	return nil
}

// Awaits reports whether the search has asked the peer on l.
func (s *Search) Awaits(l *parent.Link) bool {
	a := s.AttemptOn(l)
	return a != nil && a.Requests > 0
}

// HasAsked reports whether the search has asked any of its present candidates.
func (s *Search) HasAsked() bool {
	return slices.ContainsFunc(s.Attempts, func(a Attempt) bool { return a.Requests > 0 })
}

// hedgeAt returns when a trial that has brought nothing stops holding up the next candidate, or Never.
func (s *Search) hedgeAt(a *Attempt) unit.Instant {
	if a.Granted == 0 || a.Link.Feed.Fed || s.owner.Intent() < wire.Displaced {
		return unit.Never
	}
	return a.Granted.Add(tuning.HedgeAfter)
}

// Reuse puts an open connection, if l is one, at the front of the search.
func (s *Search) Reuse(now unit.Instant, l *parent.Link) {
	if l != nil && s.AttemptOn(l) == nil {
		l.AskedAt = 0
		s.Attempts = slices.Insert(s.Attempts, 0, Attempt{Link: l, began: now})
		s.markTried(l.Peer.ID)
	}
}

func (s *Search) markTried(id identity.ID) { s.tried = bounded.Push(s.tried, id, maxTried) }

// Consider queues those of the offers that the search can use and has not tried. They
// go before those that it had, because news of a free slot is stale within a second.
func (s *Search) Consider(offers ...wire.Offer) {
	fresh := 0
	for _, o := range offers {
		atOrigin := !o.Addr.IsValid() || o.ID == s.node.Conns.OriginID && !o.ID.IsZero()
		if atOrigin {
			o.Contact = s.node.Conns.OriginAt(o.Contact, s.door.OriginAddr())
		}
		known := !o.ID.IsZero() && slices.Contains(s.tried, o.ID) || slices.ContainsFunc(s.Attempts, func(a Attempt) bool { return a.Link.Peer.ID == o.ID })
		unwanted := o.ID == s.node.ID || !s.owner.Wants(o.ID, atOrigin)
		unwanted = unwanted || (atOrigin || slices.Contains(s.node.Conns.Origins, o.Via)) && s.owner.Intent() != wire.Climb && s.door.SparesOrigin()
		if !known && !unwanted && fresh < MaxCandidates && s.mayReach(&o, len(s.Queue)) {
			s.Queue = slices.DeleteFunc(s.Queue, func(old wire.Offer) bool { return old.ID == o.ID && !o.ID.IsZero() })
			s.Queue = slices.Insert(s.Queue[:min(len(s.Queue), MaxCandidates-1)], fresh, o)
			fresh++
			s.markTried(o.ID)
		}
	}
	if s.owner.Intent() >= wire.Displaced {
		slices.SortStableFunc(s.Queue, func(a, b wire.Offer) int { return s.ease(&b) - s.ease(&a) })
	}
}

// ease puts phones with several slots before all other candidates, since a relay's last slot is mostly gone by the time that a browser has
// dialled it. Those that the viewer's own servers introduce come first, because it is connected there already.
// A phone's slot that comes with a permit has been counted as this viewer's, and beats any that many have heard of.
func (s *Search) ease(o *wire.Offer) (ease int) {
	counted := o.Permit != wire.Permit{}
	if !o.Features.Has(wire.FeedsLeaves) || o.Free <= 1 && !counted {
		return 0
	}
	for _, good := range [...]bool{counted, counted, o.Free > 1, slices.Contains(s.node.OwnServers(), o.Via)} {
		if good {
			ease++
		}
	}
	return ease
}

// mayReach reports whether a dial is worth trying. With few others to try, a viewer in need also tries a relay that may be open without knowing it.
func (s *Search) mayReach(o *wire.Offer, others int) bool {
	hoped := o.Contact
	if s.owner.Intent() == wire.Need && o.Room > 0 && hoped.Reach == wire.Cone && !hoped.Features.Has(wire.Browser) && others < 2 {
		hoped.Reach = wire.Open
	}
	return s.node.Conns.CanReach(&hoped)
}

// RetryDue repeats or gives up the attempts whose time is over.
func (s *Search) RetryDue(now unit.Instant) {
	for i := len(s.Attempts) - 1; i >= 0; i-- {
		switch a, l := &s.Attempts[i], s.Attempts[i].Link; {
		case l.Dialling() && !l.Indoors() && !s.mayReach(&l.Peer, 0): // the node has learnt more about its own NAT
			s.node.Conns.Close(now, l.Conn)
		case a.expired():
			s.node.Conns.Close(now, l.Conn)
			s.Queue = append(s.Queue[:min(len(s.Queue), MaxCandidates-1)], l.Peer)
		case now < s.due(a):
		case l.Dialling() && now.Sub(a.began) < tuning.DialTimeout+3*s.line.AnswerTrip+2*l.SetupTime():
			s.node.Conns.Redial(now, l.Conn)
		case !l.Dialling() && a.Granted == 0 && a.Requests < tuning.MaxRequests:
			a.Requests++
			s.owner.Ask(now, l)
		default:
			s.owner.GaveUp(now, a)
			s.node.Conns.Close(now, l.Conn)
		}
	}
}

// Proceed dials and asks further candidates, and returns when an attempt is next due.
func (s *Search) Proceed(now unit.Instant) unit.Instant {
	s.dialMore(now)
	s.askNext(now)
	s.keepWaiting(now)
	return s.NextDue(now)
}

// keepWaiting keeps the connections open that wait for their turn to be asked. The other end forgets one on which nothing comes.
func (s *Search) keepWaiting(now unit.Instant) {
	for _, a := range s.Attempts {
		if l := a.Link; l.Unused() && !l.Indoors() && now.Sub(l.SentAt) >= tuning.UnprovenTimeout/2 {
			s.node.Conns.Send(now, l.Conn, &wire.Pulse{})
		}
	}
}

func (s *Search) NextDue(now unit.Instant) unit.Instant {
	next := unit.Never
	for i := range s.Attempts {
		a := &s.Attempts[i]
		if next = min(next, s.due(a)); s.hedgeAt(a) > now {
			next = min(next, s.hedgeAt(a))
		}
	}
	return next
}

// Breadth is how many candidates the search asks at once. Most refuse to let an orphan take a child's place.
func (s *Search) Breadth() int {
	if s.owner.Intent() == wire.Need {
		return 2
	}
	return 1
}

func (s *Search) dialMore(now unit.Instant) {
	room, most := s.owner.Dials()
	for _, a := range s.Attempts {
		if !s.stalled(now, &a) {
			room--
		}
	}
	for ; room > 0 && len(s.Queue) > 0 && len(s.Attempts) < most; room-- {
		s.dial(now, 0)
	}
	if s.owner.Intent() == wire.Need {
		s.dialPastBrowsers(now)
	}
}

// dialPastBrowsers keeps one attempt on a program going. A dial to a browser takes seconds, which a viewer in need cannot wait out.
func (s *Search) dialPastBrowsers(now unit.Instant) {
	quick := func(o wire.Offer) bool { return !o.Features.Has(wire.Browser) }
	busy := slices.ContainsFunc(s.Attempts, func(a Attempt) bool { return quick(a.Link.Peer) && !s.stalled(now, &a) })
	if i := slices.IndexFunc(s.Queue, quick); i >= 0 && !busy && len(s.Attempts) < 2*MaxAttempts {
		s.dial(now, i)
	}
}

// stalled reports whether an attempt has taken so long that it holds up no other.
func (s *Search) stalled(now unit.Instant, a *Attempt) bool {
	return a.Unanswered(now) || a.Requests > 1 && a.Granted == 0 || now >= s.hedgeAt(a)
}

// askNext asks the best candidates that are connected, unless answers or a first slice are about to come.
func (s *Search) askNext(now unit.Instant) {
	room := s.Breadth()
	if s.node.Narrow { // two that both granted would flood the line
		room = 1
	}
	for i := range s.Attempts {
		if a := &s.Attempts[i]; a.Granted != 0 && now < s.hedgeAt(a) {
			return
		} else if a.Requests == 1 && a.Granted == 0 {
			room--
		}
	}
	for i := 0; i < len(s.Attempts) && room > 0; i++ {
		if a := &s.Attempts[i]; a.Requests == 0 && a.Link.Peer.Features.Has(wire.FeedsLeaves) && !s.node.Conns.CanReach(&a.Link.Peer.Contact) {
			s.node.Conns.Close(now, a.Link.Conn) // the node has become a branch since it dialled
			return
		}
		if a := &s.Attempts[i]; !a.Link.Dialling() && a.Requests == 0 && !s.owner.Waits(now, i) {
			a.Requests, room = 1, room-1
			s.owner.Ask(now, a.Link)
		}
	}
}

// dial begins an attempt on the i-th candidate.
func (s *Search) dial(now unit.Instant, i int) {
	l := parent.Dial(now, &s.node.Conns, s.Queue[i])
	if s.Queue = slices.Delete(s.Queue, i, i+1); l != nil {
		s.Attempts = append(s.Attempts, Attempt{Link: l, began: now})
	}
}

// DialFirst begins an attempt ahead of all others, on a peer that nobody has offered. It returns false if the node has too many connections.
func (s *Search) DialFirst(now unit.Instant, peer wire.Offer) bool {
	l := parent.Dial(now, &s.node.Conns, peer)
	if l != nil {
		s.Attempts = slices.Insert(s.Attempts, 0, Attempt{Link: l, began: now})
	}
	return l != nil
}

// OpenAt describes an open program that is known only by its address.
func OpenAt(addr netip.AddrPort) wire.Offer {
	return wire.Offer{Contact: wire.Contact{Features: wire.Introduces | wire.AcceptsTCP, Way: wire.Way{Addr: addr, Reach: wire.Open}}}
}
