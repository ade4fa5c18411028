package local

import "umbra/internal/base/unit"

// PastBudget returns the upload and the number of children that the live pictures and the past may have together.
// The past goes by the same consent as the live stream, and has only what that leaves.
func (n *Node) PastBudget() (unit.Rate, int) {
	if !n.MayRelay() || n.Quitting || n.Conns.NAT.Traits().OverTCP {
		return 0, 0
	}
	budget := n.budget()
	if n.Rate != 0 {
		budget = min(budget, n.Rate.Times(n.Tuning.SafeCost*float64(n.Limits.MaxSlots)))
	}
	return budget, n.Allowed(n.Limits.MaxChildren)
}
