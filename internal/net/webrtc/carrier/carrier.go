// Package carrier moves a browser's datagrams. To the tree it is a socket that sends to addresses. Beneath
// that it keeps one WebRTC connection for each address in use, opens it on demand, and closes it when idle.
//
// This package decides, and the JavaScript modules in Scripts call the browser's APIs:
//
//	connections.js  on the page, which alone may make peer connections
//	sdp.js          the session descriptions that stand in for the other end's
//	clock.js        the silent tracks that RTP needs
//	links.js        in the Worker, beside the node
//	frames.js       puts datagrams into RTP audio frames
package carrier

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/bounded"
	"umbra/internal/base/unit"
	"umbra/internal/net/card"
	"umbra/internal/net/datagram"
	"umbra/internal/net/identity"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
)

const (
	// maxLinks is far above the parent, standby, children, clients and neighbours of a browser.
	maxLinks = 96
	// maxIndoors keeps neighbours from taking the links that the browser needs outside.
	maxIndoors = maxLinks / 2
	// maxHeld is how many datagrams wait for a link to open.
	maxHeld = 6
	// openTimeout is longer than any dial of the tree's, and idleTimeout than the silence that closes a lane.
	openTimeout = 6 * time.Second
	idleTimeout = 8 * time.Second
	// A link that has brought no answer for staleAfter is made anew for the next dial or question: its peer may have restarted.
	staleAfter = 2 * time.Second
	// maxPacedStream leaves a child room to catch up, in the 3.7 Mbps that the paced tracks of clock.js carry.
	maxPacedStream = 3 * unit.Mbps
)

// ID names one peer connection. Zero is none.
type ID uint32

// Browser is the browser's WebRTC API. Its methods do not block, and report through the Carrier's On methods, but never from within a call.
type Browser interface {
	// Dial connects to a program. With a STUN server, it reports OnPrepared too.
	Dial(to Program, stun netip.AddrPort) ID
	// Offer prepares a connection to another browser, which Meet completes.
	Offer(stun []netip.AddrPort) ID
	Meet(id ID, peer netip.AddrPort, description []byte)
	// Answer prepares a connection to a browser that has made an offer.
	Answer(stun, peer netip.AddrPort, description []byte) ID
	// Prepare makes a connection for a neighbour on the LAN, and reports OnCard. It answers a browser's offer, unless that is empty.
	Prepare(stun netip.AddrPort, offer string) ID
	// Approach completes such a connection.
	Approach(id ID, to Neighbour)
	// Probe asks several STUN servers from one port, and reports OnProbed.
	Probe(stun []netip.AddrPort)
	Close(id ID)
	// Send takes datagrams, each with its connection's ID in four bytes and its length in two before it.
	Send(batch []byte)
	// StopRTP makes later connections use only a data channel.
	StopRTP()
}

// Program says how to reach one.
type Program struct {
	Addr netip.AddrPort
	TCP  bool
	// Via, if it is valid, is asked to introduce the browser to Target.
	Via    netip.AddrPort
	Target identity.ID
}

// Neighbour says how to reach a screen on the LAN.
type Neighbour struct {
	Addrs []string // as HOST:PORT
	// A program has a Token, and a browser a Description.
	Token, Description string
}

// Carrier is a transport.Outbox, a conn.Connector and a conn.LAN. It is not safe for concurrent use.
type Carrier struct {
	browser Browser
	receive func([]datagram.Datagram)
	clock   func() time.Time
	links   []*link
	network
	prober
	neighbours card.Gate

	arrived []datagram.Datagram // reused by OnDatagrams

	batch []byte
	// The last datagram in batch, while the caller of Queue fills it.
	filling bool
	filled  int // where its frame starts
	to      netip.AddrPort
}

// link is the connection to one address.
type link struct {
	addr      netip.AddrPort
	id        ID
	toBrowser bool
	began     time.Time
	opened    time.Time // zero until then
	held      [][]byte

	used       bool // since the last Flush
	sent       time.Time
	unanswered time.Time // when the first datagram since the last received one left, or zero

	meeting
	race
	indoors *indoors // nil unless the link crosses only the LAN
}

func (l *link) open() bool { return !l.opened.IsZero() }

