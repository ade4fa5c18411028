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

	"github.com/jackpal/gateway"

	"umbra/internal/base/machine"
	"umbra/internal/net/wire"
)

// Name returns a short hash of what identifies the line: the router's hardware address, or the
// machine's identity if the computer is on no LAN. It is zero if the router is not known.
// The salt should be the broadcast's key, so that the name cannot follow a viewer to other broadcasts.
func Name(salt []byte) wire.Line {
	own, err := net.InterfaceAddrs()
	if err == nil && !slices.ContainsFunc(own, hasNeighbours) {
		return hash(salt, []byte(cmp.Or(machine.Given(), machine.ID())))
	}
	router, err := gateway.DiscoverGateway()
	if router = router.To4(); err != nil || router == nil {
		return 0
	}
	return hash(salt, hardwareAddress(netip.AddrFrom4([4]byte(router))))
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
