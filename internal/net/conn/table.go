// Package conn keeps a node's connections to other peers: it dials, accepts and closes them, and
// gets them through NATs. The tree decides what each one is for. Like the tree, it has no I/O and no clock.
package conn

import (
	"iter"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tuning"
)

// maxConns bounds a node's connections. The low bits of a connection's name are its index.
const maxConns = 1 << 15

// Network is how a Table sends. Its methods must not block or call back into the node.
type Network interface {
	// Send transmits p, or drops it. It must not keep the pointer.
	Send(p *wire.Packet)
	// Forget says that the connection with this local name is closed, so its keys can go.
	Forget(local wire.ConnID)
}

type state uint8

const (
	dialling state = iota // this end dialled, and has no Accept yet
	unproven              // the other end dialled; its address and identity are only claims
	open
)

// Conn is a connection to one peer. The end that dials asks for something, and the other end grants it.
type Conn struct {
	lane.Lane
	// Peer's first way is the one that the connection uses.
	Peer wire.Offer
	// Role is what the tree uses the connection for, or nil.
	Role Role

	local, remote wire.ConnID
	state         state
	outgoing      bool
	punched       bool // the dialled peer has shown where its NAT lets this one in
	uninvited     bool // the other end dialled, and this node had not sent to its host
	dialledAt     unit.Instant
	setup         time.Duration
}

// Role is the tree's state for one connection.
type Role interface {
	// InUse reports whether the connection must be kept when the table is full.
	InUse() bool
	// Timeout returns how much silence closes the connection.
	Timeout() time.Duration
}

// Name returns the connection's name at this end.
func (c *Conn) Name() wire.ConnID { return c.local }

// Outgoing reports whether this end dialled.
func (c *Conn) Outgoing() bool { return c.outgoing }

// Dialling reports whether the other end has yet to answer.
func (c *Conn) Dialling() bool { return c.state == dialling }

// Config is what a Table needs from its node.
type Config struct {
	Network Network
	// Picture is that of the node's tree. The table marks its packets and names its lanes with it.
	Picture chunk.Picture
	Rand    *rand.Rand
	// Uplink is charged for all that is sent.
	Uplink *lane.Uplink
	// Closed is called for each connection that has left the table.
	Closed func(now unit.Instant, c *Conn)
	// AtHome, if it is set, reports whether a host is on one of the computer's own networks.
	AtHome func(host netip.Addr) bool
}

// Table is one node's connections.
type Table struct {
	Config
	NAT *nat.Reachability
	// Detourer is the carrier, or nil if that has no choice of ways.
	Detourer Detourer
	// Counterpart is the table of the process's node in the other picture's tree, or nil.
	Counterpart *Table
	// Origins are the addresses in the link. Their scope decides which addresses the node will send to.
	Origins []netip.AddrPort
	// OriginID is zero until the origin has answered.
	OriginID identity.ID
	// SparesStrangers says that the node sends no Punch, because each would leave one host fewer that can test its own reach.
	SparesStrangers bool
	// Role, unless it is nil, returns the features that the node has in its own tree.
	Role      func() wire.Features
	SentBytes int
	// LaneBytes are those of the messages that open and run lanes. The stream and answers to strangers' questions are not among them.
	LaneBytes int

	connector              Connector        // nil in a program
	entries                []netip.AddrPort // those in the link
	conns                  []*Conn
	index                  *index // nil until the table has been large
	out                    wire.Packet
	refusing               bool
	dials, knocks, signals unit.Bucket
}

// All returns the connections. One may be closed during the loop.
func (t *Table) All() iter.Seq[*Conn] {
	return func(yield func(*Conn) bool) {
		for _, c := range t.conns {
			if c != nil && !yield(c) {
				return
			}
		}
	}
}

// Named returns the connection with this local name, or nil.
func (t *Table) Named(local wire.ConnID) *Conn {
	if i := int(local % maxConns); i < len(t.conns) && t.conns[i] != nil && t.conns[i].local == local {
		return t.conns[i]
	}
	return nil
}

// Pair makes t, which is new, the counterpart of other. They are behind one NAT.
func (t *Table) Pair(other *Table) { t.Counterpart, other.Counterpart, t.NAT = other, t, other.NAT }

// add returns a new connection, or nil if the table is full of connections that are in use.
func (t *Table) add(now unit.Instant, peer wire.Offer, s state) *Conn {
	i := slices.Index(t.conns, nil)
	if i < 0 && len(t.conns) < maxConns {
		i, t.conns = len(t.conns), append(t.conns, nil)
	}
	if i < 0 {
		idle := t.idlest()
		if idle == nil {
			return nil
		}
		i = int(idle.local % maxConns)
		t.Drop(now, idle)
	}
	name := uint32(t.Picture)*wire.LanesPerPicture + (1+t.Rand.Uint32N(wire.LanesPerPicture/maxConns-1))*maxConns + uint32(i)
	c := &Conn{local: wire.ConnID(name), Peer: peer, state: s, outgoing: s == dialling, dialledAt: now}
	c.HeardAt = now
	t.conns[i] = c
	t.enter(c)
	if t.connector != nil && t.Counterpart != nil {
		t.Uplink.Charge(now, handshakeBytes)
	}
	return c
}

