package tcp

import (
	"slices"
	"sync"
	"time"

	"umbra/internal/net/datagram"
	"umbra/internal/net/mtu"
	"umbra/internal/net/wire"
)

const (
	// A viewer that has sent for doubtAfter and has had no UDP datagram at all tries TCP as well.
	doubtAfter = 1500 * time.Millisecond
	// If UDP has worked before, the silence is more likely an outage, so it waits longer. It can still lose no chunk.
	doubtAgainAfter = 3 * time.Second
	// Questions belong to one series if they are under seriesGap apart.
	seriesGap = 10 * time.Second
	// A viewer on TCP sends a question over UDP every retryUDPEvery. Any answer brings it back to UDP.
	retryUDPEvery = 10 * time.Second
)

// udpTest is that question. Every program answers it, and it asks for no place.
var udpTest = (&wire.Packet{Msg: &wire.Ask{Version: wire.Version, Purpose: wire.ToLookAround}}).Append(nil)

// fallback decides when a viewer dials over TCP. It is safe for concurrent use.
type fallback struct {
	mu         sync.Mutex
	unanswered time.Time // when the first datagram since the last answer over UDP left, or zero
	// The first and the last of a series of questions that have had no answer over UDP, or zero.
	firstAsked, lastAsked time.Time
	udpWorked             bool
	doubted               bool      // TCP is being tried
	overTCP               bool      // and has brought an answer
	triedUDP              time.Time // last, while overTCP
	detour                mtu.Detour
}

// AvoidUDP makes a viewer act as if UDP were blocked, for as long as TCP serves it.
func (p *Port) AvoidUDP() {
	if f := p.fallback; f != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.detour.Begin(time.Now())
		f.doubted = true
	}
}

// ResumeUDP undoes AvoidUDP. The next answer over UDP brings the viewer back to it.
func (p *Port) ResumeUDP() {
	if f := p.fallback; f != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.detour, f.triedUDP = mtu.Detour{}, time.Time{}
	}
}

func (f *fallback) avoidsUDP() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.doubted && f.detour.Holds(time.Now())
}

// doubtsUDP notes that a datagram is leaving, and reports whether TCP should be tried.
func (f *fallback) doubtsUDP() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unanswered.IsZero() {
		f.unanswered = time.Now()
	} else if silence := time.Since(f.unanswered); silence > doubtAgainAfter || silence > doubtAfter && (!f.udpWorked || f.asksInVain()) {
		f.doubted = true
	}
	return f.doubted
}

// asked notes that a question is leaving.
func (f *fallback) asked() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.lastAsked) > seriesGap {
		f.firstAsked = time.Now()
	}
	f.lastAsked = time.Now()
}

// asksInVain shortens the wait, because a parent goes on sending for seconds to a child that it no longer hears.
func (f *fallback) asksInVain() bool {
	return time.Since(f.firstAsked) > doubtAgainAfter && time.Since(f.lastAsked) <= seriesGap
}

// heardUDP reports whether TCP was in use until now, and is no longer. Other peers' questions do not count, because they come whether or not anything gets out.
func (f *fallback) heardUDP(batch []datagram.Datagram, onLAN func(datagram.Datagram) bool) (doubted bool) {
	if !slices.ContainsFunc(batch, func(d datagram.Datagram) bool { return len(d.Data) > 0 && !wire.IsAsk(d.Data[0]) && !onLAN(d) }) {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.lastAsked.IsZero() && slices.ContainsFunc(batch, func(d datagram.Datagram) bool { return len(d.Data) > 0 && wire.IsWelcome(d.Data[0]) }) {
		f.firstAsked, f.lastAsked = time.Time{}, time.Time{}
	}
	doubted = f.doubted
	f.unanswered, f.udpWorked, f.doubted, f.overTCP = time.Time{}, true, false, false
	return doubted
}

func (f *fallback) heardTCP() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.detour.HeardTCP(time.Now())
	if f.doubted && !f.overTCP {
		f.overTCP, f.triedUDP = true, time.Time{} // after an outage, TCP may only have been the first to get through
	}
}

// triesUDP reports whether a datagram should go over UDP as well, or else whether udpTest is due.
func (f *fallback) triesUDP() (datagram, test bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.detour.Holds(time.Now()) {
		return false, false
	}
	if test = f.overTCP && time.Since(f.triedUDP) > retryUDPEvery; test {
		f.triedUDP = time.Now()
	}
	return !f.overTCP, test
}

// Blocked reports whether answers come only over TCP.
func (p *Port) Blocked() bool {
	if p.fallback == nil {
		return false
	}
	p.fallback.mu.Lock()
	defer p.fallback.mu.Unlock()
	return p.fallback.overTCP
}

func (p *Port) closeDialled() {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, c := range p.conns {
		if c.dialled {
			c.close()
		}
	}
}
