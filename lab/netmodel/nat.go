package netmodel

import (
	"slices"
	"time"
)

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

// A flow is a conversation between one of this host's ports and a far end.
type flow struct {
	far          Endpoint
	expires      time.Duration
	inner, outer uint16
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
	sweepAt      time.Duration
	// flows is searched from the front, to which the busy ones drift. Most hosts have
	// few, and in a large simulation a map's cache misses cost more than the search.
	flows []flow
	few   [8]flow // where flows begins
}

// NewNAT returns a NAT with no flows. Replacing a host's NAT with a new one
// models a router that restarted.
func NewNAT(symmetric bool, seed uint64) *NAT {
	n := &NAT{symmetric: symmetric, first: firstPort, ports: 1<<16 - firstPort, dice: dice(seed)}
	n.flows = n.few[:0]
	return n
}

// find returns the flow with a far end that matches, or nil, and moves it halfway to the front.
func (n *NAT) find(far Endpoint, matches func(*flow) bool) *flow {
	for i := range n.flows {
		if f := &n.flows[i]; f.far == far && matches(f) {
			n.flows[i/2], *f = *f, n.flows[i/2]
			return &n.flows[i/2]
		}
	}
	return nil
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
	f := n.find(to, func(f *flow) bool { return f.inner == inner })
	if f != nil && (!n.symmetric || f.expires > now) {
		f.expires = now + MappingLife
		return f.outer, true
	}
	if f != nil {
		*f, n.flows = n.flows[len(n.flows)-1], n.flows[:len(n.flows)-1]
	}
	if len(n.flows) >= maxFlows {
		return 0, false
	}
	if i := slices.IndexFunc(n.flows, func(f flow) bool { return f.inner == inner }); i >= 0 && !n.symmetric {
		outer = n.flows[i].outer
	} else if outer, ok = n.freePort(inner, to); !ok {
		return 0, false
	}
	n.flows = append(n.flows, flow{to, now + MappingLife, inner, outer})
	return outer, true
}

// In returns the inner port for a datagram that arrives at an outer port, or
// false if the NAT drops it.
func (n *NAT) In(now time.Duration, from Endpoint, outer uint16) (inner uint16, ok bool) {
	if n.forwards {
		from, now = Endpoint{}, 0
	}
	if f := n.find(from, func(f *flow) bool { return f.outer == outer }); f != nil {
		return f.inner, f.expires > now
	}
	return 0, false
}

// freePort draws an outer port that is not in use towards the far end, and on
// a cone belongs to no other inner port. It gives up when the block seems full.
func (n *NAT) freePort(inner uint16, to Endpoint) (port uint16, ok bool) {
	if n.keepsPorts {
		return inner, true
	}
	for range n.ports {
		port := uint16(n.first + int(n.dice.next()%uint64(n.ports)))
		if !slices.ContainsFunc(n.flows, func(f flow) bool { return f.outer == port && (f.far == to || !n.symmetric) }) {
			return port, true
		}
	}
	return 0, false
}

// sweep forgets expired flows, and so the outer ports that no flow uses any more.
func (n *NAT) sweep(now time.Duration) {
	n.sweepAt = now + MappingLife
	n.flows = slices.DeleteFunc(n.flows, func(f flow) bool { return f.expires <= now })
	n.flows = append(n.few[:0], n.flows...) // a joiner has had many more
}
