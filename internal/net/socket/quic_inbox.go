package socket

import (
	"math/bits"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
)

const (
	maxInboxBytes = 4 << 20
	maxInboxLen   = 4096
)

// arrival is a train of QUIC datagrams from one sender.
type arrival struct {
	from    *net.UDPAddr
	segment int
	read    int
	data    []byte
	control []byte
}

// arrivals are pooled by capacity, a power of two, so that a single
// acknowledgement does not take a buffer that is large enough for a train.
var arrivals [maxUDPBits + 1]sync.Pool

func newArrival(size int) *arrival {
	class := bits.Len(uint(size - 1))
	if a, ok := arrivals[class].Get().(*arrival); ok {
		return a
	}
	return &arrival{data: make([]byte, 0, 1<<class)}
}

// inbox carries QUIC's datagrams from Serve to quic-go's one reader, a train
// at a time. When it is full it drops, as a socket would: Serve never waits.
type inbox struct {
	mu       sync.Mutex
	changed  sync.Cond
	queue    []*arrival
	bytes    int          // capacity held by queue
	lastFrom *net.UDPAddr // shared by a run of arrivals; never changed
	deadline time.Time
	alarm    *time.Timer
}

func newInbox() *inbox {
	in := new(inbox)
	in.changed.L = &in.mu
	return in
}

func (in *inbox) put(from netip.AddrPort, data []byte, segment int, control []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.bytes >= maxInboxBytes || len(in.queue) >= maxInboxLen {
		return
	}
	if in.lastFrom == nil || in.lastFrom.AddrPort() != from {
		in.lastFrom = net.UDPAddrFromAddrPort(from)
	}
	a := newArrival(len(data))
	*a = arrival{from: in.lastFrom, segment: segment, data: append(a.data[:0], data...), control: append(a.control[:0], control...)}
	in.queue = append(in.queue, a)
	in.bytes += cap(a.data)
	in.changed.Signal()
}

// take waits for a datagram, and fills as many messages as it can.
func (in *inbox) take(messages []ipv4.Message) (int, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for {
		if !in.deadline.IsZero() && time.Until(in.deadline) <= 0 {
			return 0, os.ErrDeadlineExceeded
		}
		if len(in.queue) > 0 {
			break
		}
		in.changed.Wait()
	}
	n := 0
	for ; n < len(messages) && len(in.queue) > 0; n++ {
		a, m := in.queue[0], &messages[n]
		end := min(a.read+a.segment, len(a.data))
		m.N, m.NN, m.Addr = copy(m.Buffers[0], a.data[a.read:end]), 0, a.from
		if len(a.control) <= len(m.OOB) {
			m.NN = copy(m.OOB, a.control)
		}
		if a.read = end; end == len(a.data) {
			in.queue[0], in.queue = nil, in.queue[1:]
			in.bytes -= cap(a.data)
			arrivals[bits.Len(uint(cap(a.data)-1))].Put(a)
		}
	}
	return n, nil
}

func (in *inbox) setDeadline(t time.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.deadline = t
	if in.alarm != nil {
		in.alarm.Stop()
	}
	if !t.IsZero() {
		in.alarm = time.AfterFunc(time.Until(t), func() {
			in.mu.Lock()
			defer in.mu.Unlock()
			in.changed.Broadcast()
		})
	}
}
