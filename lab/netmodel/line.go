package netmodel

import "time"

// Quality is what a host's line does to the datagrams that pass it, besides limiting their rate.
type Quality struct {
	RTT    time.Duration // a pair's round trip is the mean of the two hosts'
	Loss   float64       // and so is its loss
	Queue  time.Duration
	Jitter time.Duration // each datagram waits up to this much longer, each way
	MTU    int           // larger IP packets are dropped; zero for no limit
	Stalls Stalls
	Uplink Shaper
}

// Shaper is how an uplink is held to its rate. The zero value is a queue that drops what does not fit.
type Shaper struct {
	CoDel        bool // the queue is kept short, as in RFC 8289
	PolicerBytes int  // if not zero, there is no queue, but a token bucket of this size
}

// Fits reports whether the line carries an IP packet of that size.
func (q *Quality) Fits(size int) bool { return q.MTU == 0 || size <= q.MTU }

// Stalls holds the least and the most of two uniform draws. The zero value never stalls.
type Stalls struct {
	Every [2]time.Duration // from the end of one stall to the start of the next
	For   [2]time.Duration
}

// A home's own network is gigabit Ethernet.
const (
	LANDelay = 250 * time.Microsecond
	lanMbps  = 1000
	lanQueue = 100 * time.Millisecond
)

// Line is the state of a connection to the internet. All the hosts on a line use one value.
type Line struct {
	Up, Down, LAN Link
	dice          dice
	stalls        *[2]stallClock // up and down; nil if the line never stalls
}

// NewLine returns a line that is idle at a time.
func NewLine(now time.Duration, uploadMbps, downloadMbps float64, q Quality, seed uint64) Line {
	l := Line{Up: NewLink(uploadMbps, q.Queue), Down: NewLink(downloadMbps, q.Queue), LAN: NewLink(lanMbps, lanQueue), dice: dice(seed)}
	if l.Up.bucketBytes = q.Uplink.PolicerBytes; q.Uplink.CoDel {
		l.Up.codel = new(codel)
	}
	if q.Stalls != (Stalls{}) {
		clock := stallClock{Stalls: q.Stalls, from: now, to: now, dice: dice(l.dice.next())}
		l.stalls = &[2]stallClock{clock, clock}
	}
	return l
}

// Loses draws whether one datagram is lost between hosts with these shares of loss.
func (l *Line) Loses(a, b float64) bool {
	share, draw := (a+b)/2, l.dice.next()
	return share >= 1 || draw < uint64(share*(1<<64))
}

// Jitter draws one datagram's extra wait.
func (l *Line) Jitter(most time.Duration) time.Duration {
	if most == 0 {
		return 0
	}
	return l.dice.between([2]time.Duration{0, most})
}

// ReleaseUp returns when what a host sends at a time gets to the uplink's queue.
// A stall acts between the host and the modem, where Wi-Fi is.
func (l *Line) ReleaseUp(at time.Duration) time.Duration { return l.release(0, at) }

// ReleaseDown returns when what has left the downlink at a time gets to the host.
func (l *Line) ReleaseDown(at time.Duration) time.Duration { return l.release(1, at) }

// stallClock steps through a line's stalls. Each direction has a copy, because
// each asks in its own time order.
type stallClock struct {
	Stalls
	from, to time.Duration // the present stall, or the next
	dice     dice
}

func (l *Line) release(direction int, at time.Duration) time.Duration {
	if l.stalls == nil {
		return at
	}
	c := &l.stalls[direction]
	for c.to <= at {
		c.from = c.to + c.dice.between(c.Every)
		c.to = c.from + c.dice.between(c.For)
	}
	if at >= c.from {
		return c.to
	}
	return at
}
