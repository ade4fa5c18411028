package downstream

import (
	"cmp"

	"umbra/internal/base/unit"
	"umbra/internal/net/identity"
	"umbra/internal/net/lane"
)

// Pair has the children of d and other, whose nodes are counterparts, take turns at their one uplink.
func (d *Downstream) Pair(other *Downstream) {
	d.setCounterpart(other)
	other.setCounterpart(d)
}

func (d *Downstream) setCounterpart(counterpart *Downstream) {
	d.counterpart, d.scheduler.counterpart, d.mover.counterpart, d.Subtree.counterpart = counterpart, &counterpart.scheduler, &counterpart.mover, &counterpart.Subtree
}

// Unpair undoes Pair, once d has no children.
func (d *Downstream) Unpair() {
	left := d.counterpart
	left.counterpart, left.scheduler.counterpart, left.mover.counterpart, left.Subtree.counterpart = nil, nil, nil, nil
}

// Feeds reports whether the node or its counterpart has children.
func (d *Downstream) Feeds() bool {
	return d.Children.Len() > 0 || d.counterpart != nil && d.counterpart.Children.Len() > 0
}

// HeardAt returns when a child of the node or of its counterpart was last heard. It is zero if they have none.
func (d *Downstream) HeardAt() (last unit.Instant) {
	for _, picture := range [...]*Downstream{d, cmp.Or(d.counterpart, d)} {
		for _, ch := range picture.Children.list {
			last = max(last, ch.link.HeardAt)
		}
	}
	return last
}

// ReachedAt returns when a child of the node or of its counterpart last said that more had reached it, and how many peers at least have ever said so.
// One peer is left out.
func (d *Downstream) ReachedAt(except identity.ID) (last unit.Instant, peers int) {
	for _, picture := range [...]*Downstream{d, cmp.Or(d.counterpart, d)} {
		count := 0
		for _, ch := range picture.Children.list {
			if ch.link.gotAt != 0 && ch.id() != except {
				last, count = max(last, ch.link.gotAt), count+1
			}
		}
		peers = max(peers, count)
	}
	return last, peers
}

// tellUplink says how badly the uplink is needed, and lets a figure that was cut grow back. The full node speaks for both.
func (d *Downstream) tellUplink(now unit.Instant) {
	n := d.node
	if n.Small() {
		return
	}
	n.Uplink.Needed = n.Position.Tight && n.ParentQueue() <= lane.StrainQueue
	n.Uplink.NoRoom = n.Bulletins.Newest.Room == 0
	n.Uplink.Starved = d.Children.backlogged(now) || d.counterpart != nil && d.counterpart.Children.backlogged(now) || n.SlotsIn(n.Uplink.Capacity(), n.Tuning.SafeCost) == 0
	n.Uplink.Heal(now)
}
