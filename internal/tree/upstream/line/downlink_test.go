package line

import (
	"testing"
	"time"

	"umbra/internal/base/unit"
)

// What a stall has held back arrives all at once, faster than the line carries it.
func TestAStallDoesNotMakeANarrowLineWide(t *testing.T) {
	const stream, line, step, stall = 2 * unit.Mbps, 2800 * unit.Kbps, 10 * time.Millisecond, 300 * time.Millisecond
	d, now := Downlink{since: 1e18, stall: stall}, unit.Instant(1e18)
	receive := func(span, queue time.Duration) {
		for range span / step {
			now = now.Add(step)
			d.Arrived(now, line.Bytes(step), queue, stream, false)
		}
	}
	if receive(800*time.Millisecond, time.Second); !d.Narrow(stream, 0) {
		t.Fatal("a full line is not narrow")
	}
	d.Arrived(now, line.Bytes(stall), 0, stream, false)
	if receive(400*time.Millisecond, 0); !d.Narrow(stream, 0) {
		t.Errorf("the line is taken to carry %v", d.peak)
	}
}

func TestALineThatBothPicturesFillIsNarrow(t *testing.T) {
	const stream, step = 2 * unit.Mbps, 50 * time.Millisecond
	var d Downlink
	for now := unit.Instant(time.Hour); now < unit.Instant(time.Hour+2*time.Second); now = now.Add(step) {
		d.alsoCarried((500 * unit.Kbps).Bytes(step))
		d.Arrived(now, stream.Bytes(step), 300*time.Millisecond, stream, false)
	}
	if !d.Narrow(stream, 0) {
		t.Error("all that arrives has queued, and the line is not blamed")
	}
}
