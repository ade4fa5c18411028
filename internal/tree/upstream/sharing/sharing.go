// Package sharing keeps the viewers on one line from taking more children together than the line carries. Each of them measures the
// whole line, so only one relays: the one whose claim the origin holds. The origin's own line is the origin's.
package sharing

import (
	"net/netip"
	"slices"

	"umbra/internal/base/unit"
	"umbra/internal/net/conn"
	"umbra/internal/net/wire"
	"umbra/internal/tree/building"
	"umbra/internal/tree/local"
	"umbra/internal/tuning"
)

// Origin is where claims go.
type Origin interface{ OriginAddr() netip.AddrPort }

// Claim is a viewer's claim to relay over its line.
type Claim struct {
	node   *local.Node
	guide  *building.Guide
	origin Origin

	yields  bool // another viewer has the line
	nonce   uint64
	claims  int
	claimAt unit.Instant
	allowed int
}

// New returns a claim that has yet to be made.
func New(node *local.Node, guide *building.Guide, origin Origin) Claim {
	return Claim{node: node, guide: guide, origin: origin}
}

// measured reports whether the node's slots come from measuring the whole line. If the user has set its share, they do not.
func (s *Claim) measured() bool {
	n := s.node
	return n.Uplink.Limit == 0 && !n.Uplink.Declared() && n.MayRelay()
}

// lineAddress returns the address by which the node's line is known, and the origin's in that family. That is IPv4
// if the node has it, so that the viewers on one line all name the same, whichever family each asks for a place in.
func (s *Claim) lineAddress() (own netip.Addr, origin netip.AddrPort) {
	conns := &s.node.Conns
	self, origin := conns.NAT.Self(), s.origin.OriginAddr()
	if own = self.Addr.Addr(); self.Other != nil && self.Other.Addr.Addr().Is4() {
		own = self.Other.Addr.Addr()
	}
	if other, ok := conns.OtherOrigin(origin, s.claims); ok && origin.Addr().Is6() != own.Is6() {
		origin = other
	}
	return own, origin
}

// Round renews the claim when that is due, and bounds the node's children by it.
func (s *Claim) Round(now unit.Instant) {
	n := s.node
	if n.Small() { // its counterpart claims the line for both
		return
	}
	// A building's head has the line, unless a member still has children outside from the time when it was the head.
	_, counterparts := n.Account.Beside()
	member, children := s.guide.Member, n.Account.Leases()+counterparts
	if member && children == 0 {
		n.MostChildren, s.allowed = &s.allowed, 0
		return
	}
	own, origin := s.lineAddress()
	couldRelay := n.Uplink.Capacity() == 0 || n.SlotsIn(n.Uplink.Capacity(), n.Tuning.SafeCost) > 0 || n.Counterpart != nil && n.Counterpart.SlotsIn(n.Uplink.Capacity(), n.Tuning.SafeCost) > 0
	// In a large crowd claims are so far apart that each would cost a browser a new handshake, and the origin has few to spare.
	affordable := !n.Conns.NAT.Traits().Browser || n.Bulletins.Newest.Run != 0 && local.ClaimEvery(n.Position.Audience) < tuning.ConnTimeout
	s.yields = s.yields && affordable
	if now >= s.claimAt && (member || !s.guide.Pause) && affordable && s.measured() && couldRelay && own.IsValid() && !own.IsLoopback() && len(n.Conns.Origins) > 0 {
		s.nonce, s.claimAt = n.Rand.Uint64(), now.Add(local.ClaimEvery(n.Position.Audience))
		if s.claims++; s.claims == 1 && n.Position.Audience < tuning.ReserveCrowd { // in case the first is lost
			s.claimAt = now.Add(tuning.FirstRetry)
		}
		n.Conns.SendPlain(now, origin, &wire.LineClaim{Nonce: s.nonce, Line: n.Line, Tag: n.ID.Tag(), Holds: !s.yields})
	}
	besideOrigin := !n.BelongsAtTop() && wire.ScopeOf(own) == wire.Public && slices.ContainsFunc(n.Conns.Origins, func(o netip.AddrPort) bool { return wire.HostOf(own).Contains(o.Addr()) })
	n.MostChildren, s.allowed = &s.allowed, 0
	switch {
	case member && !affordable:
		s.allowed = children
	case !s.measured() || !besideOrigin && !s.yields:
		n.MostChildren = nil
	case !besideOrigin && n.Uplink.Ample: // measuring never found the line's top, so there is enough for several
		s.allowed = tuning.ProbedSlots
	}
}

// OnVerdict takes the origin's word that the claim has changed hands.
func (s *Claim) OnVerdict(now unit.Instant, m *wire.LineVerdict) {
	if s.nonce != 0 && m.Nonce == s.nonce {
		s.yields, s.nonce = !s.yields, 0
		s.node.Rounds.Now(now)
	}
}

// OnLAN reports whether a peer has this node's own address and is very near. If the origin has that address too, there is no line to measure.
func (s *Claim) OnLAN(c *conn.Conn) bool {
	own := wire.HostOf(s.node.Conns.NAT.Self().Addr.Addr())
	return c != nil && c.RTT < tuning.LANRoundTrip && own.Contains(c.Peer.Addr.Addr()) && !own.Contains(s.origin.OriginAddr().Addr())
}
