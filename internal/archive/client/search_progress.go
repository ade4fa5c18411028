package client

import (
	"maps"
	"net/netip"
	"slices"

	"umbra/internal/archive/catalogue"
	"umbra/internal/archive/placement"
	"umbra/internal/archive/rpc"
	"umbra/internal/net/identity"
)

// maxWitnesses are the first keepers of a search, with which each later one is compared.
const maxWitnesses = 8

// answerer is a peer that has answered, with the key that its handshake proved. A link gives addresses without keys.
type answerer struct {
	rpc.Contact
	key identity.Key
}

// apart reports whether two peers can confirm each other. One keeper may have an address in each family, and show another key at each.
func (a answerer) apart(b answerer) bool {
	return a.key != b.key && a.Addr.Addr().Is4() == b.Addr.Addr().Is4() && !sameHost(a.Addr, b.Addr)
}

// progress is how far a search has read each keeper. That a page has all the matches up to some place is only the keeper's
// word. So others are read from where two hosts have got to, and what one leaves out comes from the next.
type progress struct {
	of       map[netip.AddrPort]catalogue.Heads
	heard    []answerer              // in the order of their first answers
	furthest []rpc.Contact           // those that have taken the search further than any before them
	excused  map[netip.AddrPort]bool // too slow to read what others have given
	agreed   catalogue.Heads
	compared bool // two hosts have answered
}

func newProgress() progress {
	return progress{of: map[netip.AddrPort]catalogue.Heads{}, excused: map[netip.AddrPort]bool{}, agreed: catalogue.Heads{}}
}

// trust takes the word of the origin, of the peer's own catalogue, or of the signed logs.
func (p *progress) trust(reached catalogue.Heads) { p.agreed = p.agreed.Furthest(reached) }

// retract takes back everybody's word for some logs, beyond the given places.
func (p *progress) retract(to catalogue.Heads) {
	lowered := func(heads catalogue.Heads) catalogue.Heads {
		heads = maps.Clone(heads)
		for log, count := range heads {
			if limit, found := to[log]; found {
				heads[log] = min(count, limit)
			}
		}
		return heads
	}
	p.agreed = lowered(p.agreed)
	for keeper, heads := range p.of {
		p.of[keeper] = lowered(heads)
	}
}

// note takes the word of a keeper.
func (p *progress) note(keeper answerer, reached catalogue.Heads) {
	if p.excused[keeper.Addr] {
		return
	}
	if p.of[keeper.Addr] == nil {
		p.heard = append(p.heard, keeper)
	}
	p.of[keeper.Addr] = p.next(keeper.Addr).Furthest(reached)
	for _, other := range p.heard[:min(len(p.heard), maxWitnesses)] {
		if keeper.apart(other) {
			p.agreed, p.compared = p.agreed.Furthest(shared(p.of[keeper.Addr], p.of[other.Addr])), true
		}
	}
}

// next returns where to go on reading a peer.
func (p *progress) next(peer netip.AddrPort) catalogue.Heads { return p.agreed.Furthest(p.of[peer]) }

// searched returns how far a page confirms each log. It confirms none in which it began beyond next, since it passed over entries there.
func (p *progress) searched(got page) catalogue.Heads {
	next, whole := p.next(got.from.Addr), catalogue.Heads{}
	for log, count := range got.Reached {
		if got.began[log] <= next[log] {
			whole[log] = count
		}
	}
	return whole
}

// hasHeard reports whether a keeper on that host has answered.
func (p *progress) hasHeard(c rpc.Contact) bool {
	return slices.ContainsFunc(p.heard, func(a answerer) bool { return sameHost(a.Addr, c.Addr) })
}

// unconfirmed returns the keepers on whose word a search may rest, the furthest first.
func (p *progress) unconfirmed() []rpc.Contact {
	keepers := slices.Clone(p.furthest)
	slices.Reverse(keepers)
	return keepers
}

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
