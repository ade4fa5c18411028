package roster

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"

	"umbra/internal/net/wire"
)

// othersPerNamed is how many other servers it takes, for each that the link names, to leave those only the joiners' first questions.
const othersPerNamed = 2

// Serving returns the servers of a roster that viewers are assigned to. Anybody can enlist, so those
// that the link does not name are called on only as the audience needs them, and the longest listed first.
func Serving(m *wire.Roster, link []netip.AddrPort) []wire.Server {
	var named, others []wire.Server
	for _, s := range m.Servers {
		if slices.Contains(link, s.Addr()) {
			named = append(named, s)
		} else if len(link)+len(others) < int(m.Wanted) {
			others = append(others, s)
		}
	}
	if len(others) >= max(othersPerNamed*len(link), wire.MaxAssigned) {
		return others
	}
	return append(named, others...)
}

// Assign returns the servers for the viewers at a public address, in the order in which they should be tried.
func Assign(host netip.Addr, serving []wire.Server) (assigned []wire.Server) {
	if !host.Is4() {
		return nil
	}
	weights := make([]uint64, 0, wire.MaxAssigned)
	for _, s := range serving {
		weight := affinity(host, s.Addr())
		if i, _ := slices.BinarySearch(weights, weight); i < wire.MaxAssigned {
			kept := min(len(weights), wire.MaxAssigned-1)
			weights, assigned = slices.Insert(weights[:kept], i, weight), slices.Insert(assigned[:kept], i, s)
		}
	}
	return assigned
}

// Rank sorts servers as Assign would.
func Rank(host netip.Addr, servers []netip.AddrPort) {
	slices.SortFunc(servers, func(a, b netip.AddrPort) int { return cmp.Compare(affinity(host, a), affinity(host, b)) })
}

// affinity is the weight of rendezvous hashing, so a server that comes or goes moves only its own addresses.
func affinity(host netip.Addr, entry netip.AddrPort) uint64 {
	const golden = 0x9e3779b97f4a7c15
	sum := uint64(entry.Port())
	for _, addr := range [...][16]byte{host.As16(), entry.Addr().As16(), {}} {
		for half := range slices.Chunk(addr[:], 8) {
			sum = (sum ^ binary.BigEndian.Uint64(half)) * golden
			sum ^= sum >> 32
		}
	}
	return sum
}