func (l *link) stale(now time.Time) bool {
	return !l.unanswered.IsZero() && now.Sub(l.unanswered) >= staleAfter
}

// failed reports whether the link has had its time to open, and has not.
func (l *link) failed(now time.Time) bool {
	if l.indoors != nil {
		return l.indoors.Failed(now)
	}
	return !l.open() && now.Sub(l.began) > openTimeout
}

// Over returns a carrier that uses the given browser and clock, and passes what arrives to receive.
func Over(browser Browser, clock func() time.Time, receive func([]datagram.Datagram)) *Carrier {
	return &Carrier{browser: browser, clock: clock, receive: receive, network: network{receivesRTP: true}}
}

func (c *Carrier) find(match func(*link) bool) *link {
	if i := slices.IndexFunc(c.links, match); i >= 0 {
		return c.links[i]
	}
	return nil
}

func (c *Carrier) count(match func(*link) bool) (n int) {
	for _, l := range c.links {
		if match(l) {
			n++
		}
	}
	return n
}

func (c *Carrier) at(addr netip.AddrPort) *link {
	return c.find(func(l *link) bool { return l.addr == addr })
}

func (c *Carrier) named(id ID) *link {
	return c.find(func(l *link) bool { return l.id == id || l.rival == id })
}

// fresh returns the link to an address, after closing one that has gone stale. If there is none, it
// adds one and has start give it a connection. It returns nil if there is no room.
func (c *Carrier) fresh(addr netip.AddrPort, start func(*link)) *link {
	now, l := c.clock(), c.at(addr)
	if l != nil && !l.stale(now) {
		return l
	}
	if l != nil {
		c.close(l)
	}
	if len(c.links) == maxLinks {
		return nil
	}
	l = &link{addr: addr, began: now, sent: now}
	c.links = append(c.links, l)
	start(l)
	return l
}

func (c *Carrier) close(l *link) {
	c.doubted = c.doubted || !l.open() && !l.toOpen && l.indoors == nil
	if l.addr == c.inIPv6 && !l.open() {
		c.inIPv6 = netip.AddrPort{}
	}
	c.links = slices.DeleteFunc(c.links, func(other *link) bool { return other == l })
	for _, id := range [...]ID{l.id, l.rival} {
		if id != 0 {
			c.browser.Close(id)
		}
	}
}

const frameHeader = 6

// Queue returns room for a datagram, which the caller fills before its next call. An address
// that has no link is taken for an open program's.
func (c *Carrier) Queue(path datagram.Path, size int) []byte {
	c.finish()
	c.filled = len(c.batch)
	c.batch = slices.Grow(c.batch, frameHeader+size)[:c.filled+frameHeader+size]
	c.to, c.filling = path.Remote, true
	return c.batch[c.filled+frameHeader:]
}

// finish gives the last datagram its header, or takes it out of the batch if its link is not open.
func (c *Carrier) finish() {
	if !c.filling {
		return
	}
	c.filling = false
	frame := c.batch[c.filled:]
	data, l := frame[frameHeader:], c.at(c.to)
	if len(data) > wire.MaxDatagram {
		l = nil // it is lost, as on any path that is too narrow for it
	} else if !wire.IsSealed(data[0]) && !wire.IsIndoors(c.to) && (l == nil || !l.toBrowser) { // a lane cannot go on over a new connection, which has a new port
		l = c.fresh(c.to, c.dialOpen)
	}
	if l != nil && l.open() {
		binary.BigEndian.PutUint32(frame, uint32(l.id))
		binary.BigEndian.PutUint16(frame[4:], uint16(len(data)))
		l.used = true
		return
	}
	if l != nil {
		l.hold(data)
	}
	c.batch = c.batch[:c.filled]
}

// hold keeps a datagram until the link opens. It replaces an equal one, and a question replaces an earlier one about the same picture.
func (l *link) hold(data []byte) {
	l.held = slices.DeleteFunc(l.held, func(earlier []byte) bool {
		return bytes.Equal(earlier, data) || wire.IsAsk(data[0]) && earlier[0] == data[0]
	})
	l.held = bounded.Push(l.held, bytes.Clone(data), maxHeld)
}

func (c *Carrier) send(to netip.AddrPort, data []byte) {
	copy(c.Queue(datagram.Path{Remote: to}, len(data)), data)
	c.finish()
}

