package upstream

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/lane"
	"umbra/internal/tuning"
)

// downlink notices when the viewer's own line is the bottleneck: all that arrives has queued, and it is more than the
// stream's rate. Another parent would be no faster then, and taking the stream twice during a trial would only add to the queue.
type downlink struct {
	since unit.Instant // the present interval began then
	bytes int
	queue time.Duration // the least that a datagram met in it

	stall time.Duration // what arrives in an interval may have been coming for that much longer
	// Over TCP, a queue shows that the window is too small for the round trip to this parent, and says nothing of the line.
	cappedAt unit.Instant

	fullAt unit.Instant
	rate   unit.Rate // at which the stream arrived then
	peak   unit.Rate // the most that has arrived since
}

func (d *downlink) arrived(now unit.Instant, bytes int, queue time.Duration, stream unit.Rate, overTCP bool) {
	d.bytes, d.queue = d.bytes+bytes, min(d.queue, queue)
	if span := now.Sub(d.since); span >= tuning.DownlinkInterval {
		if rate := unit.RateOf(d.bytes, span); d.queue > lane.StrainQueue && overTCP {
			d.cappedAt = now
		} else if d.queue > lane.StrainQueue && rate >= stream.Times(tuning.WireCost) {
			d.fullAt, d.rate, d.peak = now, rate, 0
		}
		d.peak = max(d.peak, unit.RateOf(d.bytes, span+d.stall))
		d.since, d.bytes, d.queue = now, 0, time.Hour
	}
}

// alsoCarried counts bytes of the small picture. A line can be full with both, while the full one comes too slowly to show that.
func (d *downlink) alsoCarried(bytes int) { d.bytes += bytes }

// full reports whether the line has been full lately.
func (d *downlink) full(now unit.Instant) bool {
	return d.fullAt != 0 && now.Sub(d.fullAt) < tuning.DownlinkFullFor
}

// narrow reports whether the line has been found full, and has not carried the stream twice over since.
// timed is the most that other peers' bursts have shown it to carry.
func (d *downlink) narrow(stream, timed unit.Rate) bool {
	return d.fullAt != 0 && max(d.peak, timed) < stream.Times(2*tuning.WireCost)
}

// most returns the highest rate that the line has carried since it was last found full.
func (d *downlink) most() unit.Rate { return max(d.rate, d.peak) }

// limit returns the rate at which a new parent should start to send, or zero if there is none.
func (d *downlink) limit(now unit.Instant) unit.Rate {
	if d.fullAt == 0 || now.Sub(d.fullAt) > tuning.DownlinkMemory {
		return 0
	}
	return d.rate
}
