package timeshift

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
)

const (
	// The live parent, or a screen in the same building, has a head start, because that costs nobody else anything.
	parentsHeadStart = 600 * time.Millisecond
	// A viewer asks atOnce holders at a time, and mostAsked in one search.
	atOnce    = 3
	mostAsked = 12
	// mostGuesses of those may be relays that have made no offer.
	mostGuesses = 2
	// A holder has answerLimit to answer, beyond what its kind of connection takes to open.
	answerLimit = 2000 * time.Millisecond
	// A search that has failed is made again after searchPause, and one for a better picture after betterPause.
	searchPause = 500 * time.Millisecond
	betterPause = 5 * time.Second
)

// search is one round of asking holders.
type search struct {
	asked   []*source // those that have not answered
	tried   []netip.AddrPort
	beganAt unit.Instant // zero between searches
	againAt unit.Instant
	better  bool // it is for the full picture, beside a parent that gives the small one
	guesses int
	kin     int // that it has asked
	busy    bool
	next    unit.Instant
}

func (s *seeker) endSearch(now unit.Instant) {
	for len(s.search.asked) > 0 {
		s.node.Conns.Close(now, s.search.asked[0].Conn)
	}
	s.search = search{}
}

// failing reports whether the viewer needs another parent.
func (s *seeker) failing(now unit.Instant) bool {
	p := s.parent
	if p == nil {
		return len(s.queue) < ahead
	}
	if len(s.queue) >= ahead {
		p.wholeAt = now // it owes nothing
	}
	return p.mustLeave || now.Sub(p.HeardAt) > silentAfter || now.Sub(p.wholeAt) > slowAfter && s.inHand(now) < hurryBelow+slowAfter
}

// couldDoBetter reports whether a viewer that is being fed should look for another parent: one in its own building, or one with the full picture.
// A building takes one copy, so a screen that is fed indoors leaves that to the one that is fed from outside.
func (s *seeker) couldDoBetter(now unit.Instant) bool {
	p := s.parent
	return p != nil && !p.Indoors() && (p.seconds > 1 && s.wantsFull(now) || len(s.tree.Kin()) > 0)
}

func (s *seeker) wantsFull(now unit.Instant) bool {
	return (s.at.Picture == chunk.Small || s.parent.crowded) && !s.wish.Small && !s.doubtsLine(now) && s.inHand(now) > hurryBelow+time.Second
}

// steer begins a search, goes on with it, or ends it.
func (s *seeker) steer(now unit.Instant) {
	f, failing := &s.search, s.failing(now)
	better := !failing && s.couldDoBetter(now)
	if f.beganAt != 0 && (f.better && failing || !f.better && !failing) {
		s.endSearch(now)
	}
	if f.beganAt == 0 {
		if !failing && !better || now < f.againAt && f.better == better {
			return
		}
		f.beganAt, f.better = now, better
	}
	for _, l := range slices.Clone(f.asked) {
		if now.Sub(l.dialled) > answerLimit+l.SetupTime() {
			s.node.Conns.Close(now, l.Conn)
		}
	}
	for s.mayAskMore(now) {
		peer, found := s.nextHolder(now)
		if !found {
			break
		}
		f.tried = append(f.tried, peer.Addr)
		if c := s.node.Conns.Dial(now, wire.Offer{Contact: peer}); c != nil {
			l := &source{Conn: c, from: s.at, onlyFull: f.better && !c.Indoors(), dialled: now, head: 1, early: map[chunk.Pos][]byte{}}
			c.Role, f.asked = l, append(f.asked, l)
		}
	}
	if len(f.asked) == 0 {
		s.failSearch(now)
	}
}

func (s *seeker) mayAskMore(now unit.Instant) bool {
	f := &s.search
	switch {
	case len(f.asked) == 0:
		return len(f.tried) < mostAsked && (!f.better || len(f.tried) < atOnce)
	case f.better, len(f.tried) == 1 && now.Sub(f.beganAt) < parentsHeadStart && s.hasHeadStart(f.tried[0]):
		return false
	}
	return len(f.asked) < atOnce && len(f.tried) < mostAsked
}

func (s *seeker) hasHeadStart(addr netip.AddrPort) bool {
	if wire.IsIndoors(addr) {
		return true
	}
	for _, c := range s.tree.Parents() {
		if c.Peer.Addr == addr {
			return true
		}
	}
	return false
}

// failSearch tells a player that waits that nobody has given its second.
func (s *seeker) failSearch(now unit.Instant) {
	f := s.search
	s.search = search{better: f.better, againAt: now.Add(searchPause)}
	if f.better {
		s.search.againAt = now.Add(betterPause)
		return
	}
	if p := s.parent; p != nil && now.Sub(p.wholeAt) > 2*slowAfter { // nobody does better, and it may be worth asking afresh
		s.node.Conns.Close(now, p.Conn)
		f.busy = true
	}
	if s.failures++; f.busy || s.parent != nil {
		s.failures = 0
	}
	if !s.open || s.parent != nil {
		return
	}
	// The first search has woken the holders nearby, whose offers the second can follow.
	answer := Answer{Busy: s.failures < 2 || s.inHand(now) > time.Second}
	if !answer.Busy {
		answer.Next = f.next
	}
	s.open = false
	s.cfg.Answer(answer)
}

// nextHolder returns whom to ask next: a screen in the same building, a live parent, a peer whose offer fits, a server, or a relay nearby.
func (s *seeker) nextHolder(now unit.Instant) (wire.Contact, bool) {
	f, conns := &s.search, &s.node.Conns
	usable := func(peer *wire.Contact) bool {
		origin := !peer.ID.IsZero() && peer.ID == conns.OriginID || slices.Contains(conns.Origins, peer.Addr)
		known := slices.Contains(f.tried, peer.Addr) || slices.Contains(s.forged, peer.Addr) || s.parent != nil && s.parent.Peer.Addr == peer.Addr
		return !origin && !known && peer.ID != s.node.ID
	}
	if peer, found := s.nextOfKin(usable); found || f.better && !s.wantsFull(now) {
		return peer, found
	}
	for _, c := range s.tree.Parents() {
		if usable(&c.Peer.Contact) && now.Sub(c.HeardAt) < silentAfter {
			return c.Peer.Contact, true
		}
	}
	self, strangers := s.tree.Self(now), s.tree.Strangers()
	strangers = slices.DeleteFunc(strangers, func(peer wire.Contact) bool { return !usable(&peer) || !conns.CanReach(&peer) })
	// A server answers soonest, so one is always among those that a viewer in a hurry is asking.
	asksServer := slices.ContainsFunc(f.asked, func(l *source) bool { return l.Peer.Reach == wire.Open })
	if len(f.asked) < atOnce-1 || asksServer || len(strangers) == 0 || s.inHand(now) > hurryBelow {
		for _, l := range s.market.best(now, &self, s.at, !s.wish.Small) {
			if usable(&l.Contact) && conns.CanReach(&l.Contact) && (!f.better || s.market.gives(&l.PastOffer, chunk.Full, s.at)) {
				s.market.use(l, s.at, !s.wish.Small)
				return l.Contact, true
			}
		}
	}
	if f.better || len(strangers) == 0 || asksServer { // each handshake takes from a server what it could send
		return wire.Contact{}, false
	}
	if isServer := strangers[0].ID.IsZero(); !isServer {
		if f.guesses++; f.guesses > mostGuesses {
			return wire.Contact{}, false
		}
	}
	return strangers[0], true
}
