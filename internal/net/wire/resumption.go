package wire

import (
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/stream/chunk"
)

// Resumption is what a page keeps through a reload, beside its key. It goes into the page's storage, and to no peer.
// Its parents know it again by that key, and the origin by the ticket.
type Resumption struct {
	Version uint8
	Ticket  Ticket        // the origin's, for the viewer's turn in its queue
	Waited  time.Duration // since the user came, which is the viewer's turn in the waitlist
	Upload  unit.Rate     // as it was measured, or zero
	Small   bool          // the broadcast has a small picture
	Places  [chunk.Pictures]*HeldPlace
}

// HeldPlace is where a viewer was in one picture's tree.
type HeldPlace struct {
	Rate      unit.Rate // the picture's
	Parent    Contact
	Fallbacks []Offer       // the best first
	Age       time.Duration // as in Rank
	Relayed   bool          // the viewer had children
	// Introducer is the open peer through which those dial the viewer, or zero.
	Introducer netip.AddrPort
}

func (m *HeldPlace) code(c *coder) {
	c.record(long, func(c *coder) {
		c.rate(&m.Rate)
		m.Parent.code(c)
		c.offers(&m.Fallbacks)
		c.seconds(&m.Age)
		c.flag(&m.Relayed)
		c.addr(&m.Introducer)
	})
}

func (m *Resumption) code(c *coder) {
	u8(c, &m.Version)
	c.require(m.Version == Version)
	m.Ticket.code(c)
	scaled(c, &m.Waited, time.Millisecond, 4)
	c.rate(&m.Upload)
	c.flag(&m.Small)
	for i := range m.Places {
		optional(c, &m.Places[i], (*HeldPlace).code)
	}
}

// Bytes returns what ReadResumption reads.
func (m *Resumption) Bytes() []byte { return run(writing, nil, m.code).buf }

// ReadResumption returns nil if the bytes are damaged, or from another version of the protocol.
func ReadResumption(stored []byte) *Resumption {
	m := new(Resumption)
	if run(reading, stored, m.code).failed {
		return nil
	}
	return m
}
