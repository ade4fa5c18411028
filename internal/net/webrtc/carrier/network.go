package carrier

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/net/mtu"
)

const (
	// While nothing has come over UDP for udpMemory, a program that has not answered after tcpAfter is dialled over TCP too.
	// A browser that has moved to a network without UDP dials afresh after staleAfter, and must not wait longer.
	udpMemory = staleAfter
	tcpAfter  = 400 * time.Millisecond
	// Until RTP has been seen to work, an open link is pinged every pingEvery. After maxPings, the browser gives RTP up.
	pingEvery = 250 * time.Millisecond
	maxPings  = 6
)

// ping is the datagram that a program sends back.
var ping = []byte{0}

// primer is the first datagram to a browser, which ignores it. Chromium tests a new connection with its first packets
// of over 200 bytes, and holds them to about 1 Mbps. It gives that up if none follows at once. Without the primer the
// test falls on the first burst, which then shows the upload as 1 Mbps.
var primer = make([]byte, 256)

// network is what the carrier has learnt about the browser and its line.
type network struct {
	sendsRTP, receivesRTP bool
	paced                 bool // it makes RTP packets only at a fixed pace
	feedsByChannel        bool
	rtpWorks              bool
	pings                 int
	pingedAt              time.Time

	overTCP            bool
	udpHeard, tcpHeard bool // since the last Flush
	udpAt              time.Time
	detour             mtu.Detour

	// inIPv6 is the last open program that was mentioned in IPv6, unless it could not be reached.
	// It tells a connection indoors its address in that family.
	inIPv6 netip.AddrPort

	failure string
}

// race is a link's choice between UDP and TCP.
type race struct {
	toOpen bool // its peer is an open program
	tcp    ID   // the connection that uses TCP, if one does
	rival  ID   // the other connection, while it may yet open
}

// dialOpen starts a link to a program that anyone can reach.
func (c *Carrier) dialOpen(l *link) {
	if c.detour.Holds(c.clock()) {
		c.dialTCP(l)
		l.id, l.rival, l.toOpen = l.tcp, 0, true
		return
	}
	l.id, l.toOpen = c.browser.Dial(Program{Addr: l.addr}, netip.AddrPort{}), true
	c.Mention(l.addr)
	if c.overTCP {
		c.dialTCP(l)
	}
}

// AvoidUDP implements transport.Detourer.
func (c *Carrier) AvoidUDP() {
	c.detour.Begin(c.clock())
	c.overTCP, c.udpHeard, c.udpAt = true, false, time.Time{}
	c.closeAll()
}

// ResumeUDP implements conn.Detourer.
func (c *Carrier) ResumeUDP() {
	c.detour, c.overTCP = mtu.Detour{}, false
	c.closeAll()
}

func (c *Carrier) closeAll() {
	for len(c.links) > 0 {
		c.close(c.links[0])
	}
}

func (c *Carrier) dialTCP(l *link) {
	l.tcp = c.browser.Dial(Program{Addr: l.addr, TCP: true}, netip.AddrPort{})
	l.rival = l.tcp
}

// use makes the link use a connection that has opened. If TCP was only quicker, and UDP opens
// too, UDP takes over: a viewer on TCP has few parents and no children.
func (c *Carrier) use(l *link, id ID) {
	c.failure = ""
	if id == l.rival {
		l.id, l.rival = l.rival, l.id
	}
	if id == l.tcp {
		c.overTCP = c.clock().Sub(c.udpAt) > udpMemory
		return
	}
	c.overTCP, c.udpAt = false, c.clock()
	if l.rival != 0 {
		c.browser.Close(l.rival)
	}
	l.rival, l.tcp = 0, 0
	for _, other := range slices.Clone(c.links) {
		if other.open() && other.id == other.tcp {
			c.close(other)
		}
	}
}

// lost forgets a connection that has closed, and reports whether the link can do without it.
func (l *link) lost(id ID) bool {
	if l.rival == 0 || id == l.id && l.open() {
		return false
	}
	if id == l.id {
		l.id = l.rival
	}
	l.rival = 0
	return true
}

func (l *link) servesSTUN() bool { return l.toOpen && l.open() && l.id != l.tcp }

func (c *Carrier) heard(now time.Time, l *link) {
	c.rtpWorks = true
	if l.indoors != nil { // the LAN says nothing about the line
		l.indoors.Heard = now
		return
	}
	c.udpHeard, c.tcpHeard = c.udpHeard || l.id != l.tcp, c.tcpHeard || l.id == l.tcp
}

// watchNetwork tries TCP, tests RTP and probes the NAT, as each is due.
func (c *Carrier) watchNetwork(now time.Time) {
	if c.udpHeard {
		c.udpHeard, c.udpAt = false, now
	}
	if c.tcpHeard {
		c.tcpHeard = false
		c.detour.HeardTCP(now)
	}
	for _, l := range c.links {
		if l.toOpen && l.tcp == 0 && !l.open() && now.Sub(l.began) >= tcpAfter && now.Sub(c.udpAt) > udpMemory {
			c.dialTCP(l)
		}
	}
	if c.receivesRTP && !c.rtpWorks && now.Sub(c.pingedAt) >= pingEvery {
		c.testRTP(now)
	}
	c.probeIfDue(now)
}

// testRTP guards against a browser that has the APIs for RTP, and yet passes nothing through them.
func (c *Carrier) testRTP(now time.Time) {
	l := c.find((*link).open)
	if l == nil {
		c.pings = 0
		return
	}
	if c.pings++; c.pings <= maxPings {
		c.pingedAt = now
		c.send(l.addr, ping)
		return
	}
	c.browser.StopRTP()
	c.sendsRTP, c.receivesRTP = false, false
	c.closeAll()
}

// OnAbilities says what the browser can do with RTP now.
func (c *Carrier) OnAbilities(sends, receives, paced bool) {
	c.sendsRTP, c.receivesRTP, c.paced = sends, receives, paced
}
