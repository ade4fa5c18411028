package sim

import (
	"fmt"
	"runtime/debug"
	"time"

	"umbra/lab/check"
	"umbra/lab/netmodel"
)

// host is an address, its links and its processes. Only its own events touch it.
type host struct {
	sim   *simulation
	shard *shard
	place int
	id    check.HostID
	ip    uint32
	leg   time.Duration
	now   time.Duration
	sent  uint64 // letters

	up, down netmodel.Link
	loss     netmodel.Loss
	reach    netmodel.Reach
	nat      *netmodel.NAT // nil for an open host

	seats   []*process // by director.Process.Seat; nil where none runs
	oneSeat [1]*process
	active  *process // the one whose code is running

	archivists []*archivist
	lastPort   uint16
}

// play handles the host's events before a time, and returns when its next is.
func (h *host) play(m *mailbox, until time.Duration) (next time.Duration) {
	defer func() {
		if cause := recover(); cause != nil {
			h.crash(cause)
			next = h.play(m, until)
		}
	}()
	for {
		next = m.next()
		var timer *process
		for _, p := range h.seats {
			if p != nil && p.wake < next {
				next, timer = p.wake, p
			}
		}
		var archiving *archivist
		for _, a := range h.archivists {
			if a.wake < next {
				next, archiving = a.wake, a
			}
		}
		if next >= until {
			return next
		}
		h.now, h.active = next, timer
		if archiving != nil {
			archiving.step()
			continue
		}
		if timer != nil {
			h.shard.worker.work.Timers++
			timer.advance()
			continue
		}
		switch l := m.take(); {
		case l.event.act != nil:
			l.event.act()
		case l.event.landed:
			h.hand(l.event)
		default:
			h.land(m, l)
		}
	}
}

// crash turns a panic in a peer into what it would be outside: that process's end.
func (h *host) crash(cause any) {
	p := h.active
	if p == nil {
		panic(cause)
	}
	p.observe(check.Observation{Kind: check.SawExit, State: fmt.Sprintf("panic: %v\n%s", cause, debug.Stack())})
	p.vanish()
}

// after has the host do something later.
func (h *host) after(at time.Duration, act func()) {
	h.sent++
	h.shard.deliver(h.place, letter{at: at, from: h.id, count: h.sent, event: &event{act: act}})
}
