package promises

import (
	"crypto/rand"
	"fmt"
	"net"
	"net/http/httputil"
	"slices"
	"sync/atomic"
	"time"
)

const (
	chunkBytes = 250_000 // 2 Mbps
	pieces     = 5
)

// source feeds an origin as an encoder would. What falls due while it cannot
// connect is lost. What a frozen origin does not read waits as a backlog.
type source struct {
	off      atomic.Bool
	small    atomic.Bool   // its chunks fit one datagram, so viewers have each as soon as it ends
	finished chan struct{} // tells whoever is waiting that a chunk's last byte has been sent
}

func (s *source) chunkSize() int {
	if s.small.Load() {
		return 500
	}
	return chunkBytes
}

func (w *world) feed(origin *peer) *source {
	s, number := &source{finished: make(chan struct{})}, slices.Index(w.all, origin)
	w.workers.Go(func() {
		var conn net.Conn
		for index, due := 0, w.now(); w.ctx.Err() == nil; due += time.Second {
			time.Sleep(due - w.now())
			off := s.off.Load()
			if conn == nil && !off && w.now()-due < time.Second/2 {
				conn = w.openSource(origin)
			}
			if conn != nil && (off || w.sendChunk(conn, origin, sent{source: number, index: index, due: due}, s.chunkSize()) != nil) {
				conn.Close()
				conn = nil
				w.write(func(now time.Duration) { w.unfed.set(now, true) })
			}
			tell(s.finished)
			if !off {
				index++ // a source that is off makes no chunks, so none is missing
			}
		}
	})
	return s
}

func (w *world) openSource(origin *peer) net.Conn {
	conn, err := net.Dial("tcp", origin.http)
	if err != nil {
		return nil
	}
	fmt.Fprintf(conn, "POST /source HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n\r\n", w.token)
	return conn
}

func (w *world) sendChunk(conn net.Conn, origin *peer, s sent, size int) error {
	s.bytes = w.noteSent(s, size)
	body := httputil.NewChunkedWriter(conn)
	_, err := fmt.Fprintf(body, `{"event":"chunk","size":%d}`+"\n", size)
	for i := 0; i < pieces && err == nil; i++ {
		time.Sleep(s.due + time.Duration(i)*time.Second/(pieces-1) - w.now())
		if _, err = body.Write(s.bytes[i*size/pieces:][:size/pieces]); err == nil && i == 1 {
			w.write(func(now time.Duration) { w.unfed.set(s.due, origin.stopped.touch(s.due, now)) })
		}
	}
	return err
}

// noteSent makes random bytes, and records them before anybody can have them.
func (w *world) noteSent(s sent, size int) []byte {
	s.bytes = make([]byte, size)
	rand.Read(s.bytes)
	sum := hash(s.bytes)
	w.write(func(time.Duration) { w.sent[sum] = s })
	return s.bytes
}

// tell wakes one goroutine that waits on c, if there is one.
func tell(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
