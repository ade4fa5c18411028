package tree

import (
	"net/netip"

	"umbra/internal/base/unit"
	"umbra/internal/tree/local"
)

// This file has what package pictures needs to follow a device's allowance.

// Relaying says whether a viewer may feed others now.
type Relaying = local.Relaying

// The values of Relaying.
const (
	Relays    = local.Relays
	HandsOver = local.HandsOver
	Stopped   = local.Stopped
)

// SetRelaying changes the process's allowance, and sends this node's children away unless it Relays.
func (v *Viewer) SetRelaying(now unit.Instant, relaying Relaying) {
	allowance := &v.node.Full().Allowance
	allowance.Relaying, allowance.Since = relaying, now
	v.node.Rounds.Now(now)
	if relaying != Relays {
		v.down.HandOver(now)
	}
	if relaying == Stopped {
		v.down.DropAll(now)
	}
}

// LimitCopies changes the number of full copies that the processor can send. A negative one lifts the limit.
func (v *Viewer) LimitCopies(copies int) {
	if v.node.Allowance.Copies = &copies; copies < 0 {
		v.node.Allowance.Copies = nil
	}
}

// ForbidProbes breaks off and prevents every test of the upload, or allows them again.
func (v *Viewer) ForbidProbes(forbidden bool) { v.node.Allowance.NoProbes = forbidden }

// RoomIsShort reports whether the tree is short of room for viewers that this one could feed.
func (v *Viewer) RoomIsShort() bool { return v.node.Position.Tight }

// RelayedBytes returns the bytes of both pictures that the process has sent to its children over the internet.
func (v *Viewer) RelayedBytes() int64 { return v.node.RelayedBytes }

// PublicAddress returns the viewer's address as others see it. It is zero while that is unknown, or may have changed.
func (v *Viewer) PublicAddress() netip.Addr {
	if own := v.node.Conns.NAT; !own.Disputed() {
		return own.Self().Addr.Addr()
	}
	return netip.Addr{}
}
