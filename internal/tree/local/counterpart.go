package local

import (
	"math"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/nat"
	"umbra/internal/net/wire"
	"umbra/internal/stream/chunk"
	"umbra/internal/tree/reserve"
	"umbra/internal/tuning"
)

// A process that is in both pictures' trees has a node in each, and each is the other's counterpart. They have one uplink, one ledger and one
// knowledge of the NAT. This file says how they divide the free room between their joiners. Orphans of either picture may have all of it.

// originKeepsFull is the number of slots that an origin never gives to the small picture. With fewer, the full tree could hardly change its top.
const originKeepsFull = 2

// viewersPerTopSlot is the number of peers in the full tree for which an origin holds on to one full slot, up to half of them.
const viewersPerTopSlot = 20

// leastServerShare is the least share that a server keeps. Joiners ask servers first, and a rush or a crowd of slow lines
// lives on this for the seconds until the origin has counted it.
const leastServerShare = 0.1

// viewersPerRefuge is the number of peers in the full tree for which a server keeps one stream of refuge, up to its share.
const viewersPerRefuge = 40

// allotment is what the origin has last asked this peer to keep for the small picture.
type allotment struct {
	offered   bool      // the origin sends a small picture
	share     float64   // of the whole slots
	remainder unit.Rate // the least that is worth joining the small tree for; zero if none is
	lot       float64   // by which the peer rounds, from 0 to 1
	run       uint64
	at        unit.Instant
}

// Pair makes n, which is new, the small counterpart of full.
func (n *Node) Pair(full *Node) {
	n.Counterpart, full.Counterpart = full, n
	n.Uplink, n.Conns.Uplink, n.Account = full.Uplink, full.Uplink, full.Account.Ledger.Open()
	n.Conns.Pair(&full.Conns)
}

// Unpair undoes Pair, once n has no children.
func (n *Node) Unpair() {
	n.Account.Close()
	n.Counterpart.Counterpart, n.Counterpart.Conns.Counterpart = nil, nil
}

// Small reports whether the node is in the small picture's tree.
func (n *Node) Small() bool { return n.Conns.Picture == chunk.Small && n.Counterpart != nil }

// Full returns the process's node in the full picture's tree.
func (n *Node) Full() *Node {
	if n.Small() {
		return n.Counterpart
	}
	return n
}

// Allot takes the share that a bulletin of either tree asks for, unless a later one has come.
func (n *Node) Allot(m *wire.SignedBulletin) {
	a := &n.Full().allotment
	if m.Run == a.run && m.Time < a.at {
		return
	}
	if a.lot == 0 && m.Small {
		a.lot = n.Rand.Float64()
	}
	*a = allotment{lot: a.lot, offered: m.Small, share: m.Kept.Share(nat.ServedBy(new(n.Conns.NAT.Self()))), remainder: m.Kept.Remainder, run: m.Run, at: m.Time}
}

// OwesSmall reports whether the small picture's tree needs upload of this node's, which must be the full one.
func (n *Node) OwesSmall() bool {
	if n.spared() || n.Counterpart != nil && n.Counterpart.BelowPhone {
		return false
	}
	cost := n.Tuning.SafeCost
	whole := n.offeredBeside(0, cost)
	remainder := n.budget() - tuning.Feed(n.Rate, cost)*unit.Rate(whole)
	wanted := n.allotment.remainder != 0 && remainder >= n.allotment.remainder && n.Allowed(n.Limits.MaxChildren) > whole
	return n.kept(whole) > 0 || wanted && !nat.NeedsOpen(new(n.Conns.NAT.Self()))
}

// kept returns how many of so many whole slots the full node leaves to the small picture. Each viewer rounds by a lot of its own,
// so that a crowd of small relays keeps the share that is asked for. The origin may be the only relay, so it rounds up.
func (n *Node) kept(whole int) int {
	exact := min(n.allotment.share*float64(whole), n.worthKeeping(whole))
	if n.Position.IsRoot() {
		// The larger the full tree is, the more it needs a broad top, and the more relays there are to carry the small picture.
		forFull := max(originKeepsFull, min(whole/2, int(n.Position.Audience)/viewersPerTopSlot))
		return max(0, min(int(math.Ceil(exact)), whole-forFull))
	}
	if n.allotment.offered && n.Uplink.Declared() && whole >= tuning.ProbedSlots {
		exact = max(exact, leastServerShare*float64(whole))
	}
	return int(exact + n.allotment.lot)
}

