package promises

import (
	"crypto/rand"
	"fmt"
	"net"
	"net/http/httputil"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	chunkBytes = 250_000 // 2 Mbps
	pieces     = 5
	// smallPercent of each chunk's bytes are sent as its small chunk, which makes 300 kbps.
	smallPercent = 15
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
	number, index := slices.Index(w.all, origin), 0
	return w.runSource(origin, w.now(), func(s *source, due time.Duration, sending bool) (c sent) {
		if c = (sent{source: number, index: index, due: due}); sending {
			c.bytes = w.noteSent(c, s.chunkSize())
		}
		if sending || !s.off.Load() {
			index++ // a source that is off makes no chunks, so none is missing
		}
		return c
	})
}

// feedAlike sends one stream to each origin, over a line of its own. Switching one off cuts only that line.
func (w *world) feedAlike(origins ...*peer) map[*peer]*source {
	var mu sync.Mutex
	began, made, lines := w.now(), map[time.Duration][]byte{}, map[*peer]*source{}
	for _, origin := range origins {
		lines[origin] = w.runSource(origin, began, func(_ *source, due time.Duration, sending bool) sent {
			mu.Lock()
			defer mu.Unlock()
			c := sent{index: int((due - began) / time.Second), due: due}
			if sending && made[due] == nil {
				made[due] = w.noteSent(c, chunkBytes)
			}
			c.bytes = made[due]
			return c
		})
	}
	return lines
}

// runSource calls next for each second from began on, and sends its chunk if it can.
func (w *world) runSource(origin *peer, began time.Duration, next func(s *source, due time.Duration, sending bool) sent) *source {
	s := &source{finished: make(chan struct{})}
	w.workers.Go(func() {
		var conn net.Conn
		var token any
		for due := began; w.ctx.Err() == nil; due += time.Second {
			time.Sleep(due - w.now())
			off := s.off.Load()
			// It may have connected before the origin printed a new token, which its operator then gives it.
			printed := origin.token.Load()
			redials := conn != nil && token != printed // even if it is late, since the origin could not know of a chunk that it left out here
			if redials {
				conn.Close()
				conn = nil
				w.write(func(now time.Duration) { origin.unfed.set(now, true) })
			}
			if conn == nil && !off && (redials || w.now()-due < time.Second/2) {
				conn, token = openSource(origin, printed), printed
			}
			if c := next(s, due, conn != nil && !off); conn != nil && (off || w.sendChunk(conn, origin, c) != nil) {
				conn.Close()
				conn = nil
				w.write(func(now time.Duration) { origin.unfed.set(now, true) })
			}
			tell(s.finished)
		}
	})
	return s
}

func openSource(origin *peer, token any) net.Conn {
	conn, err := net.Dial("tcp", origin.http)
	if err != nil {
		return nil
	}
	fmt.Fprintf(conn, "POST /source HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n\r\n", token)
	return conn
}

func (w *world) sendChunk(conn net.Conn, origin *peer, s sent) error {
	size, body := len(s.bytes), httputil.NewChunkedWriter(conn)
	small := s.bytes[:size*smallPercent/100]
	smallSum, fullSum := hash(small), hash(s.bytes)
	w.write(func(time.Duration) { w.fullOf[smallSum] = fullSum })
	_, err := fmt.Fprintf(body, `{"event":"chunk","picture":"small","size":%d}`+"\n%s"+`{"event":"chunk","size":%d}`+"\n", len(small), small, size)
	for i := 0; i < pieces && err == nil; i++ {
		time.Sleep(s.due + time.Duration(i)*time.Second/(pieces-1) - w.now())
		if _, err = body.Write(s.bytes[i*size/pieces:][:size/pieces]); err == nil && i == 1 {
			w.write(func(now time.Duration) { origin.unfed.set(s.due, origin.stopped.touch(s.due, now)) })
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
