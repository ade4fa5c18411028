package carrier

import (
	"bytes"
	"net/netip"
	"strconv"

	"umbra/internal/net/card"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
)

// indoors is the state of a link across the LAN, whose address is a wire.IndoorAddr.
type indoors struct {
	card.Meeting
	answering bool
	ipv6      netip.Addr // the connection's own public address, if it has one
}

// Offer implements conn.LAN.
func (c *Carrier) Offer(peer identity.ID) wire.Card {
	c.finish()
	l := c.at(wire.IndoorAddr(peer))
	if l == nil || l.stale(c.clock()) {
		l = c.startIndoors(peer, "")
	}
	if l == nil || l.indoors.answering {
		return nil
	}
	l.indoors.Renew(c.clock())
	return l.indoors.Own
}

// Answer implements conn.LAN. If the offers of two browsers cross, the lower card wins.
func (c *Carrier) Answer(peer identity.ID, offer wire.Card) wire.Card {
	c.finish()
	theirs, ok := c.read(offer)
	l := c.at(wire.IndoorAddr(peer))
	crossed := l != nil && l.indoors.Theirs == nil
	switch {
	case !ok:
		return nil
	case crossed && theirs.Program, l != nil && !crossed && *l.indoors.Theirs == theirs:
	case crossed && l.indoors.Own != nil && bytes.Compare(l.indoors.Own, offer) < 0, l != nil && l.indoors.Held(c.clock()):
		return nil
	case theirs.Program:
		l = c.startIndoors(peer, "")
	default:
		l = c.startIndoors(peer, theirs.Description)
	}
	if l == nil {
		return nil
	}
	c.meetIndoors(l, theirs)
	return l.indoors.Own
}

// Meet implements conn.LAN.
func (c *Carrier) Meet(peer identity.ID, answer wire.Card) {
	theirs, ok := c.read(answer)
	if l := c.at(wire.IndoorAddr(peer)); l != nil && ok {
		c.meetIndoors(l, theirs)
	}
}

// Reaches implements conn.LAN.
func (c *Carrier) Reaches(peer identity.ID) bool {
	l := c.at(wire.IndoorAddr(peer))
	return l != nil && l.open() && !l.stale(c.clock())
}

// read decodes a card, if this browser can meet its owner. Another browser would send RTP.
func (c *Carrier) read(encoded wire.Card) (card.Card, bool) {
	theirs, ok := card.Decode(encoded)
	return theirs, ok && (theirs.Program || c.receivesRTP && theirs.Description != "")
}

// startIndoors begins a link in place of any other to that peer, as an answer if a browser has made an offer. It returns nil if there is no room.
func (c *Carrier) startIndoors(peer identity.ID, offer string) *link {
	now, addr := c.clock(), wire.IndoorAddr(peer)
	links := c.count(func(l *link) bool { return l.indoors != nil })
	admitted := links < maxIndoors && c.neighbours.Admits(now, c.count(func(l *link) bool { return l.indoors != nil && !l.open() }))
	if !admitted {
		return nil
	}
	if old := c.at(addr); old != nil {
		c.close(old)
	}
	if c.inIPv6.IsValid() {
		c.fresh(c.inIPv6, c.dialOpen) // a program tells a browser's address only to a host that is connected
	}
	return c.fresh(addr, func(l *link) {
		l.id, l.indoors = c.browser.Prepare(c.inIPv6, offer), &indoors{answering: offer != ""}
	})
}

func (c *Carrier) meetIndoors(l *link, theirs card.Card) {
	first := l.indoors.Take(c.clock(), theirs)
	if first {
		l.toBrowser = !theirs.Program
		c.approach(l)
	}
}

// OnCard gives what a neighbour needs to reach a connection that was made with Browser.Prepare.
func (c *Carrier) OnCard(id ID, own card.Card) {
	if l := c.named(id); l != nil && l.indoors != nil && l.indoors.Own == nil {
		l.indoors.Own, l.indoors.ipv6 = own.Encode(), own.IPv6.Addr()
		c.approach(l)
	}
}

// approach has the browser try the addresses that the other end's card allows, once both cards are there.
func (c *Carrier) approach(l *link) {
	theirs := l.indoors.Theirs
	if theirs == nil || l.indoors.Own == nil {
		return
	}
	to := Neighbour{Description: theirs.Description}
	if theirs.Program {
		to = Neighbour{Token: theirs.Token.ICE()}
	}
	if host, ok := theirs.Host(); ok {
		to.Addrs = append(to.Addrs, host+":"+strconv.Itoa(int(theirs.Port)))
	}
	if addr, ok := theirs.Beside(l.indoors.ipv6); ok {
		to.Addrs = append(to.Addrs, addr.String())
	}
	c.browser.Approach(l.id, to)
}
