package wire

import "net/netip"

// Server is the address of a server on the roster. Only IPv4 addresses are listed, which nearly all viewers reach.
type Server struct {
	IP   [4]byte
	Port uint16
}

// Addr returns the address in its usual form.
func (s Server) Addr() netip.AddrPort { return netip.AddrPortFrom(netip.AddrFrom4(s.IP), s.Port) }

func (s *Server) code(c *coder) {
	c.bytes(s.IP[:])
	u16(c, &s.Port)
}

const (
	// MaxAssigned is how many servers one viewer is told to use. If a third of all fail, 99% of the viewers still have one.
	MaxAssigned = 4
	// MaxRoster is the most servers in a Roster.
	MaxRoster = 160
	// enlistSize is what a server's Roster is padded to, so that the answer to a forged one is no larger.
	enlistSize = 1000
)

// Roster is what a server sends the origin in order to be listed, and also the origin's answer.
type Roster struct {
	Nonce uint64
	// Ticket comes with each answer. Sent back, it shows that the server receives at its address.
	Ticket Ticket

	// Slots are the whole streams that the server's upload carries. They are zero in an answer.
	Slots uint16
	Port  uint16 // at which strangers reach the server

	Wanted  uint8    // how many servers the audience needs
	Servers []Server // the longest listed first
}

func (*Roster) kind() kind { return kindRoster }
func (m *Roster) code(c *coder) {
	u64(c, &m.Nonce)
	m.Ticket.code(c)
	u16(c, &m.Slots)
	u16(c, &m.Port)
	u8(c, &m.Wanted)
	list(c, &m.Servers, MaxRoster, (*Server).code)
	if m.Slots > 0 {
		c.padTo(enlistSize)
	}
}
