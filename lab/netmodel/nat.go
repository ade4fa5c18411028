package netmodel

import "time"

const (
	// MappingLife is how long a NAT keeps a flow after the last datagram sent
	// out on it. Incoming traffic does not refresh it. This is the short end
	// of what home routers do.
	MappingLife = 30 * time.Second
	// maxFlows bounds a NAT's table. Past it, new flows are dropped.
	maxFlows = 16384
	// Outer ports are drawn from firstPort up.
	firstPort = 1024
)

// flow names a conversation by one of this host's ports and the far end.
type flow struct {
	far  Endpoint
	port uint16
}

type mapping struct {
	expires time.Duration
	inner   uint16
}

// NAT is a home router that lets nothing in unasked: a datagram gets in only
// from an address and port that the host sent to lately. A cone NAT shows
// every far end the same outer port for one inner port. A symmetric one draws
// a new port for each. Neither keeps the inner port's number.
//
// It allocates only when its table grows.
type NAT struct {
	symmetric    bool
	forwards     bool // each port that the host has sent from stays open to anyone
	keepsPorts   bool // it is a firewall, which filters and does not translate
	first, ports int  // the block that outer ports are drawn from
	dice         dice
	mappings     map[flow]mapping // by outer port
	outer        map[flow]uint16  // by inner port; a cone leaves the far end zero
	sweepAt      time.Duration
}

// NewNAT returns a NAT with no flows. Replacing a host's NAT with a new one
// models a router that restarted.
func NewNAT(symmetric bool, seed uint64) *NAT {
	return &NAT{symmetric: symmetric, first: firstPort, ports: 1<<16 - firstPort, dice: dice(seed), mappings: map[flow]mapping{}, outer: map[flow]uint16{}}
}

// Out opens or refreshes the flow from an inner port to a far end, and returns
// the outer port that the far end sees. It returns false if the table is full.
func (n *NAT) Out(now time.Duration, inner uint16, to Endpoint) (outer uint16, ok bool) {
	if n.forwards {
		to, now = Endpoint{}, 0 // one flow stands for all far ends, and never expires
	}
	if now >= n.sweepAt {
		n.sweep(now)
	}
	key := n.outerKey(inner, to)
	outer, known := n.outer[key]
	m, open := n.mappings[flow{to, outer}]
	if !open && len(n.mappings) >= maxFlows {
		return 0, false
	}
	if !known || n.symmetric && m.expires <= now {
		delete(n.mappings, flow{to, outer})
		if outer, ok = n.freePort(inner, to); !ok {
			return 0, false
		}
		n.outer[key] = outer
	}
	n.mappings[flow{to, outer}] = mapping{expires: now + MappingLife, inner: inner}
	return outer, true
}

// In returns the inner port for a datagram that arrives at an outer port, or
// false if the NAT drops it.
func (n *NAT) In(now time.Duration, from Endpoint, outer uint16) (inner uint16, ok bool) {
	if n.forwards {
		from, now = Endpoint{}, 0
	}
	m := n.mappings[flow{from, outer}]
	return m.inner, m.expires > now
}

func (n *NAT) outerKey(inner uint16, to Endpoint) flow {
	if n.symmetric {
		return flow{to, inner}
	}
	return flow{port: inner}
}

// freePort draws an outer port that is not in use towards the far end, and on
// a cone belongs to no other inner port. It gives up when the block seems full.
func (n *NAT) freePort(inner uint16, to Endpoint) (port uint16, ok bool) {
	if n.keepsPorts {
		return inner, true
	}
	for range n.ports {
		port := uint16(n.first + int(n.dice.next()%uint64(n.ports)))
		_, used := n.mappings[flow{to, port}]
		if !n.symmetric {
			for _, p := range n.outer {
				used = used || p == port
			}
		}
		if !used {
			return port, true
		}
	}
	return 0, false
}

// sweep forgets expired flows, and the outer ports that no flow uses any more.
// The result does not depend on the order of the maps.
func (n *NAT) sweep(now time.Duration) {
	n.sweepAt = now + MappingLife
	clear(n.outer)
	for f, m := range n.mappings {
		if m.expires <= now {
			delete(n.mappings, f)
		} else {
			n.outer[n.outerKey(m.inner, f.far)] = f.port
		}
	}
}
