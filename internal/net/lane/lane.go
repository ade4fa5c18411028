// Package lane is the paced link between two peers: numbering, delay and loss
// as each end sees them, repair by NACK, and what the uplink can carry. Like the
// tree, it is pure: it takes the time as an argument and sends nothing itself.
package lane

import (
	"math"
	"time"

	"umbra/internal/base/unit"
	"umbra/internal/net/wire"
)

// A path's least delay is remembered for four windows of baseWindow (see Lane.base). That is long
// enough for a lasting queue not to pass for the path's own delay, and short enough for clock drift.
const baseWindow = 45 * time.Second

// On a path with a round trip of over longPath, a lost request or repair costs so much time that each is sent once more.
const longPath = 200 * time.Millisecond

// A peer counts as short of processor time for busyFor after a datagram has waited in its socket for StrainQueue.
const busyFor = time.Second

// A peer that catches up with its reading at least once in LongestHiccup only has hiccups. Any other is swamped.
const LongestHiccup = time.Second

// Lane is one end's record of the datagrams in both directions.
type Lane struct {
	// RTT is the smoothed round trip.
	RTT time.Duration
	// SentAt and HeardAt are when a datagram last left and came.
	SentAt, HeardAt unit.Instant

	next   uint32 // the number of the next datagram out
	began  uint32 // when the first left, in microseconds
	expect uint32 // the number of the next datagram expected in
	seen   wire.Feedback
	losses overdue
	uneven unevenness
	delays delayLevels

	// One-way delays are in microseconds and relative to the first, as the clocks differ.
	first     uint32
	base      [4]int32 // the least in each of the last windows, newest first
	baseUntil unit.Instant
	least     int32 // since the last feedback
	newest    int32
	echo      uint32
	postdated time.Duration // of the newest

	busyUntil, swampedUntil unit.Instant
	caughtUpAt              unit.Instant // when some of the stream was last read without a long wait
}

func micros(t unit.Instant) uint32 { return uint32(t / 1000) }

// Stamp numbers and times an outgoing encrypted packet.
func (l *Lane) Stamp(now unit.Instant, p *wire.Packet) {
	if l.next == 0 {
		l.began = micros(now)
	}
	p.Num, p.Sent = l.next, (micros(now)-l.began)&^(wire.SentStep-1)
	l.next += uint32(p.Datagrams())
	l.SentAt = now
}

// WornOut reports that the lane must close before its numbers, which are nonces, run out.
func (l *Lane) WornOut() bool { return l.next > math.MaxInt32 }

// Arrived takes an incoming encrypted packet. It returns the numbers that were
// skipped to reach it, and whether it was itself skipped earlier.
func (l *Lane) Arrived(now unit.Instant, p *wire.Packet) (skipped wire.Range, late bool) {
	l.noteWait(now, p)
	late = p.Num < l.expect
	queue, lost := l.aboveBase(l.timeArrival(now, p)), l.losses.lost
	l.uneven.note(now, p.Sent, queue, late)
	count := uint32(p.Datagrams())
	l.seen.Got += count
	if p.Msg == nil {
		l.seen.Bytes += uint32(p.Size())
	} else if _, tests := p.Msg.(*wire.SizeTest); tests {
		l.seen.Wide = true
	}
	if late {
		l.losses.came(p.Num, count)
		return wire.Range{}, true
	}
	gap := min(p.Num-l.expect, math.MaxUint16)
	l.expect = p.Num + count
	l.losses.skip(now, gap, l.expect, l.Reorder())
	if evidence := l.delays.note(p.Sent, queue, count, l.uneven.unexplained(now)); l.losses.lost != lost {
		l.seen.Crowding += uint8(evidence)
	}
	return wire.Range{From: p.Num - gap, Count: uint16(gap)}, false
}

// noteWait takes the time that a packet has lain in this end's socket. Only the stream can swamp a peer, or show that it keeps up.
func (l *Lane) noteWait(now unit.Instant, p *wire.Packet) {
	late := p.Waited > StrainQueue
	if late {
		l.busyUntil = now.Add(busyFor)
	}
	switch {
	case p.Msg != nil:
	case !late:
		l.caughtUpAt = now
	case now.Sub(l.caughtUpAt) > LongestHiccup || l.Swamped(now): // a short slice that is read in time proves little
		l.swampedUntil = l.busyUntil
	}
}

