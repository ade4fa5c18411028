package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"umbra/internal/archive/store"
)

// QUIC handles each packet in the program, which costs several times as much processor time as TCP does.
// So between peers that have fast lines, pieces go over TCP connections beside the QUIC one. Each carries
// one call at a time, in the same frames. journal/archive-tcp.md has the measurements.

// TCP is the TCP port that has the number of a QUIC socket.
type TCP interface {
	// Ample reports whether the peer may send so fast that TCP's bursts delay nothing.
	Ample() bool
	DialTCP(ctx context.Context, to netip.AddrPort) (net.Conn, error)
	AcceptedTCP() <-chan net.Conn
}

// movesPiece reports whether a method may go over TCP. Those do no harm if they are repeated.
func movesPiece(method byte) bool {
	return method == Get.id || method == GetForKeeper.id || method == Put.id
}

// rewinder returns the function that makes a request ready to be sent again, or nil if it cannot be. That
// is how a station keeps paced pieces on QUIC, from whose round trips the pace is set.
func rewinder(request any) func() {
	piece, ok := request.(PieceStream)
	if !ok {
		return func() {}
	}
	if whole, ok := piece.Bytes.(io.Seeker); ok {
		return func() { whole.Seek(0, io.SeekStart) }
	}
	return nil
}

// gathered is a connection that sends TLS's records of 16 kB in larger writes.
type gathered struct {
	net.Conn
	out *bufio.Writer // nil during the handshake
}

func (g *gathered) Write(p []byte) (int, error) {
	if g.out == nil {
		return g.Conn.Write(p)
	}
	return g.out.Write(p)
}

// tcpConn is a connection on which both ends have proved their keys.
type tcpConn struct {
	*tls.Conn
	below  *gathered
	forget func() bool // at the end that dialled, takes it out of its pool's care
}

// handshake makes the client's or the server's, and closes the connection if that fails.
func handshake(ctx context.Context, raw net.Conn, role func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (*tcpConn, error) {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	config.DynamicRecordSizingDisabled, config.MinVersion, config.NextProtos = true, tls.VersionTLS13, config.NextProtos[:1]
	below := &gathered{Conn: raw}
	c := &tcpConn{Conn: role(below, config), below: below}
	if err := c.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return c, nil
}

// drop closes the connection without TLS's farewell, which could block. Frames have lengths, so a cut is noticed.
func (c *tcpConn) drop() { c.below.Close() }

// tcpStream is one call on a tcpConn. It reads one frame, and then reports the stream's end.
type tcpStream struct {
	*tcpConn
	ctx context.Context
	// end is called at least once. The connection can carry another call if the first says so.
	end func(reusable bool)

	head   []byte // what is unread of the frame's head; nil until that has come
	left   int64
	whole  atomic.Bool // the frame has been read
	broken atomic.Bool // the connection has failed
}

func (s *tcpStream) Read(p []byte) (n int, err error) {
	if s.whole.Load() {
		return 0, io.EOF
	}
	if s.head == nil {
		head := make([]byte, headBytes)
		if _, err := io.ReadFull(s.Conn, head); err != nil {
			return 0, s.note(err)
		}
		s.head, s.left = head, int64(binary.BigEndian.Uint32(head[1:]))
	}
	if len(s.head) > 0 {
		n = copy(p, s.head)
		s.head = s.head[n:]
	} else {
		n, err = s.Conn.Read(p[:min(int64(len(p)), s.left)])
		s.left -= int64(n)
	}
	s.whole.Store(len(s.head) == 0 && s.left == 0 && err == nil)
	return n, s.note(err)
}

func (s *tcpStream) Write(p []byte) (int, error) {
	n, err := s.Conn.Write(p)
	return n, s.note(err)
}

func (s *tcpStream) note(err error) error {
	if err != nil {
		s.broken.Store(true)
	}
	return err
}

// Close sends what has been gathered.
func (s *tcpStream) Close() error {
	if s.below.out == nil {
		return nil
	}
	return s.note(s.below.out.Flush())
}

func (s *tcpStream) StopReading()             { s.end(s.whole.Load() && !s.broken.Load()) }
func (s *tcpStream) StopWriting()             { s.end(false) }
func (s *tcpStream) Context() context.Context { return s.ctx }

// acceptTCP serves until ctx ends, and then waits for the calls in hand.
func (e *Endpoint) acceptTCP(ctx context.Context, mux *Mux, limit *connectionLimit) {
	var serving sync.WaitGroup
	defer serving.Wait()
	for {
		select {
		case raw := <-e.tcp.AcceptedTCP():
			serving.Go(func() { e.serveTCP(ctx, mux, limit, raw) })
		case <-ctx.Done():
			return
		}
	}
}

// serveTCP answers one connection's calls, for as long as this peer's upload is ample.
func (e *Endpoint) serveTCP(ctx context.Context, mux *Mux, limit *connectionLimit, raw net.Conn) {
	defer raw.Close()
	if !e.tcp.Ample() {
		return // before the handshake, which the upload limit does not cover
	}
	addr := raw.RemoteAddr().(*net.TCPAddr).AddrPort()
	from := Contact{Addr: netip.AddrPortFrom(addr.Addr().Unmap().WithZone(""), addr.Port())}
	usage, leave := limit.admitTCP(ctx, from.Addr)
	if usage == nil {
		return
	}
	defer leave()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	conn, err := handshake(ctx, raw, tls.Server, e.self.tls.Clone())
	if err != nil {
		return
	}
	if from.Key, err = keyIn(conn.ConnectionState()); err != nil {
		return
	}
	open, hangUp := context.WithCancel(ctx) // a call may be broken off from another goroutine
	defer hangUp()
	context.AfterFunc(open, conn.drop)
	for open.Err() == nil {
		s := &tcpStream{tcpConn: conn, ctx: open, end: func(reusable bool) {
			if !reusable {
				hangUp()
			}
		}}
		conn.SetReadDeadline(time.Now().Add(maxQuiet))
		if _, err := s.Read(nil); err != nil || !movesPiece(s.head[0]) || !e.tcp.Ample() {
			return
		}
		conn.gather(func() {
			if err := mux.serveCall(e.Env, s, from, false, usage); err != nil {
				writeError(e.Env, s, usage, err)
			}
			s.Close()
		})
		if s.left <= int64(pieceFrameBytes) {
			io.Copy(io.Discard, s) // a piece that was refused, or is here already
		}
		s.StopReading()
	}
}

// gather lends the connection a buffer for one reply.
func (c *tcpConn) gather(reply func()) {
	out := gatherers.Get().(*bufio.Writer)
	defer gatherers.Put(out)
	out.Reset(c.below.Conn)
	c.below.out = out
	reply()
	c.below.out = nil
}

var gatherers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 2*store.StrideBytes) }}
