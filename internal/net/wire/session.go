package wire

import "net/netip"

// MaxDescription is the most bytes in a Session's description.
const MaxDescription = 200

// Session is one end of a WebRTC connection that a browser has prepared. It names no host:
// that is the one which the introducer saw, so nobody can aim a browser at a third party.
type Session struct {
	Port uint16 // as seen from outside the browser's NAT
	// Description is what another browser needs to connect. Only browsers read it.
	Description []byte
}

// At returns the session's address on the host of another address.
func (m *Session) At(host netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(host.Addr(), m.Port)
}

func (m *Session) code(c *coder) {
	c.record(short, func(c *coder) {
		u16(c, &m.Port)
		list(c, &m.Description, MaxDescription, func(b *byte, c *coder) { u8(c, b) })
	})
}

// Signal is a browser's answer to a Knock. It goes to the introducer, which passes it on to the dialler.
type Signal struct {
	To      netip.AddrPort // the dialler; zero once the introducer has passed it on
	Nonce   uint32
	Session Session
}

func (*Signal) kind() kind { return kindSignal }
func (m *Signal) code(c *coder) {
	c.addr(&m.To)
	u32(c, &m.Nonce)
	m.Session.code(c)
}
