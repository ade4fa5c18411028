package upstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

const (
	// policedRests in a row make a viewer try TCP. One alone may be its parent's fault.
	policedRests = 2
	// detourProves is how long TCP has to bring the full picture.
	detourProves = 20 * time.Second
)

// detour tries TCP on a line that drops much of the stream with no queue. A firewall that holds only UDP to a rate does that,
// and so does a provider that holds everything to one. Only a try tells them apart.
type detour struct {
	u       *Upstream
	policed int          // rests in a row that such loss has led to
	began   unit.Instant // zero unless a try is under way
	failed  bool         // TCP did no better, and is not tried again
}

// rested takes the viewer's giving up of its place, and whether its line was dropping datagrams with no queue.
func (d *detour) rested(policed bool) {
	if d.policed++; !policed {
		d.policed = 0
	}
}

func (d *detour) round(now unit.Instant) {
	u, carrier := d.u, d.u.node.Conns.Detourer
	switch {
	case carrier == nil || d.failed:
	case d.began == 0 && d.due():
		carrier.AvoidUDP()
		d.began, d.policed, u.shortfall = now, 0, shortfall{}
		u.rest.startAfresh(now)
	case d.began == 0:
	case u.shortfall.carried > detourProves/2:
		d.began = 0
	case u.shortfall.tooSlow || now.Sub(d.began) > detourProves || u.shortfall.carried == 0 && d.nearlyDark(now):
		carrier.AllowUDP()
		d.failed = true
	}
}

// due reports whether to try TCP now. That costs the viewer its place in the small picture, so there must be room for it at an open relay.
func (d *detour) due() bool {
	u, small := d.u, d.u.small()
	if d.policed < policedRests || !u.rest.resting() || u.rest.forgone || u.indoors.fed || u.indoors.feeder.Len() > 0 || u.node.Conns.NAT.Traits().OverTCP {
		return false
	}
	short := u.node.Bulletins.Newest.Short
	if small != nil {
		short |= small.node.Bulletins.Newest.Short
	}
	return !short.Has(wire.StrictIPv4) && u.rest.width != TooNarrow
}

// nearlyDark reports whether the small picture has stopped for so long that there is just time to get it back over UDP.
func (d *detour) nearlyDark(now unit.Instant) bool {
	small := d.u.small()
	return small != nil && min(now.Sub(d.began), now.Sub(small.monitor.progressAt)) > fedLate
}
