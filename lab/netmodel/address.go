package netmodel

import (
	"encoding/binary"
	"net/netip"
)

// Endpoint is an address of the model and a port.
type Endpoint struct {
	IP   uint32
	Port uint16
	// Suffix is zero in IPv4. Otherwise the address is IPv6: IP is part of its
	// 64-bit prefix, and Suffix is its last 16 bits.
	Suffix uint16
}

// ipv6Prefix begins every IPv6 address of the model. It is ordinary global
// unicast space, so peers treat the addresses as public.
const ipv6Prefix = 0x2a0e

// ipv6Middle fills an address between its prefix and its Suffix, so that it looks as random as a real computer's.
const ipv6Middle = "\x9c\x4e\x71\xd3\x28\xb5"

// nowhere is a reserved address that no host has.
const nowhere = 1<<24 - 1

// EndpointOf converts from the standard type. An address that the model cannot
// express becomes one that leads to no host.
func EndpointOf(a netip.AddrPort) Endpoint {
	b, be := a.Addr().As16(), binary.BigEndian
	if a.Addr().Is4() {
		return Endpoint{IP: be.Uint32(b[12:]), Port: a.Port()}
	}
	if e := (Endpoint{IP: be.Uint32(b[2:]), Port: a.Port(), Suffix: be.Uint16(b[14:])}); e.AddrPort() == a {
		return e
	}
	return Endpoint{IP: nowhere}
}

// AddrPort converts to the standard type.
func (e Endpoint) AddrPort() netip.AddrPort {
	var b [16]byte
	be := binary.BigEndian
	if !e.IsIPv6() {
		be.PutUint32(b[:], e.IP)
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(b[:])), e.Port)
	}
	be.PutUint16(b[:], ipv6Prefix)
	be.PutUint32(b[2:], e.IP)
	copy(b[8:], ipv6Middle)
	be.PutUint16(b[14:], e.Suffix)
	return netip.AddrPortFrom(netip.AddrFrom16(b), e.Port)
}

// IsIPv6 tells the two families apart.
func (e Endpoint) IsIPv6() bool { return e.Suffix != 0 }

// ExtraBytes is how much longer than HeaderBytes the headers of a datagram to or from here are.
func (e Endpoint) ExtraBytes() int {
	if e.IsIPv6() {
		return 20
	}
	return 0
}

// Every home numbers its hosts from 192.168.1.2 up.
const firstPrivate = 192<<24 | 168<<16 | 1<<8 | 2

// IsPrivate reports whether the address is one on a home's own network.
func (e Endpoint) IsPrivate() bool { return !e.IsIPv6() && e.IP>>8 == firstPrivate>>8 }

// IsMulticast reports whether the address is one of the IPv4 groups that stay on a LAN.
func (e Endpoint) IsMulticast() bool { return !e.IsIPv6() && e.IP>>8 == 224<<16 }

// Family says which kinds of address a host has.
type Family uint8

const (
	IPv4 Family = iota
	IPv6
	Dual
)

// Reaches reports whether a host of this family can exchange datagrams with e.
func (f Family) Reaches(e Endpoint) bool { return f == Dual || (f == IPv6) == e.IsIPv6() }

// Sharing is a host's place among those that share a public IPv4 address and an
// IPv6 prefix. The zero value is a host that shares nothing.
type Sharing struct {
	// PerAddress hosts share the address. Each run of PerLine of them shares a line too.
	PerAddress, PerLine uint16
	// Member numbers this host among them, from 0.
	Member uint16
}

// SharesLine reports whether the host is on a LAN with others.
func (s Sharing) SharesLine() bool { return s.PerLine > 1 }

// SharesAddress is also true of every host that shares a line.
func (s Sharing) SharesAddress() bool { return s.PerAddress > 1 }

// OnLine numbers the host among those of its line, from 0.
func (s Sharing) OnLine() int { return int(s.Member % max(s.PerLine, 1)) }

// FirstOnLine is the lowest member that is on the host's line.
func (s Sharing) FirstOnLine() int { return int(s.Member) - s.OnLine() }

// portsEach is the length of the block of outer ports that each member has to
// itself, as behind a carrier's NAT.
func (s Sharing) portsEach() int { return (1<<16 - firstPort) / int(max(s.PerAddress, 1)) }

// MemberAt returns the member that an endpoint at the shared address, or on this
// host's LAN, leads to. It may be one that does not exist.
func (s Sharing) MemberAt(e Endpoint) int {
	switch {
	case e.IsPrivate():
		return s.FirstOnLine() + int(int32(e.IP-firstPrivate))
	case e.IsIPv6():
		return int(e.Suffix) - 1
	}
	return (int(e.Port) - firstPort) / s.portsEach()
}
