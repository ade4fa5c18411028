//go:build linux

package run

import (
	"fmt"

	"umbra/internal/net/wire"
	"umbra/lab/check"
	"umbra/lab/fabric"
	"umbra/lab/part"
)

const (
	bytesPerMegabit = 1e6 / 8
	progressEvery   = 10 // seconds
)

// streamHeaders is what the lane, UDP and IPv4 add to each datagram of the stream.
var streamHeaders = int64((&wire.Packet{Data: wire.Data{Count: 1}}).Size())

// takeSecond shares out one machine's measurements of one second.
func (c *conductor) takeSecond(from *machine, s *part.Second) {
	if s.Index < 0 || check.Due(s.Index) >= c.scenario.Duration.D() {
		return
	}
	measured := check.Due(s.Index) >= c.scenario.MeasureFrom.D()
	total := &c.traffic[s.Index]
	for _, t := range s.Traffic {
		h := c.world.hosts[t.Host]
		h.stream = t.StreamFrom
		for sender, bytes := range t.StreamFrom {
			c.checker.SawDownload(check.HostID(sender), check.HostID(t.Host), check.Due(s.Index), bytes-streamHeaders*t.StreamDatagrams[sender])
			if phone := c.world.hosts[sender]; phone.metered && check.Due(s.Index) >= phone.meteredFrom && h.parents[check.HostID(sender)] && !c.world.shareLine(sender, t.Host) {
				c.meteredBytes += bytes // the switch takes a phone's reports on RTP for stream too, so only a parent's bytes count
			}
		}
		for _, stranger := range t.Strangers {
			if h := c.world.hosts[stranger]; h.seats > 0 {
				c.world.strangers[h.newest] = true
			}
		}
		total.Live += t.Sent[fabric.Control] + t.Sent[fabric.Stream] + t.OnLAN[fabric.Control] + t.OnLAN[fabric.Stream]
		if t.Host == int(check.OriginHost) {
			total.Origin, total.OriginControl = sent(t), sent(t)-t.Sent[fabric.Stream]
		} else if h.seats > 0 && (c.scenario.Backup == nil || t.Host != int(check.BackupHost)) {
			c.takeHousehold(h, t, s.Index, measured)
		}
		c.sources.takeTraffic(s.Index, t, h.station)
	}
	for _, u := range s.Usage {
		c.costs.add(u, c.world.procs[u.Proc], s.Index, measured)
	}
	c.load.add(from, s, measured)
	if late, tunnel := s.Switch.Lateness.Quantile(0.99), s.Switch.Tunnel.Quantile(0.99); max(late, tunnel) > switchLimit {
		fmt.Fprintf(c.Trace, "%8.3f machine %d: switch p99 %v late, tunnel p99 %v late, checker at most %v late, %.0f%% busy\n", float64(s.Index), from.number, late, tunnel, s.Checker.Max, 100*s.Busy)
	}
	if from.number == 0 && (s.Index+1)%progressEvery == 0 {
		c.showProgress(s.Index + 1)
	}
}

func sent(t fabric.Traffic) int64 {
	return t.Sent[fabric.Control] + t.Sent[fabric.Stream] + t.Sent[fabric.Archive]
}

func (c *conductor) showProgress(seconds int) {
	var processes int
	var busy float64
	for _, m := range c.machines {
		if !m.lost {
			processes, busy = processes+m.load.processes, max(busy, m.load.busy)
		}
	}
	fmt.Fprintf(c.Progress, "%4d s: %d processes, %d chunks played a second, busiest machine %.0f%%, switch p99 %.1f ms late\n",
		seconds, processes, c.load.chunks/progressEvery, 100*busy, milliseconds(c.load.recent.Quantile(0.99)))
	c.load.chunks, c.load.recent = 0, fabric.Lateness{}
}
