package conn

import (
	"cmp"
	"math"
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// A peer behind a NAT is reached through an open peer to which it has a connection. The dialler
// sends that peer an Introduce, which it passes on as a Knock. The hidden peer then sends the
// dialler a Punch, which opens its NAT. The same Knock and Punch test whether strangers get through.

// strangerAnswerBytes is the size of the largest answer to a stranger.
const strangerAnswerBytes = 133

// OriginAt returns the origin's contact, given the address in use. Its own offers have none, because the link names them.
func (t *Table) OriginAt(origin wire.Contact, addr netip.AddrPort) wire.Contact {
	origin.Way, origin.Other = wire.Way{Addr: addr}, nil
	if other, ok := t.OtherOrigin(addr, 0); ok {
		origin.Other = &wire.Way{Addr: other}
	}
	return origin
}

// OtherOrigin returns one of the origin's addresses that is not in the family of addr, if it has any. Each turn gives the next.
func (t *Table) OtherOrigin(addr netip.AddrPort, turn int) (netip.AddrPort, bool) {
	var others []netip.AddrPort
	for _, o := range t.Origins {
		if o.Addr().Is6() != addr.Addr().Is6() {
			others = append(others, o)
		}
	}
	if len(others) == 0 {
		return netip.AddrPort{}, false
	}
	return others[turn%len(others)], true
}

// Contact returns how to reach this node. For each way that is not open, the first of the given
// connections whose peer is open in that family introduces others. Any of them may be nil.
func (t *Table) Contact(introducers ...*Conn) wire.Contact {
	self := t.Self()
	for _, way := range [...]*wire.Way{&self.Way, self.Other} {
		for _, c := range introducers {
			if way == nil || way.Via.IsValid() || way.Reach == wire.Open && !t.NAT.OnlyByTCP(way.Addr.Addr()) || c == nil || !c.Peer.Features.Has(wire.Introduces) {
				continue
			}
			if via := nat.WayIn(&c.Peer.Contact, way.Addr.Addr()); via != nil && via.Reach == wire.Open {
				way.Via = via.Addr
			}
		}
	}
	return self
}

// TestReach asks one of two neighbours to have a stranger send a datagram, if a test is due. The second may be nil.
func (t *Table) TestReach(now unit.Instant, first, second *Conn) {
	check := t.NAT.DueTest(now, t.Rand)
	if check == nil {
		return
	}
	if second != nil && t.Rand.IntN(2) == 0 {
		first = second
	}
	t.Send(now, first, check)
}

// Described takes what the peer that has dialled c says of itself.
func (t *Table) Described(c *Conn, said wire.Contact) {
	if nat.Describe(&c.Peer.Contact, said); c.uninvited {
		t.NAT.DialledBy(&c.Peer.Contact)
	}
}

// uninvited reports whether a datagram from a host has come though this process had not sent there. own is its connection, or nil.
func (t *Table) uninvited(now unit.Instant, host netip.Addr, own *Conn) bool {
	return t.NAT.Uninvited(now, host) && !t.eitherHas(host, func(c *Conn) bool { return c != own && !c.uninvited })
}

// AskedAtLink takes a question that has come to the address by which the link names this node.
// A stranger's shows that the node is open. No other test may, because everybody asks such a node first.
func (t *Table) AskedAtLink(now unit.Instant, from netip.AddrPort, asker wire.Reach) {
	if t.uninvited(now, from.Addr(), nil) {
		t.NAT.ReachedBy(from.Addr(), asker == wire.OverTCP)
	}
}

// testerCost orders the neighbours that could send a test. It costs a browser a connection. One without UDP tests
// only the TCP port, so it is asked only if all are like it.
func testerCost(peer *wire.Contact) (cost int) {
	if peer.Features.Has(wire.Browser) {
		cost++
	}
	if peer.Reach == wire.OverTCP {
		cost += 2
	}
	return cost
}

// onCheck asks a random neighbour, of those that cost least, to send to the peer that is testing its reach.
func (t *Table) onCheck(now unit.Instant, from *Conn, m *wire.Check) {
	target := cmp.Or(m.Addr, from.Peer.Addr)
	var stranger *Conn
	least, seen := math.MaxInt, 0
	for c := range t.Some {
		cost := testerCost(&c.Peer.Contact)
		if c.state != open || c.Indoors() || c.Peer.ID == from.Peer.ID || c.Peer.ID == t.OriginID || !nat.CanPunch(&c.Peer.Contact, target.Addr()) || cost > least {
			continue
		}
		if cost < least {
			least, seen = cost, 0
		}
		if seen++; t.Rand.IntN(seen) == 0 {
			stranger = c
		}
	}
	if self := t.NAT.Self(); stranger == nil && !from.Peer.SameFamily(target.Addr()) && nat.CanPunch(&self, target.Addr()) {
		t.onKnock(now, from, &wire.Knock{Addr: target, Nonce: m.Nonce}) // in that family, this node is a stranger itself
	}
	nonce := m.Nonce
	if stranger != nil && stranger.Peer.Reach == wire.OverTCP {
		nonce = nat.OverTCP(nonce)
	}
	t.knock(now, stranger, &wire.Knock{Addr: target, Nonce: nonce, Test: true})
}

// Introduces reports whether m is an Introduce or a Signal that this table would pass on.
func (t *Table) Introduces(from netip.AddrPort, m wire.Message) bool { return t.client(from, m) != nil }

// client returns the connection of the hidden peer that an Introduce is for, or that a Signal comes from, or nil.
func (t *Table) client(from netip.AddrPort, m wire.Message) *Conn {
	dialledHere := func(c *Conn) bool { return c.state == open && !c.outgoing && !c.Indoors() }
	switch m := m.(type) {
	case *wire.Introduce:
		return t.lastHeard(m.Target, dialledHere)
	case *wire.Signal:
		return t.findAt(from.Addr(), func(c *Conn) bool { return m.To.IsValid() && c.Peer.Addr == from && dialledHere(c) })
	}
	return nil
}

// lastHeard is FindFrom for the connection that was heard last. One from before the peer restarted stays open for seconds, and leads nowhere.
func (t *Table) lastHeard(peer identity.ID, match func(*Conn) bool) (newest *Conn) {
	t.FindFrom(peer, func(c *Conn) bool {
		if match(c) && (newest == nil || c.HeardAt > newest.HeardAt) {
			newest = c
		}
		return false
	})
	return newest
}

func (t *Table) onIntroduce(now unit.Instant, from netip.AddrPort, m *wire.Introduce) {
	t.knock(now, t.client(from, m), &wire.Knock{Addr: from, Nonce: m.Nonce, Session: m.Session})
}

// knock sends m to the peer on c, if there is one.
func (t *Table) knock(now unit.Instant, c *Conn, m *wire.Knock) {
	if c != nil && t.mayPass(now, &t.knocks, m.Session) {
		t.Send(now, c, m)
	}
}

// onKnock sends the Punch that a neighbour asks for.
func (t *Table) onKnock(now unit.Instant, from *Conn, m *wire.Knock) {
	switch {
	case t.SparesStrangers || !t.MayContact(m.Addr) || !t.mayAnswer(now, &t.knocks, strangerAnswerBytes):
	case m.Test && t.NAT.TestsFirst(now, m.Addr.Addr()):
		t.TestReach(now, from, nil)
	case t.connector != nil:
		t.connector.Knocked(from.Peer.Addr, m)
	default:
		t.SendPlain(now, m.Addr, &wire.Punch{Nonce: m.Nonce})
	}
}

func (t *Table) onPunch(now unit.Instant, from netip.AddrPort, m *wire.Punch) {
	c := t.Named(wire.ConnID(m.Nonce))
	switch {
	case c == nil:
		connected := t.eitherHas(from.Addr(), func(*Conn) bool { return true })
		t.NAT.TestArrived(now, from.Addr(), m.Nonce, connected)
	case c.state == dialling && c.Peer.Addr.Addr() == from.Addr() && !c.punched:
		// The peer's NAT is open to this node now, at the port that the Punch came from.
		c.Peer.Addr, c.punched, c.dialledAt = from, true, max(c.dialledAt, now.Add(-tuning.RedialAfter/2))
		t.Redial(now, c)
	}
}

// mayAnswer limits what strangers can make the node send.
func (t *Table) mayAnswer(now unit.Instant, budget *unit.Bucket, bytes int) bool {
	rate := max(t.Uplink.Capacity().Times(tuning.StrangerShare), tuning.StrangerFloor)
	return budget.Take(now, rate, bytes, tuning.StrangerBurst)
}
