package tcp

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/net/datagram"
)

const (
	lengthBytes = 2
	// maxFrame is the largest datagram. A longer frame closes the connection, as the first bytes of HTTP do.
	maxFrame = 1500
	// maxWaiting bounds what waits for a connection here, and also in the kernel: half a second of the stream in each.
	// Beyond that, datagrams are lost as in a router's queue, and the lane slows down.
	maxWaiting = 128 << 10
	// maxDelay bounds that wait in time. On a slow line those bytes would take many seconds, and hold up the small picture behind them.
	maxDelay = time.Second
	// maxUnsent is how much of the kernel's part may be unsent, because it cannot be taken back.
	maxUnsent = 16 << 10
	// A connection closes if it is not made, or brings no first datagram, within firstTimeout, and after idleTimeout of silence.
	firstTimeout = 5 * time.Second
	idleTimeout  = 15 * time.Second
	// One that has brought nothing for answerTimeout after a question is dialled afresh, if there is another question. Its address
	// may have changed, and after an outage the kernel would wait about as long again before it sent anything.
	answerTimeout = 3 * time.Second
)

// conn is one TCP connection.
type conn struct {
	traffic *atomic.Int64 // its port's
	remote  netip.AddrPort
	dialled bool
	ctx     context.Context
	close   context.CancelFunc
	wake    chan struct{}

	askedAt atomic.Pointer[time.Time] // of the first question since anything came, or nil

	mu      sync.Mutex
	waiting []byte
}

func newConn(ctx context.Context, remote netip.AddrPort, dialled bool) *conn {
	c := &conn{remote: remote, dialled: dialled, wake: make(chan struct{}, 1)}
	c.ctx, c.close = context.WithCancel(ctx)
	return c
}

// put adds a datagram to those that wait, if there is room, and reports whether it is the only one.
func (c *conn) put(data []byte) (first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	first = len(c.waiting) == 0
	if len(c.waiting)+len(data) <= maxWaiting {
		c.waiting = append(binary.BigEndian.AppendUint16(c.waiting, uint16(len(data))), data...)
	}
	return first
}

// awaitAnswer notes a question, and closes the connection if an earlier one has gone unanswered too long.
func (c *conn) awaitAnswer() {
	if at := c.askedAt.Load(); at == nil {
		c.askedAt.Store(new(time.Now()))
	} else if time.Since(*at) > answerTimeout {
		c.close()
	}
}

func (c *conn) flush() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// run returns when the connection has ended. It dials if socket is nil. With spareTLS, it returns an accepted connection that is TLS, unread and open.
func (c *conn) run(socket net.Conn, spareTLS bool, handle func([]datagram.Datagram)) (tls net.Conn) {
	defer c.close()
	if socket == nil {
		var err error
		if socket, err = (&net.Dialer{Timeout: firstTimeout}).DialContext(c.ctx, "tcp", c.remote.String()); err != nil {
			return nil
		}
	}
	keepOpen := context.AfterFunc(c.ctx, func() { socket.Close() })
	begun := &begunConn{Conn: socket}
	if spareTLS && !c.dialled && begun.isTLS() && keepOpen() {
		return begun
	}
	if tcp, ok := socket.(*net.TCPConn); ok {
		_ = tcp.SetWriteBuffer(maxWaiting)
		limitUnsent(tcp)
	}
	var writing sync.WaitGroup
	writing.Go(func() { c.write(socket) })
	c.read(begun, handle)
	c.close()
	writing.Wait()
	return nil
}

// begunConn is a connection whose first byte can be looked at before it is read.
type begunConn struct {
	net.Conn
	first []byte
}

// isTLS closes the connection if no byte comes.
func (c *begunConn) isTLS() bool {
	const handshakeRecord = 22
	first := make([]byte, 1)
	_ = c.SetReadDeadline(time.Now().Add(firstTimeout))
	if _, err := io.ReadFull(c.Conn, first); err != nil {
		c.Close()
		return false
	}
	_ = c.SetReadDeadline(time.Time{})
	c.first = first
	return first[0] == handshakeRecord
}

func (c *begunConn) Read(p []byte) (int, error) {
	if len(c.first) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.first)
	c.first = c.first[n:]
	return n, nil
}

func (c *conn) write(socket net.Conn) {
	defer c.close()
	var frames []byte
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-c.wake:
		}
		c.mu.Lock()
		frames, c.waiting = c.waiting, frames[:0]
		c.mu.Unlock()
		c.traffic.Add(int64(len(frames)))
		if writeInTime(socket, frames) != nil {
			return
		}
	}
}

// writeInTime writes the frames that the socket begins to take within maxDelay, and drops the rest.
func writeInTime(socket net.Conn, frames []byte) error {
	_ = socket.SetWriteDeadline(time.Now().Add(maxDelay))
	written, err := socket.Write(frames)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	end := 0
	for end < written {
		end += lengthBytes + int(binary.BigEndian.Uint16(frames[end:]))
	}
	if end == written {
		return nil
	}
	_ = socket.SetWriteDeadline(time.Time{})
	_, err = socket.Write(frames[written:end])
	return err
}

// read hands over each run of datagrams that has arrived together.
func (c *conn) read(socket net.Conn, handle func([]datagram.Datagram)) {
	reader := bufio.NewReaderSize(socket, 8*maxFrame)
	var batch []datagram.Datagram
	need := lengthBytes
	for timeout := firstTimeout; ; timeout = idleTimeout {
		_ = socket.SetReadDeadline(time.Now().Add(timeout))
		for len(batch) == 0 {
			if _, err := reader.Peek(need); err != nil {
				return
			}
			rest, _ := reader.Peek(reader.Buffered())
			for need = lengthBytes; len(rest) >= lengthBytes; need = lengthBytes {
				size := int(binary.BigEndian.Uint16(rest))
				if size == 0 || size > maxFrame {
					return
				}
				if need += size; len(rest) < need {
					break
				}
				batch = append(batch, datagram.Datagram{Path: datagram.Path{Remote: c.remote}, Data: rest[lengthBytes:need:need]})
				rest = rest[need:]
				c.traffic.Add(int64(need))
			}
			_, _ = reader.Discard(reader.Buffered() - len(rest)) // the bytes stay where they are until the next Peek
		}
		c.askedAt.Store(nil)
		handle(batch)
		batch = batch[:0]
	}
}