// worthKeeping returns how many whole slots small children could fill, before the node has as many children as it takes.
func (n *Node) worthKeeping(whole int) float64 {
	const smallPerWhole = 6 // at the usual rates
	if whole == 0 {
		return 0
	}
	remainder := float64(n.budget()-n.refuge())/float64(tuning.Feed(n.Rate, n.Tuning.SafeCost)) - float64(whole)
	return max(0, float64(n.Limits.MaxChildren-whole)-smallPerWhole*remainder) / (smallPerWhole - 1)
}

// allotted returns the slots of the node's own picture. The full one has the whole slots that are not kept, and the small one all the rest.
func (n *Node) allotted(cost float64) int {
	if n.spared() {
		return 0
	}
	if !n.Small() {
		whole := n.offeredBeside(0, cost)
		if n.Counterpart == nil && !n.allotment.offered {
			return whole
		}
		return min(whole-n.kept(whole), n.offeredBeside(n.counterpartsChildren(), cost))
	}
	if n.Retiring {
		return 0
	}
	full := n.Counterpart
	whole := full.offeredBeside(0, full.safeCost())
	return n.offeredBeside(max(whole-full.kept(whole), full.Limits.MinSlots, n.counterpartsChildren()), cost)
}

// refuge returns the upload that a server in the link keeps for orphans which nobody else has taken, while room is short.
func (n *Node) refuge() unit.Rate {
	full := n.Full()
	if !full.Named || !full.allotment.offered || !full.Position.Tight {
		return 0
	}
	return min(n.budget().Times(n.Tuning.Refuge), full.Rate.Times(float64(full.Position.Audience)/viewersPerRefuge))
}

func (n *Node) counterpartsChildren() int {
	if n.Counterpart == nil {
		return 0
	}
	return n.Counterpart.Account.Counted()
}

// leftToCounterpart returns how many of the counterpart's slots no orphan of this node's may have. The full picture's whole tree hangs
// on an origin's last slot, so that stays free even while it has no child there, unless the small picture would then have none.
func (n *Node) leftToCounterpart() int {
	if full := n.Counterpart; n.Small() && full.offeredBeside(0, full.safeCost()) > full.Limits.MinSlots {
		return max(n.counterpartsChildren(), full.Limits.MinSlots)
	}
	return n.counterpartsChildren()
}

// OnlyForStrict reports whether the node is an open host in the small tree, and only the viewers that need such a host are short of room there.
func (n *Node) OnlyForStrict() bool {
	return n.Small() && n.Position.Short&(wire.StrictIPv4.Set()|wire.OverIPv4.Set()) == wire.StrictIPv4.Set() && n.Conns.NAT.Open()
}

// StrictArePressed reports whether the origin wants more kept for the small picture at open hosts than elsewhere.
func (n *Node) StrictArePressed() bool {
	return n.Bulletins.Signed != nil && reserve.Pressed(&n.Bulletins.Signed.Kept).Has(wire.StrictIPv4)
}

// SpareUpload returns the upload that the children of both pictures leave.
func (n *Node) SpareUpload() unit.Rate {
	spare := n.Uplink.Capacity() - n.streaming()
	if n.Counterpart != nil {
		spare -= n.Counterpart.streaming()
	}
	return spare
}

func (n *Node) streaming() unit.Rate {
	return n.Rate.Times(tuning.WireCost * float64(n.Account.Leases()))
}

// ParentQueue returns the longer of the delays that the process's datagrams meet on the way to its parents.
func (n *Node) ParentQueue() time.Duration {
	if n.Counterpart == nil {
		return n.Position.Queue
	}
	return max(n.Position.Queue, n.Counterpart.Position.Queue)
}
