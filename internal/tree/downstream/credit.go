package downstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// smallTrails is about how much later than the full picture the small one is signed. Its leaves have that much less time to lend.
const smallTrails = 1500 * time.Millisecond

// originLends is how far the origin lets its leaves fall behind while it sends a small picture. Those who do not fit
// can turn to that, so those who do are not brought so near a loss that they would turn to it too.
const originLends = 2500 * time.Millisecond

// mayTrail returns how far a leaf may fall behind this node. One that is far away needs more of its time for repairs and for a move.
func (cs *Children) mayTrail(ch *child) time.Duration {
	return cs.leafDelay - tuning.KeptTrips*tuning.Distance(ch.link.RTT)
}

// measure gives the ledger what it decides by: the budget, and each child's times.
func (cs *Children) measure() {
	cs.measureBudget()
	store := cs.node.Store
	for _, ch := range cs.list {
		cs.measureMove(ch)
		ch.lease.SetInHand(cs.mayTrail(ch) - store.Behind(ch.out.Next(store)))
	}
}

func (cs *Children) measureBudget() {
	if cs.node.Counterpart != nil {
		cs.node.Account.Ledger.Refresh()
	}
	cs.node.UpdateAccount()
}

// measureMove allows for the child's distance, and for that of the successor to which it is to move.
func (cs *Children) measureMove(ch *child) {
	ch.lease.MoveTime = tuning.MoveTime + tuning.MoveTrips*tuning.Distance(ch.link.RTT)
	if successor := cs.holderOf(ch.lease.Successor()); successor != nil {
		ch.lease.MoveTime += tuning.MoveTrips * tuning.Distance(successor.link.RTT)
	}
}

// updateCredit notes how far the leaves may fall behind this node. It also lets the node fill its upload to the brim
// once the tree has been full for a while, if its children have kept up and enough of them are leaves to bear a mistake.
func (cs *Children) updateCredit(now unit.Instant, source Source) {
	n := cs.node
	cs.leafDelay = source.InHand(now) - tuning.EnoughToMove
	if n.Small() {
		cs.leafDelay -= smallTrails
	} else if n.Counterpart != nil && n.Position.IsRoot() {
		cs.leafDelay = min(cs.leafDelay, originLends)
	}
	cs.noteLateChild(now, source.InHand(now))
	if !n.Wanted() || n.Position.IsRoot() || cs.backlogged(now) || source.Late(now) {
		cs.steadySince = now
	}
	n.NoHeadroom = now.Sub(cs.steadySince) > tuning.LoanLasts && (n.NoHeadroom || cs.count((*child).leaf) >= tuning.LeavesToFill)
}
