package wire

import (
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/stream/chunk"
)

// Version is the protocol's. An origin answers another version with Outdated.
const Version = 3

// Purpose is why a peer asks the origin.
type Purpose uint8

// Purposes of an Ask.
const (
	ToJoin     Purpose = iota
	ToReattach         // an admitted viewer has found no parent; it never queues
	ToSetClock
	ToBeCounted // it only brings counts, and is neither padded nor answered
)

// askSize pads an Ask beyond the largest Welcome, so the origin amplifies nothing.
const askSize = 600

// Ticket is a queued joiner's place in line. Only the origin can make or check one.
type Ticket struct {
	Issued unit.Instant
	MAC    uint64
}

func (m *Ticket) code(c *coder) {
	c.record(short, func(c *coder) {
		u64(c, &m.Issued)
		u64(c, &m.MAC)
	})
}

// Line tells apart the lines behind one public address. Viewers on one line have the same value. Zero is for all that do not know theirs.
type Line uint16

// Ask is all that a viewer sends the origin to find a slot or learn the time.
type Ask struct {
	Version uint8
	Nonce   uint64
	Purpose Purpose
	Slots   uint16 // that the asker would bring
	Reach   Reach
	Ticket  Ticket
	Newest  *chunk.Proof // the asker's newest slice, for an origin that has lost its disk
	Waiter  *Waiter      // the asker, if it is queued and has yet to learn the time
	Batches []Batch      // the people in the asker's subtree, while it has no parent
	Other   *Way         // the asker's way in the address family that it is not asking over
	Line    Line
	CutOff  bool // the asker has been watching, and is about to lose chunks
}

func (*Ask) kind() kind { return kindAsk }
func (m *Ask) code(c *coder) {
	u8(c, &m.Version)
	u64(c, &m.Nonce)
	u8(c, &m.Purpose)
	u16(c, &m.Slots)
	u8(c, &m.Reach)
	m.Ticket.code(c)
	optional(c, &m.Newest, func(p *chunk.Proof, c *coder) { c.bytes(p[:]) })
	optional(c, &m.Waiter, (*Waiter).code)
	list(c, &m.Batches, MaxTallies, (*Batch).code)
	optional(c, &m.Other, (*Way).code)
	if m.Purpose != ToBeCounted {
		u16(c, &m.Line)
		c.flag(&m.CutOff)
		c.padTo(askSize)
	}
}

// Verdict is the origin's answer to an Ask.
type Verdict uint8

// Verdicts of a Welcome.
const (
	Admitted Verdict = iota
	Queued           // the offers are only for measuring upload
	Outdated
)

// WelcomeDomain is what a Welcome is signed as.
const WelcomeDomain chunk.Domain = "umbra welcome 2"

// Welcome answers an Ask.
type Welcome struct {
	Nonce    uint64
	Bulletin           // made for this answer, so its Time sets the asker's clock
	Rate     unit.Rate // the stream's
	Verdict  Verdict
	Observed netip.AddrPort // where the Ask came from
	Origin   identity.ID
	Retry    time.Duration // ask again no sooner
	Wait     time.Duration // a guess at the time left in the queue; zero if unknown
	Ticket   Ticket
	Shared   bool    // another joiner has come from the asker's line
	Offers   []Offer // best first; one with the Origin's ID is reached where the Ask went
	// MayUseScarce says that the joiner has been counted against the room of a class in Scarce.
	MayUseScarce bool
	Signature
}

// Signed returns the bytes that Sig covers: all other fields.
func (m *Welcome) Signed() []byte { return m.covered(m.codeSigned) }

func (*Welcome) kind() kind      { return kindWelcome }
func (m *Welcome) code(c *coder) { c.signed(&m.Signature, m.codeSigned) }

func (m *Welcome) codeSigned(c *coder) {
	u64(c, &m.Nonce)
	c.record(short, m.Bulletin.fields)
	c.rate(&m.Rate)
	u8(c, &m.Verdict)
	c.flag(&m.Shared)
	c.addr(&m.Observed)
	c.id(&m.Origin)
	c.millis(&m.Retry)
	c.seconds(&m.Wait)
	m.Ticket.code(c)
	c.offers(&m.Offers)
	c.flag(&m.MayUseScarce)
}

// Sizes of the two Noise IX messages, with empty payloads.
const (
	DialHandshakeSize   = 64
	AcceptHandshakeSize = 96
)

// Dial opens a lane, named by Packet.Local at the dialler. A node may send it
// again under the same name. The transport fills in the handshake.
type Dial struct{ Handshake [DialHandshakeSize]byte }

func (*Dial) kind() kind { return kindDial }
func (m *Dial) code(c *coder) {
	c.bytes(m.Handshake[:])
	c.padTo(1 + 8 + AcceptHandshakeSize)
}

// Accept answers a Dial, from within the Receive call that delivered it; a
// repeated Dial gets it again under the same names. The dialled node then sends
// nothing until a sealed datagram has proved the dialler's address.
type Accept struct{ Handshake [AcceptHandshakeSize]byte }

func (*Accept) kind() kind      { return kindAccept }
func (m *Accept) code(c *coder) { c.bytes(m.Handshake[:]) }

// Introduce asks an open peer to Knock at Target for the sender.
type Introduce struct {
	Target  identity.ID
	Nonce   uint32
	Session *Session // if one browser dials another
}

func (*Introduce) kind() kind { return kindIntroduce }
func (m *Introduce) code(c *coder) {
	c.id(&m.Target)
	u32(c, &m.Nonce)
	optional(c, &m.Session, (*Session).code)
}

// Punch answers a Knock. It opens the sender's NAT, and shows the receiver where to dial.
type Punch struct{ Nonce uint32 }

func (*Punch) kind() kind      { return kindPunch }
func (m *Punch) code(c *coder) { u32(c, &m.Nonce) }