// idlest returns the connection that has been silent longest among some that are unused, or nil if all are in use.
func (t *Table) idlest() (idlest *Conn) {
	start := t.Rand.IntN(len(t.conns))
	for i := 0; i < len(t.conns) && (i < manyConns || idlest == nil); i++ {
		c := t.conns[(start+i)%len(t.conns)]
		if (c.Role == nil || !c.Role.InUse()) && (idlest == nil || c.HeardAt < idlest.HeardAt) {
			idlest = c
		}
	}
	return idlest
}

// Dial starts a connection to peer. It returns nil if the table is full.
func (t *Table) Dial(now unit.Instant, peer wire.Offer) *Conn {
	self := t.NAT.Self()
	peer.Contact = t.towards(&self, peer.Contact)
	c := t.add(now, peer, dialling)
	if c != nil {
		c.setup = nat.SetupTime(&self, &peer.Contact)
		t.Redial(now, c)
	}
	return c
}

// Redial repeats the dial of a connection that has no answer yet.
func (t *Table) Redial(now unit.Instant, c *Conn) {
	if !t.MayContact(c.Peer.Via) {
		c.Peer.Via = netip.AddrPort{}
	}
	if t.connector != nil {
		t.connector.Connect(&c.Peer.Contact, uint32(c.local))
	}
	t.sendUnsealed(now, wire.Packet{Addr: c.Peer.Addr, Local: c.local, Msg: &wire.Dial{}})
	if t.connector == nil && c.Peer.Via.IsValid() {
		t.SendPlain(now, c.Peer.Via, &wire.Introduce{Target: c.Peer.ID, Nonce: uint32(c.local)})
	}
	c.SentAt = now
}

// RefuseDials makes the table accept no more connections.
func (t *Table) RefuseDials() { t.refusing = true }

// Receive handles the messages that open connections and get through NATs. For a sealed
// packet it also returns the connection, if that exists, and the caller handles the rest.
func (t *Table) Receive(now unit.Instant, p *wire.Packet) *Conn {
	switch m := p.Msg.(type) {
	case *wire.Dial:
		t.onDial(now, p)
	case *wire.Accept:
		t.onAccept(now, p)
	case *wire.Introduce:
		t.onIntroduce(now, p.Addr, m)
	case *wire.Punch:
		t.onPunch(now, p.Addr, m)
	case *wire.Signal:
		t.onSignal(now, p.Addr, m)
	}
	c := t.Named(p.Local)
	if !p.Sealed() || c == nil || c.state == dialling {
		return nil
	}
	c.state = open // a sealed packet proves the sender's address and identity
	if c.Indoors() {
		return c
	}
	switch m := p.Msg.(type) {
	case *wire.Check:
		t.onCheck(now, c, m)
	case *wire.Knock:
		t.onKnock(now, c, m)
	}
	return c
}

func (t *Table) onDial(now unit.Instant, p *wire.Packet) {
	c := t.findAt(p.Addr.Addr(), func(c *Conn) bool { return !c.outgoing && c.remote == p.Remote && c.Peer.Addr == p.Addr })
	if c == nil {
		if t.refusing || p.Peer == t.NAT.Self().ID || !wire.IsIndoors(p.Addr) && !t.mayAnswer(now, &t.dials, strangerAnswerBytes) {
			return
		}
		if c = t.add(now, wire.Offer{Contact: wire.Contact{ID: p.Peer, Way: wire.Way{Addr: p.Addr}}}, unproven); c == nil {
			return
		}
		c.remote = p.Remote
		c.uninvited = t.uninvited(now, p.Addr.Addr(), c)
	}
	if c.state == unproven {
		t.sendUnsealed(now, wire.Packet{Addr: p.Addr, Local: c.local, Remote: c.remote, Msg: &wire.Accept{}})
	}
}

func (t *Table) onAccept(now unit.Instant, p *wire.Packet) {
	c := t.Named(p.Local)
	if c == nil || c.state != dialling {
		return
	}
	// Someone else may have the address by now. An introducer is known only by its address, so it has no ID to check.
	if !c.Peer.ID.IsZero() && c.Peer.ID != p.Peer {
		t.Drop(now, c)
		return
	}
	c.state, c.remote, c.Peer.ID, c.HeardAt = open, p.Remote, p.Peer, now
	// This may answer any of the dials. Timing it from the first can only make the round trip too long.
	rtt := now.Sub(c.dialledAt)
	if t.connector != nil {
		rtt = min(rtt, t.connector.ConnectedFor(c.Peer.Addr))
	}
	c.SampleRTT(rtt)
}

