package wire

import "umbra/internal/net/identity"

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
