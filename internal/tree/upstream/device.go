package upstream

import "umbra/internal/net/wire"

// CountAs sets what the viewer's counts say that it watches on.
func (u *Upstream) CountAs(device wire.Devices) { u.counter.relay.Device = device }

// CountAsGateway says whether the node serves HLS.
func (u *Upstream) CountAsGateway(is bool) { u.counter.relay.Gateway = is }
