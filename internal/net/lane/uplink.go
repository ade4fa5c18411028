package lane

import (
	"time"

	"umbra/internal/base/unit"
)

const (
	// paceShare of the capacity is used, and limitShare of the user's limit, which bursts must not pass.
	paceShare  = 0.98
	limitShare = 0.95
	// leastCapacity keeps control messages moving.
	leastCapacity = 100 * unit.Kbps

	// The capacity is cut at most once in cutEvery. After healAfter without a cut it
	// grows by healStep every healEvery, back to what was measured.
	cutEvery  = 300 * time.Millisecond
	healAfter = 8 * time.Second
	healEvery = 2 * time.Second
	healStep  = 1.05
	// An origin's declared rate grows back faster, because every viewer depends on it. That
	// starts declaredAfter after a cut, or twice as late each time that it leads to another
	// cut, up to healAfter. Each step is twice the last, up to a factor of declaredStep.
	declaredAfter = 1500 * time.Millisecond
	declaredEvery = 500 * time.Millisecond
	declaredStep  = 1.4
	// If the children are falling behind anyway, growth starts after starvedAfter, at the full step.
	starvedAfter = 750 * time.Millisecond

	// Beside another upload, the peer plans with only yieldShare of its line. It cannot see that upload end, so it tries again after yieldFor.
	yieldShare = 0.05
	yieldFor   = time.Minute
	// Its children get the stream at full pace for leaveWithin more, while they move.
	leaveWithin = 3 * time.Second
)

// Uplink paces all that a peer sends, and estimates the rate that gets through.
type Uplink struct {
	// Limit is the user's cap, or zero.
	Limit unit.Rate
	// Ample says that the measurement did not reach the line's limit, and there has been no congestion since.
	Ample bool
	// Needed says that the broadcast is short of room, so the capacity grows back as fast as a declared rate.
	Needed bool
	// NoRoom says that the broadcast has no free place, so the peer gives way to another upload only if it is sure of that.
	NoRoom bool
	// Starved says that the capacity is too low for the children to keep up.
	Starved bool

	measured, capacity unit.Rate // zero until known
	probeRate          unit.Rate // zero except within Probing
	probedAt           unit.Instant
	cutAt, healAt      unit.Instant
	yieldUntil         unit.Instant // zero unless it is giving way to another upload
	unsure             bool         // the other transfer may be in a child's home
	pacer              pacer
	processor          processor
	pauses             pauses
	spent              *spent // nil until there has been a limit or a declared upload

	// What the last look at the paths found, and when the next may be.
	atFault   bool
	delivered unit.Rate
	judgeAt   unit.Instant
	crowdedAt unit.Instant // when it may next look for crowding

	declared bool
	wait     time.Duration // from a cut to the first step back
	step     float64       // the last of those steps; zero before the first
}

// Declare sets a capacity that the operator has stated. Zero declares nothing.
func (u *Uplink) Declare(r unit.Rate) {
	u.Measured(r, false)
	u.declared = r != 0
}

// Declared reports whether the capacity came from Declare.
func (u *Uplink) Declared() bool { return u.declared }

// Measured sets the capacity. Zero forgets it.
func (u *Uplink) Measured(r unit.Rate, ample bool) {
	u.measured, u.capacity, u.Ample = r, r, ample
	u.pacer = pacer{} // the probes were charged at the old figure, which may be far too low
}

// Capacity returns the rate to plan with, or zero if it is not known. It is the least of the line, the user's limit, what the processor can send and what its pauses leave.
func (u *Uplink) Capacity() unit.Rate { return u.processor.capped(u.pauses.capped(u.Line())) }

// Line returns what Capacity would be if the computer set no limit.
func (u *Uplink) Line() unit.Rate {
	if u.Yielding() {
		return u.Capped(min(u.capacity, max(u.measured.Times(yieldShare), leastCapacity)))
	}
	return u.Capped(u.capacity)
}

// Capped returns r, or less if the user's limit demands it.
func (u *Uplink) Capped(r unit.Rate) unit.Rate {
	if u.Limit == 0 {
		return r
	}
	return min(r, u.Limit.Times(limitShare))
}

// Reduced reports whether congestion has left the capacity below what was measured.
func (u *Uplink) Reduced() bool { return u.capacity < u.measured || u.Yielding() }

