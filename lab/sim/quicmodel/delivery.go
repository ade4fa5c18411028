package quicmodel

import (
	"cmp"
	"slices"
	"time"

	"umbra/internal/archive/rpc"
)

// quic-go's own figures. Windows are in datagrams.
const (
	firstWindow, leastWindow = 32, 2
	backOff                  = 0.7
	paceGain, paceBurst      = 1.25, 10
	ackDelay                 = 25 * time.Millisecond
	ackEvery                 = 2
	sendQueue                = 8
	// mostWindow stands in for flow control, which allows a connection about 1 MB.
	mostWindow = 728
)

// sender gets a connection's frames across.
type sender struct {
	control []frame   // to be sent, before any stream's
	writers []*stream // that have something to send, in turn
	lost    []frame
	flight  []flying // by number
	seq     uint32
	num     uint32

	window, threshold float64
	cutAt             uint32 // the last number sent before the window was cut
	rtt, variation    time.Duration
	leastRTT          time.Duration
	losses            uint64
	timeouts          int // in a row
	paceAt            time.Duration
	pinged            bool
}

type flying struct {
	*Datagram
	at time.Duration
}

func newSender() sender { return sender{window: firstWindow, threshold: mostWindow} }

// receiver puts them in order again.
type receiver struct {
	next      uint32
	early     []*frame // in order
	largest   uint32
	largestAt time.Duration
	unacked   int
	ackAt     time.Duration
}

func (s *sender) measure(sample time.Duration) {
	if s.rtt == 0 {
		s.rtt, s.leastRTT, s.variation = sample, sample, sample/2
		return
	}
	s.leastRTT = min(s.leastRTT, sample)
	s.variation += ((s.rtt - sample).Abs() - s.variation) / 4
	s.rtt += (sample - s.rtt) / 8
}

func (s *sender) Congestion() rpc.Congestion {
	return rpc.Congestion{Queued: s.rtt - s.leastRTT, Sent: uint64(s.num), Lost: s.losses}
}

func (s *sender) timeout() time.Duration {
	if s.rtt == 0 {
		return firstTimeout << s.timeouts
	}
	return (s.rtt + max(4*s.variation, time.Millisecond) + ackDelay) << s.timeouts
}

func (c *conn) tell(what kind, stream uint32) {
	c.control = append(c.control, frame{kind: what, size: packetBytes + frameBytes, stream: stream})
	c.wake()
}

// send sends what may go now, and returns when more may.
func (c *conn) send(now time.Duration) (next time.Duration) {
	next = Never
	if pingAt := c.heard + rpc.KeepAlive; c.id.dialled && !c.pinged {
		if c.pinged = now >= pingAt; c.pinged {
			c.control = append(c.control, frame{kind: ping, size: packetBytes + frameBytes})
		} else {
			next = pingAt
		}
	}
	if n := len(c.flight); n > 0 && now >= c.flight[n-1].at+c.timeout() {
		oldest := c.flight[0].frame
		c.flight, c.timeouts = slices.Delete(c.flight, 0, 1), c.timeouts+1
		c.emit(now, oldest)
	}
	for len(c.queued) < sendQueue && len(c.flight) < int(c.window) && len(c.lost)+len(c.control)+len(c.writers) > 0 {
		if now < c.paceAt {
			next = min(next, c.paceAt)
			break
		}
		gap := time.Duration(float64(c.rtt) / (paceGain * c.window))
		c.paceAt = max(c.paceAt, now-(paceBurst-1)*gap) + gap
		c.emit(now, c.nextFrame())
	}
	if now >= c.ackAt {
		c.emit(now, frame{kind: ackOnly, size: packetBytes})
	}
	if n := len(c.flight); n > 0 {
		next = min(next, c.flight[n-1].at+c.timeout())
	}
	return min(next, c.ackAt)
}

func (c *conn) nextFrame() (f frame) {
	switch {
	case len(c.lost) > 0:
		f, c.lost = c.lost[0], c.lost[1:]
		return f
	case len(c.control) > 0:
		f, c.control = c.control[0], c.control[1:]
	default:
		s := c.writers[0]
		if f, c.writers = s.cut(), c.writers[1:]; s.sending {
			c.writers = append(c.writers, s)
		}
	}
	f.seq, c.seq = c.seq, c.seq+1
	return f
}

func (c *conn) emit(now time.Duration, f frame) {
	c.num++
	d := &Datagram{Size: f.size, Push: f.push, conn: c.id.number, back: !c.id.dialled, frame: f, num: c.num}
	if size := f.size + ackFrameBytes; c.unacked > 0 && size <= fullBytes {
		d.Size, d.ack = size, ack{largest: c.largest, delay: now - c.largestAt, next: c.next}
		for _, early := range c.early {
			d.ack.early = append(d.ack.early, early.seq)
		}
		c.unacked, c.ackAt = 0, Never
	}
	if f.kind != ackOnly {
		c.flight = append(c.flight, flying{d, now})
	}
	c.put(d)
}

// acknowledged relies on a network that keeps a connection's datagrams in order.
func (c *conn) acknowledged(a ack) {
	full := len(c.flight) >= int(c.window)/2
	passed := 0
	for _, f := range c.flight {
		if f.num > a.largest {
			break
		}
		passed++
		if _, early := slices.BinarySearch(a.early, f.seq); f.seq >= a.next && !early {
			c.lost, c.losses = append(c.lost, f.frame), c.losses+1
			if f.num > c.cutAt {
				c.window = max(c.window*backOff, leastWindow)
				c.threshold, c.cutAt = c.window, c.num
			}
			continue
		}
		if c.timeouts = 0; f.num == a.largest {
			c.measure(c.now() - f.at - a.delay)
		}
		switch {
		case !full || f.num <= c.cutAt:
		case c.window < c.threshold:
			c.window++
		default:
			c.window = min(c.window+1/c.window, mostWindow)
		}
	}
	c.flight = c.flight[passed:]
}

func (c *conn) take(d *Datagram) {
	gap := d.num != c.largest+1
	if c.largest, c.largestAt = d.num, c.now(); d.kind == ackOnly {
		return
	}
	if c.unacked++; gap || c.unacked >= ackEvery {
		c.ackAt = c.now()
	} else {
		c.ackAt = c.now() + ackDelay
	}
	i, known := slices.BinarySearchFunc(c.early, d.seq, func(f *frame, seq uint32) int { return cmp.Compare(f.seq, seq) })
	if known || d.seq < c.next {
		return
	}
	c.early = slices.Insert(c.early, i, &d.frame)
	taken := 0
	for ; taken < len(c.early) && c.early[taken].seq == c.next; taken, c.next = taken+1, c.next+1 {
		c.deliver(c.early[taken])
	}
	c.early = slices.Delete(c.early, 0, taken)
}

func (c *conn) deliver(f *frame) {
	switch f.kind {
	case credit:
		if c.retired++; c.opened-c.retired == rpc.MaxStreams-1 {
			c.poke()
		}
	case streamData, stopSending, resetStream:
		for !c.id.dialled && c.opened <= f.stream {
			c.arrivals = append(c.arrivals, c.newStream())
			c.poke()
		}
		if s := c.streams[f.stream]; s != nil {
			s.deliver(f)
		}
	}
}
