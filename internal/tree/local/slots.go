package local

import (
	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/tree/ledger"
	"umbra/internal/tuning"
)

// Limits are what differs between the ways in which a viewer and an origin serve children.
type Limits struct {
	// Reserve is the share of the upload that is not counted for slots.
	Reserve            float64
	MinSlots, MaxSlots int
	// MaxChildren bounds the children of both pictures together.
	MaxChildren int
	// MaxClients bounds the peers that use the node as their standby, and also those that use it as their rendezvous peer.
	MaxClients int
	// Lends says that the slots are only for viewers that must move, and not for joiners or climbers.
	Lends bool
}

// The limits of each kind of node.
var (
	LeafLimits    = Limits{}
	BrowserLimits = Limits{MaxSlots: tuning.BrowserSlots, MaxChildren: tuning.BrowserChildren, MaxClients: tuning.BrowserClients}
	ViewerLimits  = Limits{MaxSlots: tuning.MaxSlots, MaxChildren: tuning.MaxSlots, MaxClients: tuning.MaxClients}
	OriginLimits  = Limits{Reserve: tuning.OriginReserve, MinSlots: 1, MaxSlots: tuning.MaxSlots, MaxChildren: tuning.MaxSlots, MaxClients: 2 * tuning.MaxClients}
)

// SlotsIn returns how many children an upload feeds if each takes cost times the stream's rate.
func (n *Node) SlotsIn(upload unit.Rate, cost float64) int {
	return n.slotsOf(upload.Times(1-n.Limits.Reserve), cost)
}

// slotsOf is SlotsIn for a rate that has no reserve to be taken off.
func (n *Node) slotsOf(rate unit.Rate, cost float64) int {
	if n.Rate == 0 || n.Conns.NAT.Traits().OverTCP {
		return 0
	}
	most := n.Limits.MaxSlots
	if n.Small() {
		most = n.Limits.MaxChildren
	}
	return min(int(rate/tuning.Feed(n.Rate, cost)), most)
}

// budget returns the upload that is counted for slots.
func (n *Node) budget() unit.Rate {
	upload := n.Uplink.Capacity()
	return n.allowedUpload(upload.Times(1-n.Limits.Reserve) - n.keptForOrigin(upload))
}

// slotsBeside returns how many children the node's upload feeds beside so many of the counterpart's.
func (n *Node) slotsBeside(others int, cost float64) int {
	return n.slotsLeft(n.budget(), others, cost)
}

// offeredBeside is slotsBeside, without the refuge.
func (n *Node) offeredBeside(others int, cost float64) int {
	return n.slotsLeft(n.budget()-n.refuge(), others, cost)
}

func (n *Node) slotsLeft(left unit.Rate, others int, cost float64) int {
	if n.BelowPhone {
		return 0
	}
	if others > 0 {
		left -= tuning.Feed(n.Counterpart.Rate, min(cost, n.Tuning.SafeCost)) * unit.Rate(others)
	}
	return max(0, min(n.slotsOf(left, cost), n.Allowed(n.Limits.MaxChildren)-others))
}

// WastedSlots returns how many children of the full picture the node would take, if it were not below a phone.
func (n *Node) WastedSlots() int {
	if !n.BelowPhone || n.Small() || !n.MayRelay() || n.spared() || nat.NeedsOpen(new(n.Conns.NAT.Self())) {
		return 0
	}
	return n.Allowed(n.slotsOf(n.budget(), n.Tuning.SafeCost))
}

// safeCost returns the least that the node counts for a child that it takes for good.
func (n *Node) safeCost() float64 {
	if n.NoHeadroom {
		return n.Tuning.FullCost
	}
	return n.Tuning.SafeCost
}

// UsualSlots returns how many children the node takes while the broadcast has room enough.
func (n *Node) UsualSlots() int { return n.allotted(n.Tuning.SlotCost) }

// SafeSlots returns how many it takes when room is short, or those that it has if they are more and it can keep them.
func (n *Node) SafeSlots() int {
	slots := max(n.Limits.MinSlots, n.allotted(n.safeCost()))
	if booked := n.Account.Counted(); booked > slots {
		return min(booked, n.MostKept())
	}
	return slots
}

// leastKept returns how many children the ledger keeps whatever the upload. It counts those of both pictures toward MinSlots.
func (n *Node) leastKept() int { return max(0, n.Limits.MinSlots-n.counterpartsChildren()) }

// MostKept returns the most children that the node feeds for good, with the free room of both pictures. Only viewers that must move get that far.
func (n *Node) MostKept() int {
	return max(n.leastKept(), n.slotsBeside(n.leftToCounterpart(), n.safeCost()))
}

// ForOrphans returns how many children the node offers to take, if they have lost their parents. One that is in need gets up to MostKept.
// While whole slots are short, a small node offers none of the free ones, because one small child would spoil a slot for the full picture.
func (n *Node) ForOrphans() int {
	if n.spared() {
		return min(n.Account.Counted(), n.MostKept())
	}
	if n.Small() && n.Counterpart.Position.Tight && !n.Conns.NAT.Open() {
		return n.SafeSlots()
	}
	offered := max(n.leastKept(), n.offeredBeside(n.leftToCounterpart(), n.safeCost()))
	return max(offered, min(n.Account.Counted(), n.MostKept()))
}

// MostFed returns how many children the upload carries with nothing to spare.
func (n *Node) MostFed() int {
	return max(n.leastKept(), n.slotsBeside(n.leftToCounterpart(), n.Tuning.FullCost))
}

// UpdateAccount gives the ledger the present budget, and the present cost of a child.
func (n *Node) UpdateAccount() {
	a := n.Account
	a.Cost, a.Slots = tuning.Feed(n.Rate, n.Tuning.FullCost), n.MostKept()
	a.Ledger.Budget = ledger.Budget{Least: n.Full().Limits.MinSlots, Most: n.Allowed(n.Limits.MaxChildren), Unsure: n.Uplink.Unsure()}
	if !n.Conns.NAT.Traits().OverTCP {
		a.Ledger.Budget.Rate = n.budget()
	}
}

// Wanted reports whether the tree is full for some viewers that can reach this node.
func (n *Node) Wanted() bool {
	return n.Position.Full != 0 && n.Position.Full&nat.ServedBy(new(n.Conns.NAT.Self())) != 0
}

// Slots returns how many it takes now.
func (n *Node) Slots() int {
	cost := n.Tuning.SlotCost
	if n.Position.Tight || n.Small() {
		cost = n.safeCost()
	}
	slots := n.allotted(cost)
	if n.KeepsArchiveSlot && slots > originKeepsFull {
		slots--
	}
	return max(n.Limits.MinSlots, slots)
}

// ArchiveSlot returns the upload that seconds which wait on an origin's disk get even while slices wait: one slot, or as much
// of it as the children leave. An origin with only two slots needs the rest to catch its children up, or its tree cannot grow.
func (n *Node) ArchiveSlot() unit.Rate {
	if !n.Archiving || n.SlotsIn(n.Uplink.Capacity(), n.Tuning.SafeCost) <= originKeepsFull {
		return 0
	}
	free := n.budget() - n.Account.Cost*unit.Rate(n.Account.Leases())
	beside, _ := n.Account.Beside()
	return min(free-beside, tuning.Feed(n.Rate, n.Tuning.SafeCost))
}
