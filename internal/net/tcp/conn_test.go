package tcp

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// The stream has 2 Mbps, and the line 0.25.
func TestASlowConnectionDropsWholeDatagramsInsteadOfDelayingThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1000
		near, far := net.Pipe()
		defer far.Close()
		c := newConn(t.Context(), netip.AddrPort{}, false)
		c.traffic = new(atomic.Int64)
		defer c.close()
		go c.write(near)
		for range 500 {
			for range 8 {
				c.put(binary.BigEndian.AppendUint64(make([]byte, size-8), uint64(time.Now().UnixNano())))
				c.flush()
				time.Sleep(4 * time.Millisecond)
			}
			frame := make([]byte, lengthBytes+size)
			if _, err := io.ReadFull(far, frame); err != nil || binary.BigEndian.Uint16(frame) != size {
				t.Fatalf("the frames are out of step: %v", err)
			}
			if waited := time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(frame[len(frame)-8:])))); waited > 2*maxDelay+maxDelay/5 {
				t.Fatalf("a datagram waited for %v", waited)
			}
		}
	})
}
