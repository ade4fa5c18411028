// Package forward keeps an origin behind its servers. The origin calls each server and keeps a tunnel to it open. A server has a door,
// which is one more port, for each of the two origins. It passes what arrives there into the tunnel unopened, with the sender's address,
// and sends what the origin answers from the same door. So a door's address serves as the origin's for everything above the socket.
//
// The origin's own address is known only to the two ends of its tunnels. Origin and Server are those ends, and have no I/O and no
// clock, so the simulator runs them too. journal/hidden-origin.md has the design.
package forward

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/net/invite"
)

const (
	// MaxServers is how many an origin calls.
	MaxServers = invite.MaxEntries
	// LinkedServers is how many of them, from the first, have their doors named in the link.
	LinkedServers = invite.MaxOrigins / Seats
	// MaxPort is the highest port of a server that leaves room for its doors.
	MaxPort = 1<<16 - 1 - Seats

	// pingEvery also bounds how long a server goes on sending to an address that the origin has left.
	pingEvery = 200 * time.Millisecond
	// silentAfter lets two pings in a row be lost before the other end counts as gone.
	silentAfter = 700 * time.Millisecond
)

// Seat says which of a broadcast's two origins is meant.
type Seat uint8

// The seats.
const (
	First Seat = iota
	Backup
	Seats = 2
)

// SeatOf returns the backup's seat, or else the first origin's.
func SeatOf(backup bool) Seat {
	if backup {
		return Backup
	}
	return First
}

// Port returns the port of the seat's door on a server that listens on the given one.
func (s Seat) Port(server uint16) uint16 { return server + 1 + uint16(s) }

// DoorAt returns the address of the seat's door on a server.
func (s Seat) DoorAt(server netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(server.Addr(), s.Port(server.Port()))
}

// Doors returns the addresses by which a link names the origin in this seat.
func (s Seat) Doors(servers []invite.Address) (doors []invite.Address) {
	for _, server := range servers[:min(len(servers), LinkedServers)] {
		doors = append(doors, invite.Address{Host: server.Host, Port: s.Port(server.Port)})
	}
	return doors
}

// InLinkOrder joins the two origins' doors. Peers try them in turn, so each differs from the last in its origin, and every second in its server.
// Whichever one of those has failed, one of the first three doors leads to the origin that acts.
func InLinkOrder[T any](first, backup []T) (doors []T) {
	for i := range max(len(first), len(backup)) {
		if i < len(first) {
			doors = append(doors, first[i])
		}
		if i < len(backup) {
			doors = append(doors, backup[(i+1)%len(backup)])
		}
	}
	return doors
}

// ServersIn returns the entry peers of a link whose doors it names too.
func ServersIn(link invite.Link) []invite.Address {
	return slices.DeleteFunc(slices.Clone(link.Entries), func(entry invite.Address) bool {
		return !slices.Contains(link.Origins, invite.Address{Host: entry.Host, Port: First.Port(entry.Port)})
	})
}

// Pass is the secret that the origins share with the operator's servers. The zero value is none.
type Pass = [16]byte

// inFamilyOf returns the first of the addresses that is in the same family as like, or else the first of all, or zero.
func inFamilyOf(like netip.AddrPort, addrs []netip.AddrPort) netip.AddrPort {
	for _, a := range addrs {
		if a.Addr().Is4() == like.Addr().Is4() {
			return a
		}
	}
	if len(addrs) == 0 {
		return netip.AddrPort{}
	}
	return addrs[0]
}
