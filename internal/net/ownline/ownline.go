// Package ownline names the line by which this computer reaches the internet. Behind a carrier's NAT many
// lines have one public address, and the name lets the origin tell them from viewers who share one line.
package ownline

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/jackpal/gateway"

	"umbra/internal/base/machine"
	"umbra/internal/net/wire"
)

// A router's hardware address is waited for up to routerAnswersIn, which allows for the system to ask twice.
const (
	routerAnswersIn = 1500 * time.Millisecond
	lookEvery       = 5 * time.Millisecond
)

// Name returns a short hash of what identifies the line: the router's hardware address, or the
// machine's identity if the computer is on no LAN. It is zero if the router is not known.
// The salt should be the broadcast's key, so that the name cannot follow a viewer to other broadcasts.
// If the system has not spoken to the router lately, an empty datagram to one of the origins makes it do so.
func Name(salt []byte, origins []netip.AddrPort) wire.Line {
	own, err := net.InterfaceAddrs()
	if err == nil && !slices.ContainsFunc(own, hasNeighbours) {
		return hash(salt, []byte(cmp.Or(machine.Given(), machine.ID())))
	}
	router, err := gateway.DiscoverGateway()
	if router = router.To4(); err != nil || router == nil {
		return 0
	}
	return hash(salt, routerAddress(netip.AddrFrom4([4]byte(router)), origins))
}

// routerAddress returns the router's hardware address, or nil.
func routerAddress(router netip.Addr, origins []netip.AddrPort) net.HardwareAddr {
	address := hardwareAddress(router)
	if len(address) > 0 || !slices.ContainsFunc(origins, nudge) {
		return address
	}
	for waited := time.Duration(0); waited < routerAnswersIn; waited += lookEvery {
		time.Sleep(lookEvery)
		if address = hardwareAddress(router); address == nil || len(address) > 0 {
			break // the system is not asking the router, or has its answer
		}
	}
	return address
}

// nudge sends an empty datagram to an origin whose way may lead through the router, and reports whether it did.
func nudge(origin netip.AddrPort) bool {
	if !origin.Addr().Is4() || origin.Addr().IsLoopback() {
		return false
	}
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(origin))
	if err != nil {
		return false
	}
	defer conn.Close()
	_, err = conn.Write(nil)
	return err == nil
}

// hasNeighbours reports whether an address of this computer is on a network with room for other computers besides a router.
func hasNeighbours(a net.Addr) bool {
	prefix, err := netip.ParsePrefix(a.String())
	return err == nil && prefix.Addr().IsGlobalUnicast() && prefix.Bits() < prefix.Addr().BitLen()-2
}

func hash(salt, identity []byte) wire.Line {
	if len(identity) == 0 {
		return 0
	}
	sum := sha256.Sum256(slices.Concat(salt, identity))
	return wire.Line(binary.BigEndian.Uint16(sum[:]))
}
