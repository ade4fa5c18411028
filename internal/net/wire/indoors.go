package wire

import (
	"encoding/binary"
	"net/netip"

	"umbra/internal/net/identity"
)

// indoors holds the addresses that stand for paths inside a building. The internet discards them,
// and their scope is Unusable, so a node never sends to one that a peer has named.
var indoors = netip.MustParsePrefix("100::/64")

// IndoorAddr returns the address under which a node knows its local path to a peer. Only the node's own carrier knows where that leads.
func IndoorAddr(peer identity.ID) netip.AddrPort {
	b := indoors.Addr().As16()
	binary.BigEndian.PutUint64(b[8:], uint64(peer.Name))
	return netip.AddrPortFrom(netip.AddrFrom16(b), 1)
}

// IsIndoors reports whether addr is an IndoorAddr.
func IsIndoors(addr netip.AddrPort) bool { return addr.Port() == 1 && indoors.Contains(addr.Addr()) }

// Card is what one screen's carrier needs to find another on their local network. The tree passes it on unread.
type Card []byte

// MaxCard is the most bytes in a Card.
const MaxCard = 400