// Send sends a sealed message. The connection may be the counterpart's.
func (t *Table) Send(now unit.Instant, c *Conn, m wire.Message) {
	if t.Counterpart != nil && chunk.Picture(c.local/wire.LanesPerPicture) != t.Picture {
		t = t.Counterpart
	}
	t.out = wire.Packet{Msg: m}
	t.sendSealed(now, c)
}

// SendData sends part of the stream. It returns the packet, which is valid until the next send.
func (t *Table) SendData(now unit.Instant, c *Conn, d wire.Data) *wire.Packet {
	t.out = wire.Packet{Data: d}
	t.sendSealed(now, c)
	return &t.out
}

// SendPlain sends an unsealed message.
func (t *Table) SendPlain(now unit.Instant, to netip.AddrPort, m wire.Message) {
	t.sendUnsealed(now, wire.Packet{Addr: to, Msg: m})
}

func (t *Table) sendSealed(now unit.Instant, c *Conn) {
	t.out.Addr, t.out.Local, t.out.Remote = c.Peer.Addr, c.local, c.remote
	c.Stamp(now, &t.out)
	t.flush(now)
}

func (t *Table) sendUnsealed(now unit.Instant, p wire.Packet) {
	t.out = p
	if isAnswer(p.Msg) {
		t.NAT.Answered(now, p.Addr.Addr())
	} else {
		t.contacted(now, p.Addr, true)
	}
	t.flush(now)
}

// isAnswer reports whether an unsealed message goes only to hosts that have sent first.
func isAnswer(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Welcome, *wire.PlainStamp, *wire.Notes, *wire.Accept:
		return true
	case *wire.Indoors:
		return m.Visit == nil
	}
	return false
}

// contacted notes a datagram that has passed the NAT.
func (t *Table) contacted(now unit.Instant, to netip.AddrPort, invited bool) {
	if !wire.IsIndoors(to) {
		t.NAT.Contacted(now, to.Addr(), invited)
	}
}

// trafficOf tells the messages that a node sends for its own sake, or its children's, from those that others can draw from it.
func trafficOf(m wire.Message) lane.Traffic {
	switch m.(type) {
	case nil:
		return lane.Bulk
	case *wire.Welcome, *wire.PlainStamp, *wire.Notes, *wire.Accept, *wire.Reply, *wire.Probed, *wire.Knock, *wire.Punch, *wire.Signal:
		return lane.Service
	}
	return lane.Own
}

// flush sends the packet, or drops it if it would pass the user's limit or a declared upload. What stays indoors takes nothing from the uplink.
func (t *Table) flush(now unit.Instant) {
	t.out.Picture = t.Picture
	if wire.IsIndoors(t.out.Addr) {
		t.Network.Send(&t.out)
		return
	}
	size, kind := t.out.Size(), trafficOf(t.out.Msg)
	if kind != lane.Bulk && !t.Uplink.Allows(now, kind, size) { // the stream has waited for its turn
		return
	}
	t.Uplink.Spend(now, kind, size)
	t.Uplink.Charge(now, size)
	t.SentBytes += size
	if t.out.Msg != nil && t.out.Local != 0 {
		t.LaneBytes += size
	}
	t.Network.Send(&t.out)
}

// Close closes a connection and tells the other end.
func (t *Table) Close(now unit.Instant, c *Conn) { t.CloseWith(now, c, &wire.Bye{}) }

// CloseWith is Close with a reason.
func (t *Table) CloseWith(now unit.Instant, c *Conn, bye *wire.Bye) {
	if c.state == open && t.Named(c.local) == c {
		t.Send(now, c, bye)
		// A peer that has just been heard may be sending the stream, and would go on for seconds if one Bye were lost.
		if c.outgoing && now.Sub(c.HeardAt) < tuning.ReportGap {
			t.Send(now, c, bye)
		}
	}
	t.Drop(now, c)
}

// Drop closes a connection without telling the other end.
func (t *Table) Drop(now unit.Instant, c *Conn) {
	if t.Named(c.local) != c {
		return
	}
	t.conns[c.local%maxConns] = nil
	t.index.remove(c)
	t.Network.Forget(c.local)
	t.contacted(now, c.Peer.Addr, !c.uninvited)
	t.Closed(now, c)
}

// Expire closes the connections that have been silent too long.
func (t *Table) Expire(now unit.Instant) {
	for c := range t.All() {
		limit := tuning.ConnTimeout
		if c.Role != nil {
			limit = c.Role.Timeout()
		} else if c.state == unproven {
			limit = tuning.UnprovenTimeout
		}
		if now.Sub(c.HeardAt) > limit || c.WornOut() {
			t.Close(now, c)
		}
	}
}
