package downstream

import (
	"cmp"

	"umbra/internal/base/unit"
	"umbra/internal/net/lane"
)

// Pair has the children of d and other, whose nodes are twins, take turns at their one uplink.
func (d *Downstream) Pair(other *Downstream) {
	d.setTwin(other)
	other.setTwin(d)
}

func (d *Downstream) setTwin(twin *Downstream) {
	d.twin, d.sender.twin, d.mover.twin, d.Subtree.twin = twin, &twin.sender, &twin.mover, &twin.Subtree
}

// Unpair undoes Pair, once d has no children.
func (d *Downstream) Unpair() {
	left := d.twin
	left.twin, left.sender.twin, left.mover.twin, left.Subtree.twin = nil, nil, nil, nil
}

// Feeds reports whether the node or its twin has children.
func (d *Downstream) Feeds() bool {
	return d.Children.Len() > 0 || d.twin != nil && d.twin.Children.Len() > 0
}

// HeardAt returns when a child of the node or of its twin was last heard. It is zero if they have none.
func (d *Downstream) HeardAt() (last unit.Instant) {
	for _, picture := range [...]*Downstream{d, cmp.Or(d.twin, d)} {
		for _, ch := range picture.Children.list {
			last = max(last, ch.link.HeardAt)
		}
	}
	return last
}

// tellUplink says how badly the uplink is needed, and lets a figure that was cut grow back. The full node speaks for both.
func (d *Downstream) tellUplink(now unit.Instant) {
	n := d.node
	if n.Small() {
		return
	}
	n.Uplink.Needed = n.Position.Tight && n.ParentQueue() <= lane.StrainQueue
	n.Uplink.NoRoom = n.Bulletins.Newest.Room == 0
	n.Uplink.Starved = d.Children.backlogged(now) || d.twin != nil && d.twin.Children.backlogged(now) || n.SlotsIn(n.Uplink.Capacity(), n.Tuning.SafeCost) == 0
	n.Uplink.Heal(now)
}
