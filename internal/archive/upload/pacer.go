package upload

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
	// Round trips are sampled every sampleEvery. The line's queue is the least of those in about the
	// last queueMemory, which hides jitter, and a queue that only one keeper has.
	sampleEvery, queueMemory = 2 * time.Millisecond, 15 * time.Millisecond
	// A period has at least leastSamples, so that one keyframe does not pass for a standing queue.
	leastSamples = 4
	// leastPieceRate is what a piece under way always gets, to stay within the keepers' timeouts.
	leastPieceRate = 20 * unit.Kbps
	// baseLife is how long a path's least round trip is believed, since routes change.
	baseLife = 5 * time.Minute
	// lossMemory is about how many packets the share of lost ones is taken over.
	lossMemory = 200
	unlimited  = 100_000 * unit.Mbps
	// At wideRate, the calls that tell keepers to pull pieces give a round trip every few milliseconds, through the same queue as the
	// pieces. Those can then go over TCP, which takes half the processor time, for wideFor after the line was last measured so.
	wideRate, wideFor = 300 * unit.Mbps, 2 * steadyPeriod
)

// Pacer spreads one job's pieces out in time. It works above QUIC, where its waits do not count as the line's.
type Pacer struct {
	endpoint *rpc.Endpoint
	limit    unit.Rate
	yields   bool

	turn chan struct{} // holds a token while a piece is first in line

	mu      sync.Mutex
	pieces  int     // under way
	credit  float64 // bytes; a burst may start at zero, and leaves a debt
	paid    time.Time
	yielder yielder
	beat    keyframeBeat

	sampled, reported time.Time
	wideUntil         time.Time
	last              map[uint64]rpc.Path
	bases             map[netip.AddrPort]baseRTT
	report            lineReport
	samples, bytes    int
	roundTrip         time.Duration
	queue             time.Duration
	queueAt           time.Time
}

// baseRTT is a path's least round trip in this baseLife and the last.
type baseRTT struct {
	now, before time.Duration
	since       time.Time
}

// NewPacer returns nil if there is nothing to keep to.
func NewPacer(endpoint *rpc.Endpoint, limit unit.Rate, yields bool) *Pacer {
	if limit == 0 && !yields {
		return nil
	}
	if limit == 0 {
		limit = unlimited
	}
	now := endpoint.Env.Now()
	return &Pacer{endpoint: endpoint, limit: limit.Times(payloadShare), yields: yields, yielder: newYielder(), turn: make(chan struct{}, 1), paid: now, reported: now, bases: map[netip.AddrPort]baseRTT{}}
}

// rate's caller holds mu.
func (p *Pacer) rate() unit.Rate {
	if p.yields {
		// A braked upload takes few samples, so it assumes that the queue is draining.
		queue := p.queue - p.sampled.Sub(p.queueAt)/4
		return min(max(p.yielder.braked(p.sampled, queue, p.roundTrip), leastPieceRate*unit.Rate(max(p.pieces, 1))), p.limit)
	}
	return p.limit
}

// enter waits until one more piece may be under way, so that each arrives in a few seconds however low the
// rate is. It reports false if ctx ended first.
func (p *Pacer) enter(ctx context.Context) bool {
	admit := func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		admitted := p.pieces < 2+p.rate().Bytes(time.Second/2)/store.PieceBytes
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

func (p *Pacer) leave() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pieces--
}

// take returns how many of so many bytes may leave now, or else how long to wait before asking again.
func (p *Pacer) take(most int) (int, time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.endpoint.Env.Now()
	if p.yields && now.Sub(p.sampled) >= sampleEvery {
		p.sample(now)
	}
	if pause := p.beat.pause(now); pause > 0 {
		return 0, min(pause, queueMemory)
	}
	rate := p.rate()
	p.credit, p.paid = min(p.credit+float64(rate)/8*now.Sub(p.paid).Seconds(), float64(rate.Bytes(burstTime))), now
	if p.credit < 0 {
		p.report.waiting = p.report.waiting || rate < p.limit
		return 0, min(rate.Time(int(1-p.credit))+time.Microsecond, queueMemory)
	}
	bytes := min(most, max(rate.Bytes(burstTime), leastBurstBytes))
	p.credit, p.bytes = p.credit-float64(bytes), p.bytes+bytes
	return bytes, 0
}

// sample reads the connections that have had packets since the last call, and reports once a period.
func (p *Pacer) sample(now time.Time) {
	before := p.last
	p.sampled, p.last = now, make(map[uint64]rpc.Path, len(before))
	for _, path := range p.endpoint.Paths() {
		p.last[path.Conn] = path
		old, known := before[path.Conn]
		base := p.base(now, path)
		if sent, lost := float64(path.Sent-old.Sent), max(float64(path.Lost)-float64(old.Lost), 0); known {
			p.report.loss += (lost - p.report.loss*sent) / (lossMemory + sent)
			if lost > 0 {
				p.report.lost = true
				p.yielder.noteLoss(now, path.LatestRTT-base, base)
			}
		}
		// A packet may bring no new measurement, and an old one would hide a queue.
		if queue := path.LatestRTT - base; known && path.LatestRTT != old.LatestRTT {
			p.beat.observe(now.Add(-path.LatestRTT), queue)
			if p.samples++; p.samples == 1 || queue < p.report.queue {
				p.report.queue = queue
			}
			if queue < p.queue || now.Sub(p.queueAt) > queueMemory {
				p.queue, p.queueAt, p.roundTrip = queue, now, base
				p.report.peak = max(p.report.peak, queue)
			}
		}
	}
	length := now.Sub(p.reported)
	if p.samples < leastSamples || length < p.yielder.period(p.roundTrip+p.queue) {
		return
	}
	p.report.length, p.report.used = min(length, time.Second), unit.RateOf(p.bytes, length)
	p.yielder.observe(p.report)
	if p.wideUntil = (time.Time{}); p.report.used >= wideRate && !p.report.lost {
		p.wideUntil = now.Add(wideFor)
	}
	p.reported, p.report, p.samples, p.bytes = now, lineReport{loss: p.report.loss}, 0, 0
}

func (p *Pacer) base(now time.Time, path rpc.Path) time.Duration {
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

// pace returns a piece's bytes as they may be sent. Only those that can be sought may go over TCP.
func (p *Pacer) pace(ctx context.Context, piece io.ReadSeeker) io.Reader {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.endpoint.Env.Now().Before(p.wideUntil) {
		return paced{p, ctx, piece}
	}
	return struct {
		io.Reader
		io.Seeker
	}{paced{p, ctx, piece}, piece}
}

// paced is a piece's bytes, which come no faster than the pacer allows.
type paced struct {
	*Pacer
	ctx  context.Context
	from io.Reader
}

func (r paced) Read(buf []byte) (int, error) {
	if !task.Send(r.ctx, r.turn, struct{}{}) {
		return 0, r.ctx.Err()
	}
	defer func() { <-r.turn }()
	for {
		n, wait := r.take(len(buf))
		if wait == 0 {
			return r.from.Read(buf[:n])
		}
		if !task.Sleep(r.ctx, wait) {
			return 0, r.ctx.Err()
		}
	}
}
