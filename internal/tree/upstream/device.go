package upstream

import "umbra/internal/net/wire"

// CountAs sets what the viewer's counts say that it watches on.
func (u *Upstream) CountAs(device wire.Devices) { u.counter.relay.Device = device }