func (c *Carrier) sendPlain(to netip.AddrPort, m wire.Message) {
	c.send(to, (&wire.Packet{Msg: m}).Append(nil))
}

// Flush sends what was queued, and looks after the links. It must be called at least twice a second, as a node's turns are.
func (c *Carrier) Flush() {
	c.finish()
	now := c.clock()
	c.watchNetwork(now)
	for i := len(c.links) - 1; i >= 0; i-- {
		switch l := c.links[i]; {
		case l.used:
			if l.used, l.sent = false, now; l.unanswered.IsZero() {
				l.unanswered = now
			}
		case l.failed(now), now.Sub(l.sent) > idleTimeout:
			c.close(l)
		}
	}
	if len(c.batch) > 0 {
		c.browser.Send(c.batch)
		c.batch = c.batch[:0]
	}
}

// OnOpen says that a connection can carry datagrams.
func (c *Carrier) OnOpen(id ID) {
	l := c.named(id)
	if l == nil {
		return
	}
	l.opened = c.clock()
	if l.indoors != nil {
		l.indoors.Heard = l.opened
	} else {
		c.use(l, id)
	}
	if l.toBrowser {
		c.send(l.addr, primer)
	}
	for _, data := range l.held {
		c.send(l.addr, data)
	}
	l.held, l.sent = nil, l.opened
	c.Flush()
}

// OnClosed says that a connection has failed or that the other end has closed it. failure is set if the browser refused to make it.
func (c *Carrier) OnClosed(id ID, failure string) {
	if failure != "" {
		c.failure = failure
	}
	if l := c.named(id); l != nil && !l.lost(id) {
		c.close(l)
	}
}

// OnDatagrams takes those that have arrived, in the form that Browser.Send takes. It may change them.
func (c *Carrier) OnDatagrams(batch []byte) {
	now := c.clock()
	c.arrived = c.arrived[:0]
	for len(batch) > 0 {
		id, end := ID(binary.BigEndian.Uint32(batch)), frameHeader+int(binary.BigEndian.Uint16(batch[4:]))
		l, data := c.named(id), batch[frameHeader:end:end]
		if batch = batch[end:]; l == nil || l.id != id || len(data) == 0 {
			continue
		}
		l.unanswered = time.Time{}
		c.heard(now, l)
		if !bytes.Equal(data, ping) && !bytes.Equal(data, primer) {
			c.arrived = append(c.arrived, datagram.Datagram{Path: datagram.Path{Remote: l.addr}, Data: data})
		}
	}
	if len(c.arrived) > 0 {
		c.receive(c.arrived)
	}
}

// Traits implements conn.Carrier.
func (c *Carrier) Traits() nat.Traits {
	return nat.Traits{Browser: true, Symmetric: c.symmetric, ChannelOnly: !c.receivesRTP, OverTCP: c.overTCP}
}

// CanRelay reports whether the browser can feed others over its line. It can change, as the carrier learns about the line.
func (c *Carrier) CanRelay() bool { return c.CanFeed() && !c.overTCP }

// CanFeed reports whether the browser can feed anybody, if only its neighbours on the LAN.
func (c *Carrier) CanFeed() bool { return c.sendsRTP || c.feedsByChannel && c.receivesRTP }

// FeedByChannel lets a browser that cannot send RTP feed others over data channels. Those slow down at every lost packet,
// so it is only for a phone, whose children have none of their own.
func (c *Carrier) FeedByChannel() { c.feedsByChannel = true }

// Carries reports whether one connection can send a stream of that rate. A measurement would not show it, as a burst leaves at once.
func (c *Carrier) Carries(stream unit.Rate) bool { return !c.paced || stream <= maxPacedStream }

// Status is what a page may show of the carrier.
type Status struct {
	Links           int  // that are open
	Sends, Receives bool // RTP, and not only a data channel
	TCP             bool // UDP is blocked
	// Failure is why the browser last refused to make a connection, if none has opened since.
	Failure string
}

// Status returns the present figures.
func (c *Carrier) Status() Status {
	s := Status{Sends: c.sendsRTP, Receives: c.receivesRTP, TCP: c.overTCP, Failure: c.failure}
	for _, l := range c.links {
		if l.open() {
			s.Links++
		}
	}
	return s
}
