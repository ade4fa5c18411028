package tcp

import (
	"sync"
	"time"

	"umbra/internal/net/wire"
)

const (
	// A viewer that has sent for doubtAfter and has had no UDP datagram at all tries TCP as well.
	doubtAfter = 1500 * time.Millisecond
	// If UDP has worked before, the silence is more likely an outage, so it waits longer.
	doubtAgainAfter = 10 * time.Second
	// A viewer on TCP sends a question over UDP too, at most every retryUDPEvery. Any answer brings it back to UDP.
	retryUDPEvery = 30 * time.Second
)

// fallback decides when a viewer dials over TCP. It is safe for concurrent use.
type fallback struct {
	mu         sync.Mutex
	unanswered time.Time // when the first datagram since the last answer over UDP left, or zero
	udpWorked  bool
	doubted    bool      // TCP is being tried
	overTCP    bool      // and has brought an answer
	triedUDP   time.Time // last, while overTCP
}

// doubtsUDP notes that a datagram is leaving, and reports whether TCP should be tried.
func (f *fallback) doubtsUDP() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unanswered.IsZero() {
		f.unanswered = time.Now()
	} else if silence := time.Since(f.unanswered); silence > doubtAgainAfter || silence > doubtAfter && !f.udpWorked {
		f.doubted = true
	}
	return f.doubted
}

// heardUDP reports whether TCP was in use until now.
func (f *fallback) heardUDP() (doubted bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	doubted = f.doubted
	f.unanswered, f.udpWorked, f.doubted, f.overTCP = time.Time{}, true, false, false
	return doubted
}

func (f *fallback) heardTCP() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.doubted && !f.overTCP {
		f.overTCP, f.triedUDP = true, time.Now()
	}
}

// triesUDP reports whether a datagram should go over UDP as well.
func (f *fallback) triesUDP(isQuestion bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.overTCP {
		return true
	}
	due := isQuestion && time.Since(f.triedUDP) > retryUDPEvery
	if due {
		f.triedUDP = time.Now()
	}
	return due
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

// fallBack handles a datagram while UDP is in doubt, and returns the connection that should carry it, if any. c is the one that there is.
func (p *Port) fallBack(c *conn, data []byte) *conn {
	if p.fallback == nil || p.fallback.triesUDP(wire.IsAsk(data[0])) {
		copy(p.udp.Queue(p.path, len(data)), data)
	}
	switch {
	case p.fallback == nil || !p.fallback.doubtsUDP() || !p.serving.Load():
		return nil
	case c == nil && (wire.IsAsk(data[0]) || p.Blocked() && !wire.IsSealed(data[0])): // a lane stays on the carrier that it began on
		return p.start(p.path.Remote, nil)
	}
	return c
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
