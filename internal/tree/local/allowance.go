package local

import (
	"umbra/internal/base/unit"
	"umbra/internal/tuning"
)

// Relaying says whether a viewer may feed others now.
type Relaying uint8

// A phone begins Stopped, and any other viewer Relays.
const (
	// Relays means that the viewer may take children.
	Relays Relaying = iota
	// HandsOver means that it takes none, and feeds those that it has only while they move. That suits a hidden page, or a low battery.
	HandsOver
	// Stopped means that it sends its children nothing more. That suits a phone which has gone over to mobile data.
	Stopped
)

// Allowance is what a viewer's device lets it give, in both pictures together. The zero value sets no bound.
type Allowance struct {
	Relaying Relaying
	Since    unit.Instant // when that last changed
	// Phone says that the viewer may be locked at any moment. It feeds only leaves, with at most tuning.PhoneCopies.
	Phone bool
	// NoProbes says that the upload must not be spent on measuring it either, since it may be mobile data or its owner has said no.
	NoProbes bool
	// Copies, unless it is nil, is the number of full copies that the processor can send.
	Copies *int
}

// smallPerCopy is the number of small children that take the packets of one full copy.
const smallPerCopy = 4

// copies returns the most full copies that the viewer may send, if there is such a bound.
func (a *Allowance) copies() (most int, bounded bool) {
	switch {
	case a.Relaying != Relays:
		return 0, true
	case a.Copies != nil && (!a.Phone || *a.Copies < tuning.PhoneCopies):
		return *a.Copies, true
	}
	return tuning.PhoneCopies, a.Phone
}

// allowedUpload returns upload, or what the allowance leaves of it.
func (n *Node) allowedUpload(upload unit.Rate) unit.Rate {
	full := n.Full()
	if most, bounded := full.Allowance.copies(); bounded {
		return min(upload, tuning.Feed(full.Rate, full.Tuning.SafeCost)*unit.Rate(most))
	}
	return upload
}

// Allowed returns slots, or as many children as the node's line and its device allow, if that is less.
func (n *Node) Allowed(slots int) int {
	full := n.Full()
	if most, bounded := full.Allowance.copies(); bounded {
		slots = min(slots, most*smallPerCopy)
	}
	if full.MostChildren != nil {
		return min(slots, *full.MostChildren)
	}
	return slots
}

// MayRelay reports whether the node is of a kind that relays, and is allowed to now.
func (n *Node) MayRelay() bool {
	return n.Limits.MaxSlots > 0 && n.Full().Allowance.Relaying == Relays
}

// IsPhone reports whether the node runs on a phone.
func (n *Node) IsPhone() bool { return n.Full().Allowance.Phone }

// spared reports whether the node offers nothing because it is a phone, and others have ample room. The children that it has are asked to move.
func (n *Node) spared() bool { return n.IsPhone() && !n.Full().Position.Tight }
