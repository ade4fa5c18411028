// Package netmodel holds the network's rules as pure values: links, delay,
// loss, NAT and partitions. The lab's switch and the simulator both apply
// them, so the two agree on what a network does.
//
// Nothing here reads a clock or takes a lock. Instants are durations since any
// fixed start. Every value belongs to one host, and only the goroutine that
// handles that host may use it.
package netmodel

import "time"

// HeaderBytes is what IPv4 and UDP add to each datagram. Links charge for it.
const HeaderBytes = 28

// Link is one direction of a host's line: it sends datagrams one after
// another at a fixed rate, behind a queue that drops what does not fit. Calls must come in time
// order; one that is a little early merely queues behind the later one.
type Link struct {
	nsPerByte float64
	queue     time.Duration
	idleAt    time.Duration // when the last accepted datagram has left
	// A link with a policer has no queue. It passes datagrams at once while its bucket has room, and drops the others.
	bucketBytes int
	codel       *codel // nil unless the queue is managed
	rival       *rival // nil unless somebody else uses the link
}

// NewLink returns an idle link whose queue holds that much sending time.
func NewLink(mbps float64, queue time.Duration) Link {
	l := Link{queue: queue}
	l.SetRate(mbps)
	return l
}

// SetRate changes the rate. Datagrams already accepted keep their times.
func (l *Link) SetRate(mbps float64) { l.nsPerByte = 8000 / mbps }

// Mbps is the present rate.
func (l *Link) Mbps() float64 { return 8000 / l.nsPerByte }

// Backlog is how long a datagram offered now would wait for its turn.
func (l *Link) Backlog(now time.Duration) time.Duration {
	l.playRival(now)
	return l.backlog(now)
}

func (l *Link) backlog(now time.Duration) time.Duration {
	if l.bucketBytes > 0 {
		return 0
	}
	return max(l.idleAt-now, 0)
}

func (l *Link) timeOf(bytes int) time.Duration {
	return max(time.Duration(float64(bytes)*l.nsPerByte), 1)
}

// TakesTrains reports whether SendTrain may be used. It may not on a link that can drop any datagram of a train.
func (l *Link) TakesTrains() bool { return l.codel == nil }

// Send offers one datagram of size bytes, headers included. It returns when
// the last bit leaves, or false if the queue was full.
func (l *Link) Send(now time.Duration, size int) (done time.Duration, ok bool) {
	t := l.SendTrain(now, size, 1)
	return t.First, t.Count == 1
}

// Train is a run of equal datagrams that leave a link back to back.
type Train struct {
	First time.Duration // when the first has left
	Gap   time.Duration // between one and the next
	Count int
}

// At is when datagram i has left.
func (t Train) At(i int) time.Duration { return t.First + time.Duration(i)*t.Gap }

// SendTrain offers count datagrams of size bytes at once, with the same result
// as that many calls of Send. Those past the returned Count were dropped.
func (l *Link) SendTrain(now time.Duration, size, count int) Train {
	l.playRival(now)
	return l.admit(now, size, count)
}

func (l *Link) admit(now time.Duration, size, count int) Train {
	wait, gap := max(l.idleAt-now, 0), l.timeOf(size)
	if l.bucketBytes > 0 {
		count = max(0, min(count, int((l.timeOf(l.bucketBytes)-wait)/gap)))
		l.idleAt = now + wait + time.Duration(count)*gap
		onWire := time.Duration(size * 8000 / lanMbps)
		return Train{First: now + onWire, Gap: onWire, Count: count}
	}
	if wait > l.queue || count <= 0 || l.codel != nil && l.codel.drops(now+wait, wait, l.timeOf(rivalPacket)) {
		return Train{}
	}
	t := Train{First: now + wait + gap, Gap: gap, Count: min(count, int((l.queue-wait)/gap)+1)}
	l.idleAt = t.At(t.Count - 1)
	return t
}
