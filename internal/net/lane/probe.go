package lane

import (
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

const (
	probeSize = wire.MaxDatagram + wire.IPOverhead
	// The first round is FirstCount datagrams back to back, which gives a rough figure.
	FirstCount = 8
	// Each later one is paced for roundTime at overshoot times the last figure, so it
	// queues for at most half of roundTime anywhere, the partner's downlink included.
	roundTime = 100 * time.Millisecond
	// On a path with jitter a round lasts twice that much longer, up to mostStretch.
	mostStretch = 60 * time.Millisecond
	proofTime   = 40 * time.Millisecond // replaces roundTime in NewProof
	overshoot   = 1.35
	// FirstTop bounds the first paced round, as the rough figure can be far too high.
	FirstTop = 24 * unit.Mbps
	// A rough figure above FirstTop usually means that the datagrams were handed over together. The next round
	// then lasts only scoutTime and gives another rough figure, so that it cannot block a narrow downlink for long.
	scoutTime = 25 * time.Millisecond
	maxRounds = 6
	// A round that arrives at keptUp of the rate at which it left has not reached the line's limit.
	keptUp = 0.9
	// probeStep is how often a paced round sends.
	probeStep = 2 * time.Millisecond
)

// Prober measures the sender's upload, in rounds that a partner times.
type Prober struct {
	floor, top unit.Rate
	roundTime  time.Duration
	jitter     time.Duration // of the path, in a proof

	round          uint8
	rounds         int
	rate           unit.Rate // of this round; zero in the first
	scouting       bool      // this round lasts only scoutTime
	count, left    int
	began, endedAt unit.Instant
}

// NewProber starts a measurement. It stops early below floor, where no figure would give a slot, and never sends above top.
func NewProber(now unit.Instant, round uint8, floor, top unit.Rate, jitter time.Duration) *Prober {
	return &Prober{roundTime: roundTime + min(2*jitter, mostStretch), floor: floor, top: top, round: round, count: FirstCount, left: FirstCount, began: now}
}

// NewProof starts a measurement that proves an already known rate to a partner. It is one
// short round, because everything else that the peer has to send waits for it. It must outlast the path's jitter, though.
func NewProof(now unit.Instant, round uint8, floor, rate unit.Rate, jitter time.Duration) *Prober {
	p := NewProber(now, round, floor, rate, 0)
	p.rounds, p.roundTime, p.jitter = maxRounds-1, proofTime+jitter, jitter
	return p
}

// Due returns when Next has a datagram, or Never while the round awaits its answer.
func (p *Prober) Due() unit.Instant {
	switch {
	case p.left == 0:
		return unit.Never
	case p.rate == 0:
		return p.began
	}
	return p.began.Add(p.rate.Time((p.count - p.left) * probeSize).Truncate(probeStep))
}

// Next returns the next datagram to send.
func (p *Prober) Next(now unit.Instant) *wire.Probe {
	p.left--
	p.endedAt = now
	return &wire.Probe{Round: p.round, Left: uint16(p.left)}
}

// Rate returns the pace of the present round.
func (p *Prober) Rate() unit.Rate { return p.rate }

// GiveUpAt returns when an answer is overdue.
func (p *Prober) GiveUpAt() unit.Instant { return p.began.Add(roundTime + mostStretch + time.Second) }

// Awaits reports whether m answers the present round.
func (p *Prober) Awaits(m *wire.Probed) bool { return m.Round == p.round && p.left == 0 }

// Answered takes an awaited answer. It returns the upload, or zero if another round has begun.
// ample says that even the top rate got through, so the line may be faster still.
func (p *Prober) Answered(now unit.Instant, m *wire.Probed) (upload unit.Rate, ample bool) {
	got := probedRate(m)
	if p.rate == 0 {
		got = probedRate(&wire.Probed{Count: m.Count, Span: m.Span - p.jitter})
	}
	next := min(got.Times(overshoot), FirstTop)
	if p.rate == 0 && got < p.floor {
		return max(got, leastCapacity), false
	}
	scout := p.rate == 0 && got > FirstTop && p.rounds == 0
	if p.rate != 0 && !p.scouting {
		sent := min(p.rate, unit.RateOf((p.count-1)*probeSize, max(p.endedAt.Sub(p.began), time.Microsecond)))
		got = max(min(got, p.rate), leastCapacity)
		if got < sent.Times(keptUp) || p.rounds >= maxRounds {
			return got, false
		}
		if got >= p.top.Times(keptUp) {
			return p.top, true
		}
		next = got.Times(1.5)
	}
	p.nextRound(now, next, scout)
	return 0, false
}

func (p *Prober) nextRound(now unit.Instant, rate unit.Rate, scout bool) {
	length := p.roundTime
	if p.scouting = scout; scout {
		length = scoutTime
	}
	p.round++
	p.rounds++
	p.rate, p.began = min(rate, p.top), now
	p.count = max(FirstCount+1, p.rate.Bytes(length)/probeSize)
	p.left = p.count
}

func probedRate(m *wire.Probed) unit.Rate {
	return unit.RateOf(int(m.Count)*probeSize, max(m.Span, time.Microsecond))
}
