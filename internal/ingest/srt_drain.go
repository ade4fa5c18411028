package ingest

// SRT holds each packet for its latency, to allow for repairs, and the library throws away what it
// holds the moment that a caller hangs up: the stream's last frames. It has no setting for that.
// But it logs the hang-up before it acts on it, and goes on delivering meanwhile, so a Logger that
// waits there gives those frames their time. TestSRTKeepsTheLastFrames guards this across upgrades.

import (
	"bytes"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
)

const (
	hangUpTopic = "control:recv:shutdown:dump"
	drainPoll   = 10 * time.Millisecond
	// queuedPackets is some 20 MB. The library drops what waits beyond 1,024 packets, as after a pause of the origin.
	queuedPackets = 16 << 10
)

var errNoGoodbye = &net.OpError{Op: "read", Net: "srt", Err: errors.New("the caller fell silent")}

// drainer is the Logger of a listener. It logs nothing.
type drainer struct {
	srt.Logger
	calls sync.Map // *srtCall by socket id, for as long as each is read
}

func (d *drainer) Print(topic string, socket uint32, _ int, _ func() string) {
	if !strings.HasPrefix(topic, controlTopics) {
		return
	}
	found, ok := d.calls.Load(socket)
	if !ok {
		return
	}
	call := found.(*srtCall)
	if call.clock.countWraps(); topic == hangUpTopic {
		call.hungUp.Store(true)
		call.await(func() bool { return call.taken.Load() >= call.received() })
	}
}

// finish ends each call after the packets that have come so far, and waits until those have been read.
func (d *drainer) finish() {
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, found := range d.calls.Range {
		call := found.(*srtCall)
		calls.Go(func() {
			received := call.received()
			call.await(func() bool { return call.taken.Load() >= received })
			call.hungUp.Store(true)
			call.conn.Close()
			call.await(func() bool { return false })
		})
	}
}

// follow returns conn's stream, whose end is put off until all of it is read or done is called.
func (d *drainer) follow(conn srt.Conn, latency time.Duration) (call *srtCall, done func()) {
	stop := make(chan struct{})
	call = &srtCall{conn: conn, clock: clockOf(conn), latency: latency, stopped: stop, queue: make(chan packet.Packet, queuedPackets)}
	d.calls.Store(conn.SocketId(), call)
	go call.take()
	return call, func() {
		close(stop)
		d.calls.Delete(conn.SocketId())
	}
}

// srtCall reads a caller's stream, and counts the packets that it has taken from the library.
type srtCall struct {
	conn    srt.Conn
	clock   *srtClock
	latency time.Duration
	stopped <-chan struct{} // closed once the stream is no longer read
	queue   chan packet.Packet
	err     error // why queue was closed
	rest    bytes.Buffer
	taken   atomic.Uint64
	// hungUp says that the caller said goodbye. The library gives io.EOF also for one that has only fallen silent.
	hungUp atomic.Bool
	begun  bool
	next   uint32 // the sequence number that follows the last packet's
}

func (c *srtCall) take() {
	defer close(c.queue)
	for {
		var p packet.Packet
		if p, c.err = c.conn.ReadPacket(); c.err != nil {
			return
		}
		select {
		case c.queue <- p:
			c.taken.Add(1)
		case <-c.stopped:
			c.err = net.ErrClosed
			return
		}
	}
}

func (c *srtCall) Read(p []byte) (int, error) {
	for c.rest.Len() == 0 {
		p, ok := <-c.queue
		if !ok && c.err == io.EOF && !c.hungUp.Load() {
			return 0, errNoGoodbye
		} else if !ok {
			return 0, c.err
		}
		number := p.Header().PacketSequenceNumber
		skipped := c.begun && number.Val() != c.next
		c.begun, c.next = true, number.Inc().Val()
		c.rest.Write(p.Data())
		p.Decommission()
		if skipped {
			return 0, errPacketsLost
		}
	}
	return c.rest.Read(p)
}

// await returns once a condition holds, the stream is no longer read, or the library would have given a silent caller up.
func (c *srtCall) await(holds func() bool) {
	limit := time.After(srt.DefaultConfig().PeerIdleTimeout + max(c.latency, mostSRTLatency))
	for !holds() {
		select {
		case <-time.After(drainPoll):
		case <-c.stopped:
			return
		case <-limit:
			return
		}
	}
}

// received counts the packets that have reached the library.
func (c *srtCall) received() uint64 {
	var stats srt.Statistics
	c.conn.Stats(&stats)
	return stats.Accumulated.PktRecvUnique
}
