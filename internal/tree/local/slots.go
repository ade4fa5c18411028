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
	// MaxClients bounds the peers that use the node as their standby, and also those that use it as their assistant.
	MaxClients int
	// Lends says that the slots are only for viewers that must move, and not for joiners or climbers.
	Lends bool
}

// The limits of each kind of node.
var (
	LeafLimits    = Limits{}
	BrowserLimits = Limits{MaxSlots: tuning.BrowserSlots, MaxClients: tuning.BrowserClients}
	ViewerLimits  = Limits{MaxSlots: tuning.MaxSlots, MaxClients: tuning.MaxClients}
	OriginLimits  = Limits{Reserve: tuning.OriginReserve, MinSlots: 1, MaxSlots: tuning.MaxSlots, MaxClients: 2 * tuning.MaxClients}
)

// SlotsIn returns how many children an upload feeds if each takes cost times the stream's rate.
func (n *Node) SlotsIn(upload unit.Rate, cost float64) int {
	if n.Rate == 0 || n.Conns.NAT.Traits().OverTCP {
		return 0
	}
	return min(int(upload.Times(1-n.Limits.Reserve)/tuning.Feed(n.Rate, cost)), n.Limits.MaxSlots)
}

// slotsAt is SlotsIn for the node's own upload, less what other nodes draw from the same ledger.
func (n *Node) slotsAt(cost float64) int {
	drawn, leases := n.Account.Beside()
	slots := n.SlotsIn(n.Uplink.Capacity()-drawn.Times(cost/n.Tuning.FullCost/(1-n.Limits.Reserve)), cost)
	return max(0, min(slots, n.Allowed(n.Limits.MaxSlots)-leases))
}

// UsualSlots returns how many children the node takes while the broadcast has room enough.
func (n *Node) UsualSlots() int { return n.slotsAt(n.Tuning.SlotCost) }

// SafeSlots returns the most that it takes for good: when room is short, and when viewers have lost their parent.
func (n *Node) SafeSlots() int {
	cost := n.Tuning.SafeCost
	if n.Brimful {
		cost = n.Tuning.FullCost
	}
	return max(n.Limits.MinSlots, n.slotsAt(cost))
}

// MostFed returns how many children the upload carries with nothing to spare.
func (n *Node) MostFed() int {
	return max(n.SafeSlots(), n.slotsAt(n.Tuning.FullCost))
}

// UpdateAccount gives the ledger the present budget, and the present cost of a child.
func (n *Node) UpdateAccount() {
	a := n.Account
	a.Cost, a.Slots = tuning.Feed(n.Rate, n.Tuning.FullCost), n.SafeSlots()
	a.Ledger.Budget = ledger.Budget{Least: n.Limits.MinSlots, Most: n.Allowed(n.Limits.MaxSlots), Unsure: n.Uplink.Unsure()}
	if !n.Conns.NAT.Traits().OverTCP {
		a.Ledger.Budget.Rate = n.Uplink.Capacity().Times(1 - n.Limits.Reserve)
	}
}

// Wanted reports whether the tree is full for some viewers that can reach this node.
func (n *Node) Wanted() bool {
	return n.Position.Full != 0 && n.Position.Full&nat.ServedBy(new(n.Conns.NAT.Self())) != 0
}

// Slots returns how many it takes now.
func (n *Node) Slots() int {
	if n.Position.Tight {
		return n.SafeSlots()
	}
	return max(n.Limits.MinSlots, n.UsualSlots())
}

// Allowed returns slots, or MostChildren if that is less.
func (n *Node) Allowed(slots int) int {
	if n.MostChildren == nil {
		return slots
	}
	return min(slots, *n.MostChildren)
}
