package local

import (
	"net/netip"
	"slices"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// Position is what a node knows of its place in the tree. A viewer learns it from its parent's
// heartbeats and the bulletins, and the origin decides it. Both pass it on in heartbeats of their own, which share
// its slices, so those are never changed in place.
type Position struct {
	// Path leads from the origin to this node. An orphan keeps its last one.
	Path     []identity.Tag
	Audience uint32
	// Demand is how many permits a second the parent wants from this subtree.
	Demand wire.ByClass[uint32]
	// Tight says that a class which can reach this node has little room, so the node fills more of its upload.
	Tight bool
	// Short holds the classes whose permits only the origin gives to joiners.
	Short wire.ReachClasses
	// Full holds those that have little more than their reserve. Relays then give up their margins for them.
	Full wire.ReachClasses
	// Scarce holds the classes that have so little room that others should leave the relays which they can reach.
	Scarce wire.ReachClasses
	// OnTrial says that the node's place, or an ancestor's, is still another's. No joiner here or below starts to play then.
	OnTrial    bool
	TrialBegan unit.Instant
	// CalmUntil is when the branch may plan moves again after a repair.
	CalmUntil unit.Instant
	// Queue is the delay that this node's datagrams meet on the way to its parent.
	Queue time.Duration
	// Outside lists peers outside this node's subtree.
	Outside OfferList
	// Keepers are a few of the archive's, so that a viewer knows some without asking the origin.
	Keepers []netip.AddrPort
}

// Depth returns the number of hops from the origin.
func (p *Position) Depth() int { return max(0, len(p.Path)-1) }

// MostDemand returns the highest demand for any class.
func (p *Position) MostDemand() uint32 { return slices.Max(p.Demand[:]) }

// IsRoot reports whether the node is at the top of the tree.
func (p *Position) IsRoot() bool { return len(p.Path) == 1 }

// SetKeepers replaces the keepers with those of addrs that the node may contact, if there are any.
func (n *Node) SetKeepers(addrs []netip.AddrPort) {
	if slices.Equal(addrs, n.Position.Keepers) {
		return
	}
	addrs = slices.DeleteFunc(slices.Clone(addrs), func(a netip.AddrPort) bool { return !n.Conns.MayContact(a) })
	if len(addrs) > 0 {
		n.Position.Keepers = addrs
	}
}

// Follow takes the node's position from its parent's heartbeat, and reports whether the children should hear of it at once.
func (n *Node) Follow(now unit.Instant, m *wire.Heartbeat) (news bool) {
	p := &n.Position
	moved := !slices.Equal(p.Path[:p.Depth()], m.Path)
	if moved {
		p.Path = append(slices.Clip(m.Path), n.ID.Tag())
		p.Outside.Clear()
	}
	news = moved || slices.Max(m.Demand[:]) > 2*p.MostDemand()+tuning.UrgentDemand
	p.Demand, p.Queue = m.Demand, m.Queue
	p.CalmUntil = max(p.CalmUntil, now.Add(min(m.Calm, tuning.CalmFor)))
	p.Outside.Add(now, m.Outside)
	return news
}

// Closed returns the classes whose permits only the origin gives to a joiner that brings no room.
func (n *Node) Closed() wire.ReachClasses { return n.Position.Short &^ n.Bulletins.Newest.Enough }

// LateLikeAll reports whether the whole crowd is about as late as a node with the given lateness. No other parent would be far
// enough ahead then, and a search would take the little upload with which the tree catches up.
func (n *Node) LateLikeAll(lateness time.Duration) bool {
	delay := n.Bulletins.Newest.Delay
	return delay != 0 && lateness < delay+tuning.SlowLead
}
