package ingest

import (
	"encoding/binary"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"
)

// slowClockLine passes SRT on to addr. It sets the caller's clock back by drift after half a second,
// and from then on loses the first copy of every 20th data packet.
func slowClockLine(t *testing.T, addr string, drift time.Duration) string {
	const stampAt = 8
	var last uint32
	return srtLine(t, addr, func(packet srtPacket) (delay time.Duration, lost bool) {
		// The clock stands still until it has lost the whole drift.
		if stamp := binary.BigEndian.Uint32(packet[stampAt:]); stamp > 500_000 {
			last = max(500_000, stamp-min(stamp, uint32(drift.Microseconds())))
			binary.BigEndian.PutUint32(packet[stampAt:], last)
		}
		if packet.isData() && packet.isRepeat() {
			return 30 * time.Millisecond, false // a repair takes a round trip
		}
		return 0, last != 0 && packet.isData() && packet.number()%20 == 0
	})
}

// The drift is that of an hour at 100 ppm, and is more than the latency could hide.
func TestSRTRepairsLossesAfterTheEncodersClockHasDrifted(t *testing.T) {
	t.Parallel()
	l, err := newRig(t).ListenSRT("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.ln.Close()
	line := slowClockLine(t, l.Addr().String(), 360*time.Millisecond)
	go func() {
		caller, err := srt.Dial("srt", line, srt.DefaultConfig())
		if err != nil {
			l.ln.Close()
			return
		}
		defer caller.Close()
		for ; err == nil && t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			_, err = caller.Write(make([]byte, 188))
		}
	}()
	request, err := l.ln.Accept2()
	if err != nil {
		t.Fatal(err)
	}
	conn, err := request.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	call, done := l.drainer.follow(conn, leastSRTLatency)
	defer done()
	began := time.Now()
	for inARow := 0; inARow < 400 || time.Since(began) < 4*time.Second; inARow++ {
		if _, err := call.Read(make([]byte, 2000)); err == errPacketsLost {
			inARow = 0
		} else if err != nil || time.Since(began) > time.Minute {
			t.Fatalf("after %v, losses are still not repaired: %v", time.Since(began), err)
		}
	}
}
