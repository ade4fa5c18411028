package wire

import (
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
)

// Reach says who can open a lane to a peer.
type Reach uint8

// Reaches, from the easiest.
const (
	Open      Reach = iota // anyone
	Cone                   // anyone but Symmetric peers, after an introduction
	Symmetric              // only Open peers, after an introduction
	OverTCP                // nobody: UDP is blocked, so the peer can only dial Open peers that have AcceptsTCP
	ByChannel              // nobody: it is a browser that cannot receive RTP, so it dials as Cone peers do, but only programs
)

// String gives the name that /status uses.
func (r Reach) String() string {
	switch r {
	case Open:
		return "open"
	case Symmetric:
		return "symmetric-nat"
	case OverTCP:
		return "tcp"
	}
	return "nat"
}

// Features is a set of optional things that a peer can do. A peer ignores the bits that it does not know.
type Features uint8

// The features.
const (
	// Introduces says that the peer passes an Introduce on to peers that are connected to it.
	Introduces Features = 1 << iota
	// Browser says that the peer takes only WebRTC connections, each of which needs an introduction.
	Browser
	// AcceptsTCP says that the peer can be dialled over TCP wherever it is Open.
	AcceptsTCP
	// Booked says that the peer takes no further standbys or rendezvous clients for now. Being refused would cost a browser, and the peer, a handshake.
	Booked
	// FeedsLeaves says that the peer is a phone, which takes no child that is a Branch.
	FeedsLeaves
	// Branch says that the peer has children in this picture's tree, or wants a place in which it can take some.
	Branch
)

// Has reports whether the set includes the given features.
func (f Features) Has(wanted Features) bool { return f&wanted == wanted }

// Way is how to reach a peer over IPv4 or over IPv6.
type Way struct {
	Addr  netip.AddrPort
	Reach Reach
	Via   netip.AddrPort // an open peer that introduces, unless Reach is Open; in the same family as Addr
}

// Reachable reports whether others can dial the peer this way. If not, it can still dial them.
func (m *Way) Reachable() bool { return m.Reach == Open || m.Via.IsValid() }

// SameFamily reports whether the way's address and the host are both IPv4 or both IPv6.
func (m *Way) SameFamily(host netip.Addr) bool { return m.Addr.Addr().Is6() == host.Is6() }

func (m *Way) fields(c *coder) {
	c.addr(&m.Addr)
	u8(c, &m.Reach)
	c.addr(&m.Via)
	if c.mode == reading && !m.SameFamily(m.Via.Addr()) {
		m.Via = netip.AddrPort{}
	}
}

func (m *Way) code(c *coder) { c.record(short, m.fields) }

// Contact is a peer's identity, with the ways to reach it. Package nat chooses among them.
type Contact struct {
	ID       identity.ID
	Features Features
	Way
	Other *Way // in the other address family, if the peer has both
}

func (m *Contact) code(c *coder) {
	c.record(short, func(c *coder) {
		c.id(&m.ID)
		u8(c, &m.Features)
		m.Way.fields(c)
		optional(c, &m.Other, (*Way).code)
	})
	// With at most one way over IPv6, a relay's messages have room for any contact that it passes on.
	if c.mode == reading && m.Other != nil && m.SameFamily(m.Other.Addr.Addr()) {
		m.Other = nil
	}
}

// Permit lets one joiner have one of a relay's free slots. Only that relay can check it. The zero value is none.
// In a Summary it is the key to a batch of permits, one for each of the offer's Free slots.
type Permit struct {
	Issued uint16 // on the relay's clock
	Index  uint16 // within the batch
	Code   uint32
}

func (m *Permit) code(c *coder) {
	present := *m != Permit{}
	if c.flag(&present); present {
		u16(c, &m.Issued)
		u16(c, &m.Index)
		u32(c, &m.Code)
	}
}

// Offer advertises a relay's room. The relay alone decides who gets it.
type Offer struct {
	Contact
	Depth  uint8         // of the relay; the origin's is 0
	Free   uint16        // slots for joiners
	Room   uint16        // slots for viewers that have lost their parent
	Age    time.Duration // how long the offer has been travelling
	Permit Permit
}

func (m *Offer) code(c *coder) {
	c.record(short, func(c *coder) {
		m.Contact.code(c)
		u8(c, &m.Depth)
		u16(c, &m.Free)
		u16(c, &m.Room)
		c.millis(&m.Age)
		m.Permit.code(c)
	})
}

// Size returns the bytes that the offer takes in a message.
func (m *Offer) Size() int { return run(measuring, nil, m.code).size }

// MaxOffers is the most offers in a reply or in one list of a beat.
const MaxOffers = 4

func (c *coder) offers(o *[]Offer) { list(c, o, MaxOffers, (*Offer).code) }

// Rank is a peer's claim to a place near the root.
type Rank struct {
	Upload unit.Rate // as other peers measured it; zero if not yet
	Slots  uint16
	Size   uint32        // of its subtree, itself included; zero stands for an empty slot
	Age    time.Duration // since it started playing, or last failed its children
	Hop    time.Duration // the round trip that it adds to a path
}

func (m *Rank) code(c *coder) {
	c.record(short, func(c *coder) {
		c.rate(&m.Upload)
		u16(c, &m.Slots)
		u32(c, &m.Size)
		c.seconds(&m.Age)
		c.millis(&m.Hop)
	})
}
