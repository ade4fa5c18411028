package line

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/lane"
	"umbra/internal/tuning"
)

// Downlink notices when the viewer's own line is the bottleneck: all that arrives has queued, and it is more than the
// stream's rate. Another parent would be no faster then, and taking the stream twice during a trial would only add to the queue.
type Downlink struct {
	since unit.Instant // the present interval began then
	bytes int
	queue time.Duration // the least that a datagram met in it

	stall time.Duration // what arrives in an interval may have been coming for that much longer
	// Over TCP, a queue shows that the window is too small for the round trip to this parent, and says nothing of the line.
	CappedAt unit.Instant

	fullAt unit.Instant
	rate   unit.Rate // at which the stream arrived then
	peak   unit.Rate // the most that has arrived since
}

// Arrived takes datagrams of the stream, and the queue that they have met.
func (d *Downlink) Arrived(now unit.Instant, bytes int, queue time.Duration, stream unit.Rate, overTCP bool) {
	d.bytes, d.queue = d.bytes+bytes, min(d.queue, queue)
	if span := now.Sub(d.since); span >= tuning.DownlinkInterval {
		if rate := unit.RateOf(d.bytes, span); d.queue > lane.StrainQueue && overTCP {
			d.CappedAt = now
		} else if d.queue > lane.StrainQueue && rate >= stream.Times(tuning.WireCost) {
			d.fullAt, d.rate, d.peak = now, rate, 0
		}
		d.peak = max(d.peak, unit.RateOf(d.bytes, span+d.stall))
		d.since, d.bytes, d.queue = now, 0, time.Hour
	}
}

// alsoCarried counts bytes of the small picture. A line can be full with both, while the full one comes too slowly to show that.
func (d *Downlink) alsoCarried(bytes int) { d.bytes += bytes }

// Full reports whether the line has been full lately.
func (d *Downlink) Full(now unit.Instant) bool {
	return d.fullAt != 0 && now.Sub(d.fullAt) < tuning.DownlinkFullFor
}

// Narrow reports whether the line has been found full, and has not carried the stream twice over since.
// timed is the most that other peers' bursts have shown it to carry.
func (d *Downlink) Narrow(stream, timed unit.Rate) bool {
	return d.fullAt != 0 && max(d.peak, timed) < stream.Times(2*tuning.WireCost)
}

// Most returns the highest rate that the line has carried since it was last found full.
func (d *Downlink) Most() unit.Rate { return max(d.rate, d.peak) }

// Limit returns the rate at which a new parent should start to send, or zero if there is none.
func (d *Downlink) Limit(now unit.Instant) unit.Rate {
	if d.fullAt == 0 || now.Sub(d.fullAt) > tuning.DownlinkMemory {
		return 0
	}
	return d.rate
}

// EverFull reports whether the line has been found full, however long ago.
func (d *Downlink) EverFull() bool { return d.fullAt != 0 }

// AssumeFull takes another viewer's word that the line is full at the given rate.
func (d *Downlink) AssumeFull(now unit.Instant, rate unit.Rate) {
	*d = Downlink{fullAt: now, rate: rate, since: now}
}
