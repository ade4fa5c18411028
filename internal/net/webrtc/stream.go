package webrtc

import (
	"bytes"
	"io"
	"net"
	"time"

	"umbra/internal/net/datagram"
	"umbra/internal/net/wire"
)

const (
	// streamMessage is a message size that every browser takes.
	streamMessage = 16 << 10
	// maxUnread bounds what a browser can make a stream hold.
	maxUnread = 64 << 10
)

// stream is a link's reliable, ordered data channel, which both ends assume to exist with the number 0. It has no
// message boundaries. It is made for sending: what the browser sends is taken only in order, and else left for it to repeat.
// Records are sealed where they lie in an outbox, so they leave in trains; see journal/replay-for-a-crowd.md.
// One goroutine may read while another writes. The channel's lock guards all fields.
type stream struct {
	link   *link
	unread bytes.Buffer
	sender sender
	open   bool // the association is up
	// Each of these wakes one goroutine.
	readable, writable, sendable chan struct{}
}

func newStream(l *link) *stream {
	return &stream{link: l, sender: newSender(l.channel.first), readable: make(chan struct{}, 1), writable: make(chan struct{}, 1), sendable: make(chan struct{}, 1)}
}

func wake(waiter chan struct{}) {
	select {
	case waiter <- struct{}{}:
	default:
	}
}

// await waits with the lock held until ready is true, and reports false if the link closes first.
func (s *stream) await(waiter chan struct{}, ready func() bool) bool {
	for mu := &s.link.channel.mu; !ready(); mu.Lock() {
		mu.Unlock()
		select {
		case <-waiter:
		case <-s.link.ctx.Done():
			mu.Lock()
			return false
		}
	}
	return s.link.ctx.Err() == nil
}

// run gives the stream to Config.Stream once it is open, and sends for it until either end closes it.
func (s *stream) run() {
	l := s.link
	defer l.server.links.remove(l)
	defer func() {
		const warning, closeNotify = 1, 0
		l.write(l.path, l.channel.record(alertRecord, []byte{warning, closeNotify}))
	}()
	late := time.AfterFunc(handshakeTimeout, l.cancel)
	l.channel.mu.Lock()
	opened := s.await(s.sendable, func() bool { return s.open })
	l.channel.mu.Unlock()
	if late.Stop(); !opened {
		return
	}
	l.server.running.Go(func() {
		defer l.cancel()
		l.server.Stream(s, l.path.Remote)
	})
	alarm := time.NewTimer(time.Hour)
	defer alarm.Stop()
	for {
		select {
		case <-s.sendable:
		case <-alarm.C:
		case <-l.ctx.Done():
			return
		}
		alarm.Reset(s.send())
	}
}

// send sends what is due, and returns when to call it next.
func (s *stream) send() time.Duration {
	l, c, now := s.link, s.link.channel, time.Now()
	var out datagram.Outbox
	sent := 0
	c.mu.Lock()
	next := s.sender.send(now, func(p *part, number uint32, urgent bool) {
		if out == nil {
			out = l.server.streamOutbox()
		}
		record := out.Queue(l.path, channelSize(len(p.data)))
		copy(record[channelPrefix:], p.data)
		flags := p.flags
		if urgent {
			flags |= ackAtOnce
		}
		c.sealData(record, len(p.data), flags, number, p.message)
		sent += len(record) + wire.IPOverhead
	})
	if s.sender.hasRoom() {
		wake(s.writable)
	}
	c.mu.Unlock()
	if out != nil {
		out.Flush()
		l.server.overhead.Add(int64(sent))
		l.server.outboxes.Put(out)
	}
	return next
}

// streamOutbox returns one that is to be put back. Streams share a few, since each keeps room for its trains.
func (s *Server) streamOutbox() datagram.Outbox {
	if out, ok := s.outboxes.Get().(datagram.Outbox); ok {
		return out
	}
	return s.Port.NewOutbox()
}

// onData takes the browser's next chunk, and reports whether there was room for it. The caller has the lock, as for the next two.
func (s *stream) onData(data []byte) bool {
	if s.unread.Len()+len(data) > maxUnread {
		return false
	}
	s.unread.Write(data)
	wake(s.readable)
	return true
}

func (s *stream) onSack(sack []byte) {
	if s.sender.onSack(time.Now(), sack) {
		wake(s.sendable)
	}
}

func (s *stream) onOpen() {
	s.open = true
	wake(s.sendable)
}

func (s *stream) Read(b []byte) (int, error) {
	s.link.channel.mu.Lock()
	defer s.link.channel.mu.Unlock()
	if !s.await(s.readable, func() bool { return s.unread.Len() > 0 }) {
		return 0, io.EOF
	}
	return s.unread.Read(b)
}

// Write returns once all but the last message has left.
func (s *stream) Write(b []byte) (written int, err error) {
	s.link.channel.mu.Lock()
	defer s.link.channel.mu.Unlock()
	for written < len(b) {
		if !s.await(s.writable, s.sender.hasRoom) {
			return written, net.ErrClosed
		}
		written += s.sender.add(b[written:])
		wake(s.sendable)
	}
	return written, nil
}

// Close tells the browser, and does not wait for what is unsent.
func (s *stream) Close() error {
	s.link.cancel()
	return nil
}
