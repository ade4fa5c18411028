// Package card is what two screens tell each other so that they can meet on their LAN, and the guard on what they are told.
//
// A card comes from a stranger, so it must not be able to point at a host of the stranger's choosing. It holds no text and no private
// address, only random bytes. The receiver writes a name from those, and multicast DNS says which host has it.
package card

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"net/netip"
	"slices"
	"strings"

	"umbra/internal/net/wire"
)

// leastPort keeps a card from aiming at a system's own services.
const leastPort = 1024

// Name is the random part of a host's name on the LAN. The zero value is none.
type Name [16]byte

// Token is a program's secret for one path. Whoever shows it from inside the LAN is that path's other end.
type Token [12]byte

// ICE returns the token as a browser puts it in its ICE user name.
func (t Token) ICE() string { return base64.StdEncoding.EncodeToString(t[:])[:15] }

// Card says where one screen waits for another.
type Card struct {
	Program bool
	Name    Name
	Port    uint16 // at the host that has the name
	// IPv6, if it is valid, is the screen's public address, which needs no multicast.
	IPv6 netip.AddrPort
	// Token is set by a program.
	Token Token
	// Description is set by a browser. Only browsers read it.
	Description string
}

// A card is encoded as: program(1) name(16) port(2) address(16) port(2) token(12) description
const fixedSize = 49

// Encode returns the card as the tree carries it.
func (c Card) Encode() wire.Card {
	b := make([]byte, 1, fixedSize+len(c.Description))
	if c.Program {
		b[0] = 1
	}
	host := c.IPv6.Addr().As16()
	b = binary.BigEndian.AppendUint16(append(b, c.Name[:]...), c.Port)
	b = binary.BigEndian.AppendUint16(append(b, host[:]...), c.IPv6.Port())
	return append(append(b, c.Token[:]...), c.Description...)
}

// Decode reads a stranger's card. Host and Beside say which of its contents may be used.
func Decode(b wire.Card) (Card, bool) {
	if len(b) < fixedSize || b[0] > 1 {
		return Card{}, false
	}
	c := Card{Program: b[0] == 1, Name: Name(b[1:]), Port: binary.BigEndian.Uint16(b[17:]), Token: Token(b[37:]), Description: string(b[fixedSize:])}
	if port := binary.BigEndian.Uint16(b[35:]); port != 0 {
		c.IPv6 = netip.AddrPortFrom(netip.AddrFrom16([16]byte(b[19:])), port)
	}
	return c, true
}

// Host returns the name to look up, or false if there is none that may be. It is always a version 4 UUID under .local.
// A program's is made from a hash, so not even someone who knows a device's name can write a program's card for it.
func (c Card) Host() (string, bool) {
	if c.Name == (Name{}) || c.Port < leastPort {
		return "", false
	}
	id := c.Name
	if c.Program {
		sum := sha256.Sum256(id[:])
		id = Name(sum[:])
	}
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80
	h := hex.EncodeToString(id[:])
	return strings.Join([]string{h[:8], h[8:12], h[12:16], h[16:20], h[20:]}, "-") + ".local", true
}

// NameOf returns the random part of the name that a browser has given itself, or none if host is not such a name.
func NameOf(host string) Name {
	b, err := hex.DecodeString(strings.ReplaceAll(strings.TrimSuffix(host, ".local"), "-", ""))
	if err != nil || len(b) != len(Name{}) {
		return Name{}
	}
	return Name(b)
}

// Beside returns the card's IPv6 address, if a screen whose own address is own may send to it.
func (c Card) Beside(own netip.Addr) (netip.AddrPort, bool) {
	return c.IPv6, Harmless(c.IPv6) && wire.HostOf(own).Contains(c.IPv6.Addr())
}

// Harmless reports whether a stranger may name an IPv6 address on the receiver's own network: it is not one to guess, nor a system's service.
func Harmless(a netip.AddrPort) bool { return a.Port() >= leastPort && Unguessable(a.Addr()) }

// Unguessable reports whether a is a public IPv6 address whose second half looks random, as a laptop's or a phone's does.
// Routers and printers have small numbers there, or their hardware's address.
func Unguessable(a netip.Addr) bool {
	b := a.As16()
	host := b[8:]
	numbered := bytes.Count(host, []byte{0}) > 2
	fromHardware := slices.Equal(host[3:5], []byte{0xff, 0xfe})
	return a.Is6() && !a.Is4In6() && wire.ScopeOf(a) == wire.Public && !numbered && !fromHardware
}
