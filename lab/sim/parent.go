package sim

import (
	"time"

	"umbra/internal/net/wire"
	"umbra/lab/check"
)

// streamSecond counts where a viewer's stream comes from, as the lab's switch does.
type streamSecond struct {
	until           time.Duration
	parentHost      check.HostID
	all, fromParent int32 // bytes
	fromOthers      map[check.HostID]int32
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
			s.checker.SawStream(p.id, second.until, int64(second.all), int64(second.fromParent+p.fromNamedOthers()))
		}
		second.until += (now - second.until).Truncate(time.Second) + time.Second
		second.all, second.fromParent, second.fromOthers = 0, 0, nil
	}
	second.all += int32(size)
	sender, known := p.host.hostAt(packet.Addr)
	switch {
	case !known:
	case sender == second.parentHost:
		second.fromParent += int32(size)
	case second.fromOthers == nil:
		second.fromOthers = map[check.HostID]int32{sender: int32(size)}
	default:
		second.fromOthers[sender] += int32(size)
	}
}

// fromNamedOthers returns this second's bytes from those that the viewer names as senders beside its parent.
func (p *process) fromNamedOthers() (bytes int32) {
	s, others := p.host.sim, p.stream.fromOthers
	if others == nil {
		return 0
	}
	for _, id := range p.node.Status(p.now()).AlsoFrom {
		host := s.hostOf[s.processOf(id)]
		bytes += others[host]
		delete(others, host)
	}
	return bytes
}
