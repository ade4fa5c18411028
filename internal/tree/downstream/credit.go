package downstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// credit is what lets a relay feed more children for a while than its upload carries. A viewer may be several
// seconds late without losing a chunk, and a late leaf delays nobody else. So the leaves take turns at
// what the other children leave, and fall behind together, until the extra children have found other places.
type credit struct {
	shortfall float64       // the children, less the number that the upload carries
	leaves    int           // among those children
	inHand    time.Duration // the sum of how much later each leaf may get
}

// isLeaf reports whether a peer feeds nobody, and never will.
func isLeaf(r *wire.Rank) bool { return r.Size <= 1 && r.Slots == 0 }

func (ch *child) leaf() bool { return isLeaf(&ch.rank) }

func (ch *child) fedInFull() bool { return !ch.suspect() && !ch.urgent }

// mayTrail returns how far a leaf may fall behind this node. One that is far away needs more of its time for repairs and for a move.
func (cs *Children) mayTrail(ch *child) time.Duration {
	return cs.leafDelay - tuning.KeptTrips*tuning.Distance(ch.link.RTT)
}

// credit sums up the children that are being fed in full.
func (cs *Children) credit() credit {
	c := credit{shortfall: -cs.node.Carries()}
	for _, ch := range cs.list {
		if !ch.fedInFull() {
			continue
		}
		c.add(ch.leaf(), cs.mayTrail(ch)-cs.node.Store.Behind(ch.out.Next(cs.node.Store)))
		if ch.victim != nil && ch.victim.leaving() && ch.victim.fedInFull() {
			c.shortfall-- // the two share a slot only for a moment
		}
	}
	return c
}

func (c *credit) add(leaf bool, inHand time.Duration) {
	if c.shortfall++; leaf {
		c.leaves, c.inHand = c.leaves+1, c.inHand+max(0, inHand)
	}
}

// lasts reports whether the leaves can bear the shortfall for the given time.
func (c credit) lasts(d time.Duration) bool {
	return c.shortfall <= tuning.MostLent*float64(c.leaves) && c.shortfall*d.Seconds() <= c.inHand.Seconds()
}

// mayLend reports whether there is credit for one more child. There is none while a child has been told that the upload does not feed it.
func (cs *Children) mayLend(m *wire.Attach) bool {
	if cs.Staying() >= cs.node.MostOnCredit() || cs.count(func(ch *child) bool { return ch.urgent && !ch.suspect() }) > 0 {
		return false
	}
	c, inHand := cs.credit(), cs.leafDelay
	if m.Head != 0 {
		inHand -= cs.node.Store.Behind(cs.node.Store.From(m.Head))
	}
	c.add(isLeaf(&m.Rank), inHand)
	return c.lasts(tuning.LoanLasts)
}

// fit reports whether all the staying children may stay.
func (cs *Children) fit() bool {
	staying := cs.Staying()
	return staying <= cs.node.MostFed() || staying <= cs.node.MostOnCredit() && cs.credit().lasts(tuning.MoveTime)
}

// updateCredit notes how far the leaves may fall behind this node. It also lets the node fill its upload to the brim
// once the tree has been full for a while, if its children have kept up and enough of them are leaves to bear a mistake.
func (cs *Children) updateCredit(now unit.Instant, source Source) {
	n := cs.node
	cs.leafDelay = tuning.LeafLateness - source.Lateness(now)
	cs.noteLateChild(now, source.Lateness(now))
	if !n.Wanted() || n.Position.IsRoot() || cs.backlogged(now) || source.Late(now) {
		cs.steadySince = now
	}
	n.Brimful = now.Sub(cs.steadySince) > tuning.LoanLasts && (n.Brimful || cs.count((*child).leaf) >= tuning.LeavesToFill)
}
