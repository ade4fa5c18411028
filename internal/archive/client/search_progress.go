package client

import (
	"net/netip"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
)

// maxWitnesses are the first keepers of a search, with which each later one is compared.
const maxWitnesses = 8

// progress is how far a search has read each keeper. That a page has all the matches up to some place is only the keeper's
// word. So others are read from where two hosts have got to, and what one leaves out comes from the next.
type progress struct {
	of        map[netip.AddrPort]catalogue.Heads
	witnesses []netip.AddrPort
	excused   map[netip.AddrPort]bool // too slow to read what others have given, so their word confirms nothing
	agreed    catalogue.Heads
	compared  bool // two hosts have answered
}

func newProgress() progress {
	return progress{of: map[netip.AddrPort]catalogue.Heads{}, excused: map[netip.AddrPort]bool{}, agreed: catalogue.Heads{}}
}

// trust takes the word of the origin, or of the peer's own catalogue.
func (p *progress) trust(reached catalogue.Heads) { p.agreed = p.agreed.Furthest(reached) }

// note takes the word of a keeper.
func (p *progress) note(keeper netip.AddrPort, reached catalogue.Heads) {
	if p.excused[keeper] {
		return
	}
	if p.of[keeper] == nil && len(p.witnesses) < maxWitnesses {
		p.witnesses = append(p.witnesses, keeper)
	}
	p.of[keeper] = p.next(keeper).Furthest(reached)
	for _, other := range p.witnesses {
		if !sameHost(keeper, other) {
			p.agreed, p.compared = p.agreed.Furthest(shared(p.of[keeper], p.of[other])), true
		}
	}
}

// next returns where to go on reading a peer.
func (p *progress) next(peer netip.AddrPort) catalogue.Heads { return p.agreed.Furthest(p.of[peer]) }

// shared returns the entries that both have.
func shared(a, b catalogue.Heads) catalogue.Heads {
	both := catalogue.Heads{}
	for run, count := range a {
		if count = min(count, b[run]); count > 0 {
			both[run] = count
		}
	}
	return both
}

func sameHost(a, b netip.AddrPort) bool { return a == b || placement.SameNetwork(a.Addr(), b.Addr()) }
