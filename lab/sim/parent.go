package sim

import (
	"time"

	"umbra/internal/net/wire"
	"umbra/lab/check"
	"umbra/lab/netmodel"
)

// streamSecond counts where a viewer's stream comes from, as the lab's switch does.
type streamSecond struct {
	until           time.Duration
	parentHost      check.HostID
	all, fromParent int32 // bytes
}

// watchStream begins the first second under a new parent.
func (p *process) watchStream() {
	if s := p.host.sim; !p.parent.IsZero() {
		p.stream = streamSecond{until: p.host.now + time.Second, parentHost: s.hostOf[s.processOf(p.parent)]}
	}
}

func (p *process) countStream(packet *wire.Packet, size int) {
	if p.parent.IsZero() {
		return
	}
	s, second := p.host.sim, &p.stream
	if now := p.host.now; now >= second.until {
		if now <= s.end {
			s.checker.SawStream(p.id, second.until, int64(second.all), int64(second.fromParent))
		}
		second.until += (now - second.until).Truncate(time.Second) + time.Second
		second.all, second.fromParent = 0, 0
	}
	second.all += int32(size)
	if sender, ok := p.host.farEndAt(netmodel.EndpointOf(packet.Addr)); ok && sender.id == second.parentHost {
		second.fromParent += int32(size)
	}
}
