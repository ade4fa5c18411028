package client

import (
	"context"
	"io"
	"net/netip"
	"sync"
	"time"

	"umbra/internal/archive/rpc"
	"umbra/internal/archive/store"
	"umbra/internal/base/task"
	"umbra/internal/base/unit"
)

const (
	// payloadShare of a limit is left for pieces, after the packets' headers and the other calls.
	payloadShare = 0.9
	// Bytes leave in bursts of burstTime, but at least two packets at once, which are acknowledged without delay.
	burstTime, leastBurstBytes = 2 * time.Millisecond, 2200
	// Round trips are sampled every sampleEvery. The rate changes once a round trip, and outside the
	// start at most every steadyEvery, so that the least of several samples hides jitter.
	sampleEvery, steadyEvery = 2 * time.Millisecond, 60 * time.Millisecond
	// baseLife is how long a path's least round trip is believed, since routes change.
	baseLife = 5 * time.Minute
	// lossMemory is about how many packets the share of lost ones is taken over.
	lossMemory = 200
	unlimited  = 100_000 * unit.Mbps
)

// pacer spreads one job's pieces out in time. It works above QUIC, where its waits do not count as the line's.
type pacer struct {
	endpoint *rpc.Endpoint
	limit    unit.Rate
	yields   bool

	mu      sync.Mutex
	pieces  int // under way
	began   time.Time
	bucket  unit.Bucket
	yielder yielder

	sampled, reported time.Time
	last              map[uint64]rpc.Path
	bases             map[netip.AddrPort]baseRTT
	report            lineReport
	samples, bytes    int
	roundTrip         time.Duration
}

// baseRTT is a path's least round trip in this baseLife and the last.
type baseRTT struct {
	now, before time.Duration
	since       time.Time
}

// newPacer returns nil if there is nothing to keep to.
func newPacer(endpoint *rpc.Endpoint, limit unit.Rate, yields bool) *pacer {
	if limit == 0 && !yields {
		return nil
	}
	if limit == 0 {
		limit = unlimited
	}
	now := endpoint.Env.Now()
	return &pacer{endpoint: endpoint, limit: limit.Times(payloadShare), yields: yields, yielder: newYielder(), began: now, reported: now, bases: map[netip.AddrPort]baseRTT{}}
}

// rate's caller holds mu.
func (p *pacer) rate() unit.Rate {
	if p.yields {
		return min(p.yielder.rate, p.limit)
	}
	return p.limit
}

// enter waits until one more piece may be under way, so that each arrives in a few seconds however low the
// rate is. It reports false if ctx ended first.
func (p *pacer) enter(ctx context.Context) bool {
	admit := func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		admitted := p.pieces < 2+p.rate().Bytes(time.Second)/store.PieceBytes
		if admitted {
			p.pieces++
		}
		return admitted
	}
	for !admit() {
		if !task.Sleep(ctx, 5*sampleEvery) {
			return false
		}
	}
	return true
}

func (p *pacer) leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pieces--
}

// take returns how many of so many bytes may leave next, and after what wait.
func (p *pacer) take(most int) (int, time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.endpoint.Env.Now()
	if p.yields && now.Sub(p.sampled) >= sampleEvery {
		p.sample(now)
	}
	at, rate := unit.Instant(now.Sub(p.began)), p.rate()
	bytes, wait := min(most, max(rate.Bytes(burstTime), leastBurstBytes)), max(p.bucket.Backlog(at)-burstTime, 0)
	p.bucket.Charge(at, rate, bytes)
	p.bytes, p.report.waiting = p.bytes+bytes, p.report.waiting || wait > 0 && rate < p.limit
	return bytes, wait
}

// sample reads the connections that have had packets since the last call, and reports once a round trip.
func (p *pacer) sample(now time.Time) {
	before := p.last
	p.sampled, p.last = now, make(map[uint64]rpc.Path, len(before))
	for _, path := range p.endpoint.Paths() {
		p.last[path.Conn] = path
		old, known := before[path.Conn]
		base := p.base(now, path)
		if sent, lost := float64(path.Sent-old.Sent), max(float64(path.Lost)-float64(old.Lost), 0); known {
			p.report.loss += (lost - p.report.loss*sent) / (lossMemory + sent)
			p.report.lost = p.report.lost || lost > 0
		}
		// A packet may bring no new measurement, and an old one would hide a queue.
		if queue := path.LatestRTT - base; known && path.LatestRTT != old.LatestRTT {
			if p.samples++; p.samples == 1 || queue < p.report.queue {
				p.report.queue, p.roundTrip = queue, path.LatestRTT
			}
		}
	}
	length := now.Sub(p.reported)
	if p.samples == 0 || length < p.roundTrip || length < steadyEvery && (!p.yielder.doubling() || p.report.queue > queueTarget) {
		return
	}
	p.report.length, p.report.used = min(length, time.Second), unit.RateOf(p.bytes, length)
	p.yielder.observe(p.report)
	p.reported, p.report, p.samples, p.bytes = now, lineReport{loss: p.report.loss}, 0, 0
}

func (p *pacer) base(now time.Time, path rpc.Path) time.Duration {
	b, known := p.bases[path.Addr]
	if !known {
		b = baseRTT{path.LeastRTT, path.LeastRTT, now}
	} else if now.Sub(b.since) > baseLife {
		b = baseRTT{path.LatestRTT, b.now, now}
	}
	b.now = min(b.now, path.LatestRTT)
	p.bases[path.Addr] = b
	return min(b.now, b.before)
}

// paced is a piece's bytes, which come no faster than the pacer allows.
type paced struct {
	*pacer
	ctx  context.Context
	from io.Reader
}

func (r paced) Read(buf []byte) (int, error) {
	n, wait := r.take(len(buf))
	if wait > 0 && !task.Sleep(r.ctx, wait) {
		return 0, r.ctx.Err()
	}
	return r.from.Read(buf[:n])
}
