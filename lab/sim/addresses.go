package sim

import (
	"math"
	"net/netip"
	"slices"

	"umbra/internal/net/forward"
	"umbra/internal/net/wire"
	"umbra/lab/check"
	"umbra/lab/netmodel"
)

// A public address has the ID of its first host in the low three bytes. The first
// byte changes when it is readdressed. A peer's port follows from its seat.
const (
	firstNetwork = 11
	networks     = 89
	hostMask     = 1<<24 - 1
	firstPort    = 7000
)

func addressOf(id check.HostID, moves int) uint32 {
	return uint32(firstNetwork+moves%networks)<<24 | uint32(id)
}

// sharedAddress lists the hosts behind one public address.
type sharedAddress struct {
	netmodel.Sharing
	members []*host // nil for one that has not come yet
}

// A farEnd is what a sender must know of any other host. It is kept apart from
// the hosts and small, because every packet looks one up.
type farEnd struct {
	id, line check.HostID
	onLine   uint8  // its place in the household of its line's first host
	shared   bool   // others are behind the address that has its ID
	quality  uint16 // an index into world.qualities
}

// notAlone stands in world.loners for a host that needs its whole farEnd.
const notAlone = math.MaxUint8

// farEndAt finds the host that an endpoint leads to from h.
func (h *host) farEndAt(to netmodel.Endpoint) (far farEnd, ok bool) {
	s, id, sharing := h.sim, check.HostID(to.IP&hostMask), h.router.Sharing
	if to.IsPrivate() {
		if id = check.HostID(h.router.Public & hostMask); !h.router.OnLAN(to) {
			return far, false
		}
	}
	if int(id) >= len(s.farEnds) {
		return far, false
	}
	if quality := s.loners[id]; quality != notAlone {
		return farEnd{id: id, line: id, quality: uint16(quality)}, true
	}
	if far = s.farEnds[id]; !far.shared {
		return far, true
	}
	address := s.shared[id]
	if !to.IsPrivate() {
		sharing = address.Sharing
	}
	member := sharing.MemberAt(to)
	if member < 0 || member >= len(address.members) || address.members[member] == nil {
		return far, false
	}
	return s.farEnds[address.members[member].id], true
}

// originAddress is the origin's IPv4 address.
func (s *simulation) originAddress() netip.AddrPort {
	return netmodel.Endpoint{IP: addressOf(check.OriginHost, s.hostSpecs[check.OriginHost].moves), Port: firstPort}.AddrPort()
}

// inIPv6 returns the origin's IPv6 address, given its IPv4 address.
func inIPv6(origin netip.AddrPort) netip.AddrPort {
	e := netmodel.EndpointOf(origin)
	e.Suffix = 1
	return e.AddrPort()
}

// origins is what the names in the link resolve to, given the origin's IPv4 address.
func (s *simulation) origins(origin netip.AddrPort) []netip.AddrPort {
	origins := []netip.AddrPort{origin}
	if s.scenario.Backup != nil {
		origins = append(origins, backupAddress)
	}
	if s.scenario.HasIPv6() {
		for _, addr := range origins {
			origins = append(origins, inIPv6(addr))
		}
	}
	return s.withDoors(origins)
}

// withDoors puts doors in the place of a hidden origin's addresses. A hidden first origin names the backup's doors before there is a backup.
func (s *simulation) withDoors(origins []netip.AddrPort) []netip.AddrPort {
	var first, backup []netip.AddrPort
	if s.hidden[check.OriginHost] {
		first = s.doors(forward.First)
	}
	if s.hidden[check.BackupHost] || first != nil && s.scenario.Backup == nil {
		backup = s.doors(forward.Backup)
	}
	doors, open := forward.InLinkOrder(first, backup), slices.DeleteFunc(origins, s.isHiddenOrigin)
	if first == nil {
		return append(open, doors...)
	}
	return append(doors, open...)
}

// lineName tells the host's line from the others at its address, as its router's hardware address would.
func (h *host) lineName() wire.Line { return wire.Line(h.router.FirstOnLine() + 1) }
