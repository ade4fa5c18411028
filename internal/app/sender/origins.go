package sender

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"umbra/internal/app/sender/spool"
	"umbra/internal/app/sender/uplink"
	"umbra/internal/base/unit"
	"umbra/internal/base/wait"
	"umbra/internal/net/invite"
)

const (
	// resolveEvery is how often the link's names are looked up while some address does not answer.
	resolveEvery = 2 * time.Second
	// resolveTime bounds one look-up.
	resolveTime = 5 * time.Second
	// othersTime is how long a sender that one address has refused waits for another to let it in.
	othersTime = 3 * time.Second
	// refusedWait is the pause before a sender that was refused asks again.
	refusedWait = 2 * time.Second
)

// origins is the state of each address in the link. Each is dialled by itself, since any of them may be either origin's.
type origins struct {
	mu        sync.Mutex
	addresses []*address
	admitted  bool      // an origin has let this sender in
	rate      unit.Rate // the stream's, as an origin last said
	lookUp    error     // why the link has given no address
}

type address struct {
	addr netip.AddrPort
	stop context.CancelFunc

	// Guarded by origins.mu.
	conn      *connection // nil if there is none
	refusal   error       // the answer to the last Hello, if it was no Welcome
	refusedAt time.Time   // of the first in a row
}

// reachOrigins keeps a connection to each origin until ctx ends.
func (s *sender) reachOrigins(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	o := &s.origins
	for ; ctx.Err() == nil; wait.For(ctx, resolveEvery) {
		if len(o.answering()) >= len(s.cfg.Link.Origins) {
			continue
		}
		resolving, cancel := context.WithTimeout(ctx, resolveTime)
		found, err := invite.Resolve(resolving, s.cfg.Link.Origins)
		cancel()
		o.mu.Lock()
		o.lookUp = err
		if err == nil {
			o.forgetAllBut(found)
		}
		for _, addr := range found {
			if !slices.ContainsFunc(o.addresses, func(a *address) bool { return a.addr == addr }) {
				ctx, stop := context.WithCancel(ctx)
				a := &address{addr: addr, stop: stop}
				o.addresses = append(o.addresses, a)
				running.Go(func() { s.stayConnected(ctx, a) })
			}
		}
		o.mu.Unlock()
	}
}

// forgetAllBut stops dialling the addresses that the link's names no longer have. The caller holds mu.
func (o *origins) forgetAllBut(found []netip.AddrPort) {
	o.addresses = slices.DeleteFunc(o.addresses, func(a *address) bool {
		stale := !a.conn.answers() && !slices.Contains(found, a.addr)
		if stale {
			a.stop()
		}
		return stale
	})
}

// stayConnected dials whenever the address does not answer. It keeps a silent connection until it has a new one, since either may work first.
func (s *sender) stayConnected(ctx context.Context, a *address) {
	var current *connection // it may be that of another address of the same origin
	for ctx.Err() == nil {
		if current.answers() {
			wait.For(ctx, pingEvery/2)
			continue
		}
		next, err := s.dial(ctx, a.addr, current.hasRecovered)
		switch {
		case next != nil:
			current = s.adopt(a, next, current)
		case err != nil:
			s.origins.noteRefusal(a, err)
			wait.For(ctx, refusedWait)
		}
	}
	if last := s.origins.swap(a, nil); last != nil {
		last.leave()
	}
}

// adopt puts a new connection to use, unless its origin answers at another address. It returns the one that is in use, and closes any other to that origin.
func (s *sender) adopt(a *address, c, last *connection) *connection {
	s.spool.Claim(spool.Owner{Broadcast: s.cfg.Link.ID(), Telescope: strings.ToLower(c.welcome.Telescope)})
	o := &s.origins
	o.mu.Lock()
	defer o.mu.Unlock()
	o.admitted, a.refusal = true, nil
	var inUse *connection
	for _, other := range o.addresses {
		switch same := other.conn != nil && other.conn.welcome.Process == c.welcome.Process; {
		case same && other != a && other.conn.answers():
			inUse = other.conn
		case other.conn != nil && (same || other == a): // it would send a second copy if it recovered
			go other.conn.close()
			other.conn = nil
		}
	}
	if inUse != nil {
		go c.close()
		return inUse
	}
	a.conn = c
	strands := 1
	if last != nil {
		strands = len(last.strandsInUse())
	}
	c.start(strands)
	return c
}

func (o *origins) swap(a *address, c *connection) (old *connection) {
	o.mu.Lock()
	defer o.mu.Unlock()
	old, a.conn = a.conn, c
	return old
}

func (o *origins) noteRefusal(a *address, why error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if a.refusal == nil {
		a.refusedAt = time.Now()
	}
	a.refusal = fmt.Errorf("%v: %w", a.addr, why)
}

// answering returns the connections that work.
func (o *origins) answering() (all []*connection) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range o.addresses {
		if a.conn.answers() {
			all = append(all, a.conn)
		}
	}
	return all
}

// refusedByAll returns why the sender should give up: it has never been let in, and was refused by every address that has answered.
// One that has been let in goes on recording whatever it is told later.
func (o *origins) refusedByAll() (refusal error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	var silent, waited bool
	for _, a := range o.addresses {
		_, final := errors.AsType[uplink.Refusal](a.refusal)
		switch {
		case o.admitted || a.refusal != nil && !final:
			return nil
		case final:
			refusal, waited = a.refusal, waited || time.Since(a.refusedAt) > othersTime
		default:
			silent = true
		}
	}
	if silent && !waited {
		return nil
	}
	return refusal
}

// obstacle returns what is known to keep the sender from an origin, or nil.
func (o *origins) obstacle() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.addresses) == 0 {
		return o.lookUp
	}
	for _, a := range o.addresses {
		if a.refusal != nil {
			return a.refusal
		}
	}
	return nil
}

func (o *origins) setStreamRate(rate unit.Rate) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.rate = rate
}

// streamRate is what the encoder's rate is judged by. Until an origin has named it, no rate is too high.
func (o *origins) streamRate() unit.Rate {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.rate == 0 {
		return math.MaxInt32
	}
	return o.rate
}
