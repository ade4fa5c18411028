// Package fabric is the lab's network. Each host is a network namespace whose
// only way out is a TUN device, and a user-space switch carries UDP and TCP between
// the devices under the rules of package netmodel. Switches on several
// machines join through a tunnel. It runs on Linux only.
package fabric

import (
	"net/netip"

	"umbra/lab/netmodel"
)

const (
	// MaxHosts and MaxMachines are what an address has room for.
	MaxHosts    = 1 << 16
	MaxMachines = 254

	// First octets 11 to 90 are ordinary unicast space, so peers treat the
	// addresses as public. They exist only inside the lab's namespaces.
	firstOctet  = 11
	generations = 80
)

// Address is a host's address as other hosts see it. It spells out where the
// host is, so no switch needs a table of the others' hosts: the first octet
// counts its changes of address, the middle two are its number, and the last
// is its machine.
type Address uint32

// AddressOf returns a host's first address.
func AddressOf(host, machine int) Address {
	return Address(firstOctet<<24 | host<<8 | (machine + 1))
}

// Next returns the address that the host gets when its provider changes it.
func (a Address) Next() Address {
	return (firstOctet+(a>>24-firstOctet+1)%generations)<<24 | a&0xffffff
}

// Host is the number of the first host that had this address. Others may share it.
func (a Address) Host() int { return int(a >> 8 & 0xffff) }

func (a Address) machine() int { return int(a&0xff) - 1 }

func (a Address) inLab() bool { return a>>24-firstOctet < generations && a.machine() >= 0 }

// IP converts to the standard type.
func (a Address) IP() netip.Addr {
	return netmodel.Endpoint{IP: uint32(a)}.AddrPort().Addr()
}

// InIPv6 returns the IPv6 address of the first host at this address.
func (a Address) InIPv6() netip.Addr {
	return netmodel.Access{}.Own(uint32(a), true).AddrPort().Addr()
}
