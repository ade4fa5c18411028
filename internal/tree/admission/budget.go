package admission

import (
	"maps"
	"net/netip"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
	"umbra/internal/tuning"
)

// budget meters an admitter's answers, in all and for each host. A host that takes many may use whatever is idle, as a
// crowd behind one NAT must. But it gets only part of the burst, so a question from any other host finds room.
type budget struct {
	unit.Bucket
	hosts map[netip.Prefix]unit.Bucket // those that were answered lately, so the rate of answers bounds it
}

// burstFor returns the part of the burst that a host may use.
func (b *budget) burstFor(now unit.Instant, from netip.Addr, burst time.Duration) time.Duration {
	if host := b.hosts[wire.HostOf(from)]; host.Backlog(now) > tuning.FairHosts*burst {
		return burst / tuning.GreedyBurstPart
	}
	return burst
}

// answered charges an answer. A host's debt is bounded, so that it is soon forgiven.
func (b *budget) answered(now unit.Instant, to netip.Addr, rate unit.Rate, burst time.Duration, bytes int) {
	b.Charge(now, rate, bytes)
	if b.hosts == nil {
		b.hosts = map[netip.Prefix]unit.Bucket{}
	}
	host := b.hosts[wire.HostOf(to)]
	host.Take(now, rate/tuning.FairHosts, bytes, 2*tuning.FairHosts*burst)
	b.hosts[wire.HostOf(to)] = host
}

// forget drops the hosts that owe nothing.
func (b *budget) forget(now unit.Instant) {
	if maps.DeleteFunc(b.hosts, func(_ netip.Prefix, host unit.Bucket) bool { return host.Backlog(now) == 0 }); len(b.hosts) == 0 {
		b.hosts = nil
	}
}
