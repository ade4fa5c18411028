package quicmodel

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"umbra/internal/archive/rpc"
)

var errStopped = errors.New("the stream was stopped")

// stream is one end of a call, and an rpc.Stream.
type stream struct {
	conn   *conn
	id     uint32
	ctx    context.Context
	cancel context.CancelFunc

	out      []byte // still to be sent; frames share it, so it is never changed
	sent     int
	push     bool
	sending  bool // it is among its connection's writers
	closed   bool // for writing
	outEnded bool // its last frame, or a reset, is on its way
	writeErr error
	writeBy  time.Time

	in       [][]byte
	buffered int
	wanted   int  // by a Read that waits
	inEnded  bool // nothing more will come
	readErr  error
	readBy   time.Time
}

func (c *conn) newStream() *stream {
	s := &stream{conn: c, id: c.opened}
	s.ctx, s.cancel = context.WithCancel(c.ctx)
	c.streams[s.id], c.opened = s, c.opened+1
	return s
}

func (s *stream) Context() context.Context { return s.ctx }

func (s *stream) SetReadDeadline(t time.Time) error  { s.readBy = t; return nil }
func (s *stream) SetWriteDeadline(t time.Time) error { s.writeBy = t; return nil }

// Write returns once all but the last datagram's worth has been sent.
func (s *stream) Write(p []byte) (int, error) {
	c := s.conn
	if s.writeErr == nil && len(p) > 0 {
		s.push = s.push || c.id.dialled && s.sent+len(s.out) == 0 && rpc.CarriesPiece(p)
		s.out = slices.Concat(s.out, p)
		s.schedule()
	}
	if !c.socket.stack.tasks.Await(s.writeBy, func() bool { return s.drained() || s.writeErr != nil || c.err != nil }) {
		unsent := min(len(s.out)-fullBytes, len(p))
		s.out = s.out[:len(s.out)-unsent]
		return len(p) - unsent, os.ErrDeadlineExceeded
	}
	if err := errors.Join(s.writeErr, c.err); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (s *stream) drained() bool { return len(s.out) <= fullBytes }

func (s *stream) schedule() {
	if !s.sending {
		s.sending, s.conn.writers = true, append(s.conn.writers, s)
	}
	s.conn.wake()
}

// cut takes the stream's next frame.
func (s *stream) cut() frame {
	head, waited := packetBytes+frameBytes+min(s.sent, 1)*offsetBytes, !s.drained()
	n := min(len(s.out), fullBytes-head)
	f := frame{kind: streamData, size: head + n, stream: s.id, data: s.out[:n], push: s.push, fin: s.closed && n == len(s.out)}
	s.out, s.sent, s.outEnded = s.out[n:], s.sent+n, f.fin
	if s.sending = len(s.out) > 0; waited && s.drained() {
		s.conn.poke()
	}
	s.settle()
	return f
}

func (s *stream) Close() error {
	if !s.closed {
		s.closed = true
		s.cancel()
		s.schedule()
	}
	return nil
}

func (s *stream) StopWriting() {
	if s.outEnded {
		return
	}
	s.closed, s.outEnded, s.writeErr, s.out, s.sending = true, true, errStopped, nil, false
	s.conn.writers = slices.DeleteFunc(s.conn.writers, func(w *stream) bool { return w == s })
	s.cancel()
	s.conn.poke()
	s.conn.tell(resetStream, s.id)
	s.settle()
}

func (s *stream) StopReading() {
	if s.readErr == nil && !s.inEnded {
		s.conn.tell(stopSending, s.id)
	}
	s.readErr, s.in, s.buffered = errStopped, nil, 0
	s.conn.poke()
}

func (s *stream) deliver(f *frame) {
	switch f.kind {
	case stopSending:
		s.StopWriting()
		return
	case resetStream:
		s.readErr, s.inEnded = errStopped, true
	default:
		if s.inEnded = f.fin; s.readErr == nil {
			s.in, s.buffered = append(s.in, f.data), s.buffered+len(f.data)
		}
	}
	if s.wanted > 0 && s.readable() {
		s.conn.poke()
	}
	s.settle()
}

// settle forgets a stream that is over, and lets the dialler open another.
func (s *stream) settle() {
	if c := s.conn; s.inEnded && s.outEnded && c.streams[s.id] != nil {
		if delete(c.streams, s.id); !c.id.dialled {
			c.tell(credit, 0)
		}
	}
}

func (s *stream) readable() bool {
	return s.buffered >= s.wanted || s.inEnded || s.readErr != nil || s.conn.err != nil
}

// Read waits for all of p, as its callers would.
func (s *stream) Read(p []byte) (n int, _ error) {
	s.wanted = len(p)
	inTime := s.conn.socket.stack.tasks.Await(s.readBy, s.readable)
	switch s.wanted = 0; {
	case !inTime && s.buffered == 0:
		return 0, os.ErrDeadlineExceeded
	case s.readErr != nil || s.conn.err != nil:
		return 0, errors.Join(s.readErr, s.conn.err)
	case s.buffered == 0:
		return 0, io.EOF
	}
	for n < len(p) && len(s.in) > 0 {
		copied := copy(p[n:], s.in[0])
		if n, s.in[0] = n+copied, s.in[0][copied:]; len(s.in[0]) == 0 {
			s.in = s.in[1:]
		}
	}
	s.buffered -= n
	return n, nil
}
