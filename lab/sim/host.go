package sim

import (
	"fmt"
	"runtime/debug"
	"time"

	"umbra/lab/check"
	"umbra/lab/netmodel"
)

// host is a computer and its processes. Only the events of its line touch it.
type host struct {
	sim   *simulation
	shard *shard
	place int
	id    check.HostID
	leg   time.Duration
	now   time.Duration
	sent  uint32 // letters

	line    *netmodel.Line // ownLine, or that of the first host on the line
	ownLine netmodel.Line
	quality uint16 // an index into world.qualities
	onLine  uint8  // its place in the household
	noUDP   bool
	noTCPIn bool
	metered bool
	reach   netmodel.Reach
	router  netmodel.Router
	use     *lineUse // of its line; nil unless the upload is accounted for
	rivalry *rivalry // nil unless an upload has competed on its line

	weakLink *netmodel.Link // from its router; nil unless that is a bottleneck

	household []*host // of the first host on a line: all that are on it, in the order in which they came
	alone     [1]*host

	seats   []*process // by director.Process.Seat; nil where none runs
	oneSeat [1]*process
	active  *process // the one whose code is running

	archivists []*archivist
	lastPort   uint16
}

// play handles the events of the host's line before a time, and returns when its next is.
func (h *host) play(m *mailbox, until time.Duration) (next time.Duration) {
	on := h // the host whose event is being played
	defer func() {
		if cause := recover(); cause != nil {
			on.crash(cause)
			next = h.play(m, until)
		}
	}()
	for {
		next = m.next()
		var timer *process
		var archiving *archivist
		for _, member := range h.household {
			for _, p := range member.seats {
				if p != nil && p.wake < next {
					next, on, timer, archiving = p.wake, member, p, nil
				}
			}
			for _, a := range member.archivists {
				if a.wake < next {
					next, on, archiving = a.wake, member, a
				}
			}
		}
		if next >= until {
			return next
		}
		var l letter
		if timer == nil && archiving == nil {
			l = m.take()
			on = h.household[l.event.onLine]
		}
		switch on.now, on.active = next, timer; {
		case archiving != nil:
			archiving.step()
		case timer != nil:
			h.shard.worker.work.Timers++
			timer.advance()
		case l.event.act != nil:
			l.event.act()
			h.shard.worker.recycle(l.event)
		case l.landed:
			on.hand(&l)
		default:
			on.land(m, l)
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
	h.shard.deliver(h.place, letter{at: at, from: h.id, count: h.sent, event: h.newAct(act)})
}

func (h *host) newAct(act func()) *event {
	e := h.shard.worker.newEvent()
	e.act, e.onLine, e.letters = act, h.onLine, 1
	return e
}