// Congested takes the rate that got through while the uplink was overloaded, and reports whether it cut the capacity.
func (u *Uplink) Congested(now unit.Instant, delivered, stream unit.Rate) bool {
	if u.capacity == 0 || now.Sub(u.cutAt) < cutEvery || now.Sub(u.probedAt) < cutShowsIn {
		return false
	}
	delivered = delivered.Times(1 / u.pauses.usable()) // the capacity is the pace at which the peer sends while it runs
	// The first cut is mild, as one bad interval may be chance. Another mild one would change nothing while the load is far below the figure.
	floor := u.capacity.Times(0.85)
	if now.Sub(u.cutAt) < 4*cutEvery || u.Reduced() && delivered < u.capacity.Times(0.6) {
		floor = u.capacity / 4
	}
	if u.declared { // whatever the cause, one child must go on getting the stream
		floor = max(floor, min(u.capacity, stream.Times(catchUpSpeed)))
	}
	u.capacity = max(min(u.capacity, delivered).Times(0.92), floor, leastCapacity)
	switch {
	case !u.declared && !u.Needed:
		u.wait = healAfter
	case u.wait == 0 || now.Sub(u.cutAt) > 4*healAfter:
		u.wait = declaredAfter
	case u.step != 0:
		u.wait = min(2*u.wait, healAfter)
	}
	u.cutAt, u.healAt, u.step, u.Ample = now, now.Add(u.wait), 0, false
	return true
}

// yield gives most of the line to somebody else's upload.
func (u *Uplink) yield(now unit.Instant, sure bool) {
	u.yieldUntil, u.unsure, u.Ample = now.Add(yieldFor), !sure, false
}

// Unsure reports whether the peer is yielding to an upload that it only suspects. It feeds its children until they have other places.
func (u *Uplink) Unsure() bool { return u.unsure && u.Yielding() }

// Yielding reports whether the peer is leaving its line to another upload, which measuring would disturb.
func (u *Uplink) Yielding() bool { return u.yieldUntil != 0 && !(u.unsure && u.NoRoom) }

// Probing calls send, which sends a probe of a burst at the given rate. The probe is charged at that rate if it is above the
// capacity, so the stream waits only while the burst takes the line. The delay that it causes is no reason to cut the capacity.
func (u *Uplink) Probing(now unit.Instant, rate unit.Rate, send func()) {
	u.probeRate, u.probedAt = rate, now
	send()
	u.probeRate = 0
}

// Drain holds the stream back for the queue that a burst has caused, if the uplink is still
// busy. That queue would otherwise stay, and later be taken for congestion.
func (u *Uplink) Drain(now unit.Instant, queue time.Duration) {
	if u.pacer.holding {
		u.Charge(now, u.Line().Bytes(queue))
	}
}

// Heal lets a reduced capacity grow back.
func (u *Uplink) Heal(now unit.Instant) {
	if now >= u.yieldUntil {
		u.yieldUntil, u.unsure = 0, false
	}
	eager := u.declared && u.Starved
	if eager && u.step == 0 {
		u.healAt = min(u.healAt, u.cutAt.Add(starvedAfter))
	}
	if u.capacity >= u.measured || now < u.healAt {
		return
	}
	if eager {
		u.step, u.healAt = declaredStep, now.Add(declaredEvery)
	} else if u.declared || u.Needed {
		u.step, u.healAt = min(max(2*u.step-1, healStep), declaredStep), now.Add(declaredEvery)
	} else {
		u.step, u.healAt = healStep, now.Add(healEvery)
	}
	u.capacity = min(u.capacity.Times(u.step), u.measured)
}

// Charge counts bytes that have been sent.
func (u *Uplink) Charge(now unit.Instant, bytes int) {
	r := u.Line()
	if u.unsure || now < u.yieldUntil.Add(leaveWithin-yieldFor) {
		r = u.Capped(u.capacity)
	}
	if r == 0 { // the capacity is not known
		r = u.Limit
	}
	if u.processor.pace != 0 {
		r = min(r, u.processor.pace)
	}
	if r > 0 {
		u.pacer.charge(now, max(r.Times(paceShare), u.probeRate), bytes, u.pauses.bursts())
	}
}

// ReadyAt returns when waiting data may be sent: now, or later.
func (u *Uplink) ReadyAt(now unit.Instant) unit.Instant { return u.pacer.readyAt(now) }

// Rest says that no data is waiting for the uplink.
func (u *Uplink) Rest() { u.pacer.holding = false }
