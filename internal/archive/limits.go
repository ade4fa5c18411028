package archive

import (
	"umbra/internal/archive/keeper"
	"umbra/internal/archive/membership"
	"umbra/internal/archive/placement"
)

// Limits are what an owner's settings mean for the keeper, and StreamLimit is their part about the live stream.
type (
	Limits      = keeper.Limits
	StreamLimit = keeper.StreamLimit
)

// The values of a StreamLimit.
const (
	StreamAllowed   = keeper.StreamAllowed
	StreamForQuorum = keeper.StreamForQuorum
	StreamForbidden = keeper.StreamForbidden
)

const (
	// NarrowUpload is the upload limit, in bits a second, under which a keeper can relay to nobody.
	NarrowUpload = placement.NarrowUpload
	// IdleTime is how long a keeper stays on a stream that it is not needed for.
	IdleTime = keeper.NeedTicks * membership.DefaultTick
)

// SetLimits never blocks. While they say Off, the keeper is as if its computer were.
func (p *Peer) SetLimits(l Limits) { p.pledge.SetLimits(l) }

// NeedsStream reports whether the archive wants the live stream here, and the limits allow that.
func (p *Peer) NeedsStream() bool {
	k := p.keeper.Load()
	return k != nil && k.NeedsStream()
}