// timeArrival returns the packet's delay until now. The path's least delay leaves out the wait in this
// end's socket, or a peer that pauses would take that for the path's own, and find later queues too short.
func (l *Lane) timeArrival(now unit.Instant, p *wire.Packet) (delay int32) {
	sent := p.Sent
	// Datagrams are read in the order in which they came, whatever a step of the kernel's clock suggests.
	l.postdated = max(0, min(p.Postdated, l.postdated+now.Sub(l.HeardAt)))
	if l.baseUntil == 0 {
		l.first, l.baseUntil = micros(now)-sent, now.Add(baseWindow)
	}
	delay = int32(micros(now) - sent - l.first)
	if now >= l.baseUntil {
		copy(l.base[1:], l.base[:])
		l.base[0], l.baseUntil = delay, now.Add(baseWindow)
	}
	l.base[0], l.least = min(l.base[0], delay-int32(l.postdated/time.Microsecond)), min(l.least, delay)
	l.newest, l.echo, l.HeardAt = delay, sent, now
	return delay
}

func (l *Lane) aboveBase(delay int32) time.Duration {
	return time.Duration(int64(delay)-int64(min(l.base[0], l.base[1], l.base[2], l.base[3]))) * time.Microsecond
}

// Reorder returns how long a skipped datagram may still come, going by the path's recent past.
func (l *Lane) Reorder() time.Duration { return l.uneven.reorder.Value() }

// Uneven reports whether the path has lately stalled, or changed the order of datagrams.
func (l *Lane) Uneven() bool { return l.Reorder() > 0 || l.uneven.stall.Value() > StrainQueue }

// Queue returns the least queueing delay that incoming datagrams have met since the last Feedback, or the last one's if none has come.
// It leaves out as much as the path's stalls cause, because sending less would not shorten those.
func (l *Lane) Queue() time.Duration {
	return max(0, l.aboveBase(min(l.least, l.newest))-l.uneven.stall.Value())
}

// NewestQueue returns the queueing delay of the last datagram that came.
func (l *Lane) NewestQueue() time.Duration {
	return l.aboveBase(l.newest)
}

// Busy reports whether this end has lately been slow to read its datagrams. Their delay then says nothing of the path or the other end.
func (l *Lane) Busy(now unit.Instant) bool { return now < l.busyUntil }

// Swamped reports whether this end has lately been behind with its reading for longer than a hiccup.
func (l *Lane) Swamped(now unit.Instant) bool { return now < l.swampedUntil }

// LineQueue is Queue, or zero while the delay may be this end's own.
func (l *Lane) LineQueue(now unit.Instant) time.Duration {
	if l.Busy(now) {
		return 0
	}
	return l.Queue()
}

// Counts returns how many incoming datagrams have come and have been lost so far.
func (l *Lane) Counts() (got, lost uint32) { return l.seen.Got, l.losses.lost }

// Feedback returns what to tell the other end, and starts a new interval.
func (l *Lane) Feedback(now unit.Instant) wire.Feedback {
	f := l.seen
	f.Lost, f.Queue, f.Echo = l.losses.lost, l.Queue(), l.echo+micros(now)-micros(l.HeardAt)
	f.At, f.Busy, l.least = micros(now), l.Busy(now), math.MaxInt32
	return f
}

// Echoed takes the round trip from the other end's feedback.
func (l *Lane) Echoed(now unit.Instant, f *wire.Feedback) {
	l.SampleRTT(time.Duration(int32(micros(now)-l.began-f.Echo)) * time.Microsecond)
}

// SampleRTT takes one round trip.
func (l *Lane) SampleRTT(d time.Duration) {
	d = min(max(d, time.Microsecond), 2*time.Second)
	if l.RTT == 0 {
		l.RTT = d
	}
	l.RTT += (d - l.RTT) / 4
}
