package lane

import (
	"time"

	"umbra/internal/base/unit"
)

const (
	// A Peak remembers a sample for two or three windows, which is several of a wireless link's stalls.
	peakWindow = 15 * time.Second
	// A datagram is waited for at most maxReorder after a later one has come.
	maxReorder = 200 * time.Millisecond
	// A stall is a rise in delay of leastStall or more, from one datagram to the next, on a path that had no queue.
	// It can only be told from a queue if the two were sent within stallSpacing. At most maxStall of it is excused.
	leastStall   = StrainQueue / 2
	stallSpacing = 100 * time.Millisecond
	maxStall     = 400 * time.Millisecond
	// What a stall lets go at once stays in a busy uplink's queue for up to stallDrainsIn.
	stallDrainsIn = 3 * time.Second
)

// Peak is the largest recent sample of a delay. The zero value is ready.
type Peak struct {
	windows [3]time.Duration // newest first
	until   unit.Instant
}

// Note takes a sample. Old ones are forgotten only here, so a caller notes zero when it has no other.
func (p *Peak) Note(now unit.Instant, sample time.Duration) {
	if now >= p.until {
		copy(p.windows[1:], p.windows[:])
		p.windows[0], p.until = 0, now.Add(peakWindow)
	}
	p.windows[0] = max(p.windows[0], sample)
}

// Value returns the largest sample that is remembered.
func (p *Peak) Value() time.Duration { return max(p.windows[0], p.windows[1], p.windows[2]) }

// unevenness measures how a path delays some datagrams more than others.
type unevenness struct {
	reorder   Peak // how much longer a datagram took than the one that overtook it
	stall     Peak
	drainedAt unit.Instant // when what the last long stall held back will have left the queue

	// Of the datagram with the highest number so far.
	queue time.Duration
	sent  uint32
}

// note takes a datagram's sending time, in microseconds, and its delay above the path's least.
func (u *unevenness) note(now unit.Instant, sent uint32, queue time.Duration, late bool) {
	rise := queue - u.queue
	if late {
		u.reorder.Note(now, min(rise, maxReorder))
		return
	}
	if rise < leastStall || u.queue > StrainQueue || time.Duration(sent-u.sent)*time.Microsecond > stallSpacing {
		rise = 0
	}
	if rise > StrainQueue {
		u.drainedAt = now.Add(stallDrainsIn)
	}
	u.reorder.Note(now, 0)
	u.stall.Note(now, min(rise, maxStall))
	u.queue, u.sent = queue, sent
}

// unexplained returns how much of a datagram's delay says nothing of other traffic: the path's jitter, or a stall that has just ended.
func (u *unevenness) unexplained(now unit.Instant) time.Duration {
	if now < u.drainedAt {
		return maxStall
	}
	return u.reorder.Value()
}

// overdue counts skipped datagrams as lost only once they are later than reordering explains.
type overdue struct {
	lost uint32
	// The datagrams that were skipped in this period and in the last, and have not come since.
	waiting [2]struct{ from, count uint32 }
	until   unit.Instant
}

// skip takes datagrams that were skipped, up to the number next. Each period lasts for wait.
func (o *overdue) skip(now unit.Instant, count, next uint32, wait time.Duration) {
	o.waiting[0].count += count
	if wait == 0 {
		o.lost, o.waiting[0].count = o.lost+o.waiting[0].count, 0
	}
	if now >= o.until {
		o.lost += o.waiting[1].count
		o.waiting[1], o.until = o.waiting[0], now.Add(wait)
		o.waiting[0].from, o.waiting[0].count = next, 0
	}
}

// came takes datagrams that had been skipped.
func (o *overdue) came(num, count uint32) {
	for i := range o.waiting {
		if w := &o.waiting[i]; num >= w.from && w.count >= count {
			w.count -= count
			return
		}
	}
	o.lost -= count
}
