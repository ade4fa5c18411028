package carrier

import (
	"net/netip"
	"time"

	"umbra/internal/net/wire"
)

// maxOpening is how many links may be opening when a stranger asks for another. A flood of
// introductions then costs a few connections a second.
const maxOpening = 8

// meeting is a link's exchange through an introducer.
type meeting struct {
	introducer netip.AddrPort
	// message makes what the introducer is sent, once the connection's session is known. It is nil if nothing is owed.
	message func(wire.Session) wire.Message
	session wire.Session
	offered bool // this end has made an offer that has no answer yet
}

// Connect implements conn.Connector.
func (c *Carrier) Connect(peer *wire.Contact, nonce uint32) {
	c.finish()
	if wire.IsIndoors(peer.Addr) {
		return
	}
	if !peer.Features.Has(wire.Browser) {
		if peer.Reach != wire.Open && peer.Via.IsValid() {
			c.Mention(peer.Via)
			c.fresh(peer.Addr, func(l *link) {
				l.id = c.browser.Dial(Program{Addr: peer.Addr, Via: peer.Via, Target: peer.ID}, netip.AddrPort{})
			})
		}
		return
	}
	l := c.fresh(peer.Addr, func(l *link) {
		if l.toBrowser = true; !peer.Via.IsValid() {
			return // it cannot be reached, and the link keeps it from being dialled as a program
		}
		// The connection to the introducer is made while this one learns its port, which a program that is connected already tells sooner.
		stun := []netip.AddrPort{peer.Via}
		if known := c.find(func(l *link) bool { return l.servesSTUN() && l.addr.Addr().Is6() == peer.Via.Addr().Is6() }); known != nil && known.addr != peer.Via {
			stun = append(stun, known.addr)
		}
		c.fresh(peer.Via, c.dialOpen)
		l.id, l.offered = c.browser.Offer(stun), true
	})
	if target := peer.ID; l != nil && l.offered {
		l.introducer = peer.Via
		l.message = func(s wire.Session) wire.Message { return &wire.Introduce{Target: target, Nonce: nonce, Session: &s} }
		c.tell(l)
	}
}

// Signalled implements conn.Connector.
func (c *Carrier) Signalled(peer netip.AddrPort, s *wire.Session) {
	if l := c.at(peer); l != nil && l.offered {
		l.offered, l.message = false, nil
		c.browser.Meet(l.id, s.At(peer), s.Description)
	}
}

// Knocked implements conn.Connector.
func (c *Carrier) Knocked(introducer netip.AddrPort, m *wire.Knock) {
	c.finish()
	addr, opening := m.Addr, c.count(func(l *link) bool { return !l.open() && l.indoors == nil })
	if m.Session != nil {
		addr = m.Session.At(m.Addr)
	}
	if m.Session != nil && !c.CanRelay() || addr.Port() == 0 || opening >= maxOpening && c.at(addr) == nil {
		return
	}
	l := c.fresh(addr, func(l *link) {
		if l.toBrowser = m.Session != nil; l.toBrowser {
			l.id = c.browser.Answer(introducer, addr, m.Session.Description)
		} else {
			l.id = c.browser.Dial(Program{Addr: addr}, introducer)
		}
	})
	if l == nil || l.offered {
		return
	}
	if m.Session == nil { // it shows the program where to dial
		c.sendPlain(addr, &wire.Punch{Nonce: m.Nonce})
	}
	if to, nonce := m.Addr, m.Nonce; !l.open() {
		l.introducer = introducer
		l.message = func(s wire.Session) wire.Message { return &wire.Signal{To: to, Nonce: nonce, Session: s} }
		c.tell(l)
	}
}

// OnPrepared gives a connection's port, as seen from outside, and what another browser needs to know of it.
func (c *Carrier) OnPrepared(id ID, s wire.Session) {
	if l := c.named(id); l != nil {
		l.session = s
		c.tell(l)
		c.Flush()
	}
}

func (c *Carrier) tell(l *link) {
	if l.message != nil && l.session.Port != 0 {
		c.sendPlain(l.introducer, l.message(l.session))
	}
}

// Abandon implements conn.Connector.
func (c *Carrier) Abandon(program netip.AddrPort) {
	if l := c.at(program); l != nil && l.toOpen && !l.open() {
		c.close(l)
	}
}

// ConnectedFor implements conn.Connector.
func (c *Carrier) ConnectedFor(peer netip.AddrPort) time.Duration {
	if l := c.at(peer); l != nil && l.open() {
		return c.clock().Sub(l.opened)
	}
	return 0
}
